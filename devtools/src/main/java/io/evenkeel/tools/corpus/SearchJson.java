package io.evenkeel.tools.corpus;

import static java.util.stream.Collectors.joining;

import io.evenkeel.tools.corpus.Search.Facet;
import io.evenkeel.tools.corpus.Search.Filter;
import io.evenkeel.tools.corpus.Search.Match;
import io.evenkeel.tools.corpus.Search.Text;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Spells a search in OpenSearch's query language. No generated value holds a quote, so the pieces
 * are written with single quotes, which are swapped at the end.
 */
final class SearchJson {
  private static final String SOURCE = list(Search.SHOWN_FIELDS.stream());

  private SearchJson() {}

  static String of(Search search) {
    var body = new StringJoiner(",", "{", "}");
    body.add("'query':" + query(search)).add("'size':" + search.size());
    body.add("'track_total_hits':true").add("'_source':" + SOURCE);
    if (search.from() > 0) {
      body.add("'from':" + search.from());
    }
    switch (search.order()) {
      case RELEVANCE -> {}
      case NEWEST -> body.add("'sort':[{'posted':'desc'}]");
      case SALARY -> body.add("'sort':[{'salary':'desc'}]");
    }
    if (search.postedBefore() != null) {
      body.add("'search_after':[" + search.postedBefore() + "]");
    }
    if (!search.facets().isEmpty()) {
      body.add(
          search.facets().stream().map(SearchJson::facet).collect(joining(",", "'aggs':{", "}")));
    }
    return body.toString().replace('\'', '"');
  }

  private static String query(Search search) {
    Spelling spelling = search.spelling();
    List<String> must = search.must().stream().map(text -> text(text, spelling)).toList();
    List<String> should = search.should().stream().map(text -> text(text, spelling)).toList();
    if (search.filters().isEmpty() && should.isEmpty() && must.size() <= 1) {
      return must.isEmpty() ? "{'match_all':{}}" : must.getFirst();
    }
    var required = new ArrayList<String>();
    var excluded = new ArrayList<String>();
    for (Filter filter : search.filters()) {
      boolean excludes = filter instanceof Filter.TitleLacks || filter instanceof Filter.Hidden;
      (excludes ? excluded : required).add(clause(filter, spelling));
    }
    var bool = new StringJoiner(",", "{'bool':{", "}}");
    addClauses(bool, "must", must);
    addClauses(bool, "should", should);
    addClauses(bool, "filter", required);
    addClauses(bool, "must_not", excluded);
    if (must.isEmpty() && !should.isEmpty()) {
      bool.add("'minimum_should_match':1");
    }
    return bool.toString();
  }

  private static void addClauses(StringJoiner bool, String role, List<String> clauses) {
    if (!clauses.isEmpty()) {
      bool.add("'" + role + "':[" + String.join(",", clauses) + "]");
    }
  }

  private static String text(Text text, Spelling spelling) {
    boolean phrase = text.match() == Match.PHRASE;
    String words = "'query':'" + spelling.text(text.words()) + "'";
    String options = text.match() == Match.ALL ? words + ",'operator':'and'" : words;
    String oneField = phrase ? "{'match_phrase':" : "{'match':";
    return switch (text.fields()) {
      case TITLE -> oneField + "{'title':{" + options + "}}}";
      case DESCRIPTION -> oneField + "{'description':{" + options + "}}}";
      case BOTH ->
          "{'multi_match':{"
              + (phrase ? options + ",'type':'phrase'" : options)
              + (",'fields':['title^" + Search.TITLE_BOOST + "','description']}}");
    };
  }

  private static String clause(Filter filter, Spelling spelling) {
    return switch (filter) {
      case Filter.Within(Point centre, int kilometres) ->
          "{'geo_distance':{'distance':'" + kilometres + "km','location':" + centre.json() + "}}";
      case Filter.OneOf(Keyword keyword, List<Integer> values) when values.size() == 1 ->
          "{'term':{'" + keyword.field() + "':'" + keyword.names().get(values.getFirst()) + "'}}";
      case Filter.OneOf(Keyword keyword, List<Integer> values) ->
          "{'terms':{'"
              + keyword.field()
              + "':"
              + list(values.stream().map(keyword.names()::get))
              + "}}";
      case Filter.SalaryAtLeast(int salary) -> "{'range':{'salary':{'gte':" + salary + "}}}";
      case Filter.HasSalary _ -> "{'exists':{'field':'salary'}}";
      case Filter.PostedSince(long millis) ->
          "{'range':{'posted':{'gte':'" + Instant.ofEpochMilli(millis) + "'}}}";
      case Filter.Remote _ -> "{'term':{'remote':true}}";
      case Filter.Saved(List<Long> numbers) -> ids(numbers);
      case Filter.Hidden(List<Long> numbers) -> ids(numbers);
      case Filter.TitleLacks(int word) -> "{'match':{'title':'" + spelling.word(word) + "'}}";
    };
  }

  private static String ids(List<Long> numbers) {
    return "{'ids':{'values':" + list(numbers.stream().map(number -> Advert.id(number))) + "}}";
  }

  private static String list(Stream<String> values) {
    return values.collect(joining("','", "['", "']"));
  }

  private static String facet(Facet facet) {
    String aggregation =
        switch (facet) {
          case Facet.Top(Keyword keyword, int size) ->
              "{'terms':{'field':'" + keyword.field() + "','size':" + size + "}}";
          case Facet.SalaryBands _ -> "{'range':{'field':'salary','ranges':" + bands() + "}}";
        };
    return "'" + facet.name() + "':" + aggregation;
  }

  private static String bands() {
    List<Integer> floors = Facet.SalaryBands.FLOORS;
    var bands = new StringJoiner(",", "[", "]");
    for (int i = 0; i < floors.size(); i++) {
      String to = i + 1 < floors.size() ? ",'to':" + floors.get(i + 1) : "";
      bands.add("{'key':'" + i + "','from':" + floors.get(i) + to + "}");
    }
    return bands.toString();
  }
}
