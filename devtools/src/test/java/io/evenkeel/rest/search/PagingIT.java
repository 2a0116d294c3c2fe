package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paging shows each unchanged match once, or fails, whatever happens to the weights meanwhile. */
class PagingIT {
  private static final int MATCHES = 60;
  private static final String NURSES = "{'match': {'title': 'nurse'}}";
  private static final String SYNONYMS =
      """
      {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['%s']}},
                    'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['same']}}}}""";

  private Jobs jobs = new Jobs(TestCluster.shared());
  private int renewals;

  @ParameterizedTest
  @ValueSource(
      strings = {
        NURSES,
        "{'match': {'title': {'query': 'nursx', 'fuzziness': 1}}}",
        "{'match_bool_prefix': {'title': 'nur'}}"
      })
  void aScrollKeepsItsWeightsHoweverOftenTheyAreRenewed(String query) {
    create("jobs");
    JsonNode page = scroll(query);
    renewWeights("jobs", 24);

    assertThat(idsFrom(page)).hasSize(MATCHES).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "east,west"})
  void searchAfterKeepsTheWeightsOfEveryIndex(String target) {
    List<String> indexes = List.of(target.split(",", -1));
    indexes.forEach(this::create);
    JsonNode page = after(target, NURSES, null).orThrow().json();
    indexes.forEach(index -> renewWeights(index, 24));

    var ids = new ArrayList<String>();
    for (; !page.at("/hits/hits").isEmpty(); page = after(target, NURSES, page).orThrow().json()) {
      ids.addAll(page.findValuesAsText("_id"));
    }
    assertThat(ids).hasSize(MATCHES * indexes.size()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"aggs", "aggregations"})
  void aScrollWithAFacetAndASuggesterNeedsNoQuery(String facets) {
    create("jobs");
    jobs.load("jobs", "other", 2, _ -> "{'title': 'driver'}");
    String body =
        """
        {'size': 20, '%s': {'all': {'filter': {'match_all': {}}}},
         'suggest': {'s': {'text': 'nurze', 'term': {'field': 'title'}}}}"""
            .formatted(facets);

    assertThat(idsFrom(jobs.send("POST", "/jobs/_search?scroll=1m", body))).hasSize(MATCHES + 2);
    assertThat(idsFrom(jobs.send("POST", "/jobs/_search?scroll=1m&q=title:nurse", body)))
        .hasSize(MATCHES);
  }

  @Test
  void aChangeOfSynonymsEndsOnlyThePagingWhoseScoresItCanChange() {
    create("jobs");
    String all = "{'match_all': {}}";
    JsonNode scrolled = scroll(NURSES);
    JsonNode scrolledAll = scroll(all);
    JsonNode paged = after("jobs", NURSES, null).orThrow().json();
    JsonNode pagedAll = after("jobs", all, null).orThrow().json();

    jobs.send(
        "POST", "/jobs/_redefine", "{'settings': %s}".formatted(SYNONYMS.formatted("nurse, rn")));

    assertEnded(next(scrolled));
    assertEnded(after("jobs", NURSES, paged));
    assertThat(next(scrolledAll).status()).isEqualTo(200);
    assertThat(after("jobs", all, pagedAll).status()).isEqualTo(200);
  }

  @Test
  void aNewFieldEndsThePagingWhoseScoresItCanChange() {
    create("jobs");
    String query = "{'simple_query_string': {'query': 'nurse', 'fields': ['title', 'summary']}}";
    JsonNode paged = after("jobs", query, null).orThrow().json();

    jobs.send("PUT", "/jobs/_mapping", "{'properties': {'summary': {'type': 'text'}}}");

    assertEnded(after("jobs", query, paged));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs", "jobs,east"})
  void alsoIfItsQueryWeighsNoTerm(String target) {
    List.of(target.split(",", -1)).forEach(this::create);
    String query =
        "{'bool': {'must': {'match_all': {}}, 'should': {'match': {'note': {'query': '', 'zero_terms_query': 'all'}}}}}";
    JsonNode paged = after(target, query, null).orThrow().json();
    jobs.load("jobs", "new", 1, _ -> "{'perks': 'lunch'}");
    assertThat(after(target, query, paged).orThrow().json().at("/hits/hits")).hasSize(20);

    jobs.send("PUT", "/jobs/_mapping", "{'properties': {'note': {'type': 'text'}}}");

    assertEnded(after(target, query, paged));
  }

  @Test
  void aCursorOfOtherIndexesIsRefused() {
    List.of("east", "west", "north").forEach(this::create);

    assertEnded(after("west", NURSES, after("east", NURSES, null).orThrow().json()));
    assertEnded(after("east,north", NURSES, after("east,west", NURSES, null).orThrow().json()));
  }

  @Test
  void aNewFieldWithASearchAnalyzerEndsNoPaging() {
    create("jobs");
    JsonNode scrolled = scroll(NURSES);

    jobs.send(
        "PUT",
        "/jobs/_mapping",
        "{'properties': {'perks': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}");

    assertThat(next(scrolled).status()).isEqualTo(200);
  }

  @Test
  void aChangedSearchAnalyzerEndsPagingEvenInAFieldThatWasAddedLater() {
    create("jobs");
    String perks = "{'properties': {'perks': {'type': 'text', 'analyzer': 'standard'%s}}}";
    jobs.send("PUT", "/jobs/_mapping", perks.formatted(", 'search_analyzer': 'asking'"));
    JsonNode scrolled = scroll(NURSES);

    jobs.send("PUT", "/jobs/_mapping", perks.formatted(""));

    assertEnded(next(scrolled));
  }

  @Test
  void aPageOverSeveralIndexesKeepsItsWeightsThroughAnotherRouter() {
    try (TestCluster own = TestCluster.start(3, 2)) {
      jobs = new Jobs(own);
      List.of("east", "west").forEach(this::create);
      JsonNode first = after("east,west", NURSES, null).orThrow().json();
      renewWeights("east", 3);

      // The client uses the two routers in turn.
      JsonNode one = after("east,west", NURSES, first).orThrow().json();
      JsonNode other = after("east,west", NURSES, first).orThrow().json();

      assertThat(one.get("hits").get("hits")).hasSize(20).isEqualTo(other.at("/hits/hits"));
      assertThat(one.findValuesAsText("_id"))
          .doesNotContainAnyElementsOf(first.findValuesAsText("_id"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_first", "_last"})
  void aScrollShowsEachListingOnceThoughItsSortFieldIsMappedMeanwhile(String missing) {
    jobs.load("jobs", "", 30, _ -> "{'title': 'nurse'}");
    String sort =
        "{'pay': {'order': 'desc', 'missing': '%s', 'unmapped_type': 'long'}}".formatted(missing);
    JsonNode page =
        jobs.send("POST", "/jobs/_search?scroll=1m", "{'size': 10, 'sort': " + sort + "}");
    jobs.load("jobs", "new", 1, _ -> "{'pay': 21.5}");

    var ids = new ArrayList<String>();
    for (; !page.at("/hits/hits").isEmpty(); page = next(page).orThrow().json()) {
      ids.addAll(page.findValuesAsText("_id"));
    }
    ids.remove("new0");
    assertThat(ids).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void aScrollKeepsItsExpansionsWhileOtherSearchesFollowTheWrites() {
    String query = "{'match_phrase_prefix': {'title': {'query': 'nur', 'max_expansions': 1}}}";
    create("jobs");
    JsonNode scrolled = scroll(query);

    jobs.load("jobs", "new", 1, _ -> "{'title': 'nurd'}");
    assertThat(next(scrolled).orThrow().json().at("/hits/hits")).hasSize(20);
    assertThat(scroll(query).findValuesAsText("_id")).containsExactly("new0");

    jobs.send("DELETE", "/jobs/_doc/new0", "");
    assertThat(scroll(query).at("/hits/total/value").asInt()).isEqualTo(MATCHES);
  }

  @Test
  void aNewFieldEndsNoPaging() {
    create("jobs");
    JsonNode scrolled = scroll(NURSES);
    JsonNode paged = after("jobs", NURSES, null).orThrow().json();

    jobs.load("jobs", "new", 1, _ -> "{'perks': 'lunch'}");

    assertThat(next(scrolled).orThrow().json().at("/hits/hits")).hasSize(20);
    assertThat(after("jobs", NURSES, paged).orThrow().json().at("/hits/hits")).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void cursorsAreExactForEveryLong(String order) {
    long[] values = {
      Long.MIN_VALUE + 1, Long.MIN_VALUE + 2, 5, Long.MAX_VALUE - 2, Long.MAX_VALUE - 1
    };
    jobs.load("jobs", "", values.length, i -> "{'ref': %d}".formatted(values[i]));

    var ids = new ArrayList<String>();
    String cursor = "";
    for (int page = 0; page < values.length; page++) {
      JsonNode answer =
          jobs.search(
              "jobs", "{'size': 1, 'sort': [{'ref': '%s'}, '_id']%s}".formatted(order, cursor));
      ids.addAll(answer.findValuesAsText("_id"));
      cursor = ids.size() > page ? ", 'search_after': " + answer.at("/hits/hits/0/sort") : cursor;
    }
    assertThat(order.equals("asc") ? ids : ids.reversed()).containsExactly("0", "1", "2", "3", "4");
  }

  private void create(String index) {
    jobs.send(
        "PUT",
        "/" + index,
        """
        {'settings': %s, 'mappings': {'properties': {
          'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}}"""
            .formatted(SYNONYMS.formatted("cook, chef")));
    jobs.load(
        index,
        index,
        MATCHES,
        i -> "{'title': 'nurse%s%s'}".formatted(" rn".repeat(i % 5), " day".repeat(i % 17)));
  }

  /** Each refresh of a small index gives new weights. */
  private void renewWeights(String index, int times) {
    for (int time = 0; time < times; time++) {
      jobs.load(index, "other" + renewals++ + "-", 2, _ -> "{'title': 'driver'}");
    }
  }

  private JsonNode scroll(String query) {
    return jobs.send(
        "POST", "/jobs/_search?scroll=1m", "{'size': 20, 'query': %s}".formatted(query));
  }

  private List<String> idsFrom(JsonNode first) {
    var ids = new ArrayList<String>();
    for (JsonNode page = first;
        !page.at("/hits/hits").isEmpty();
        page = next(page).orThrow().json()) {
      ids.addAll(page.findValuesAsText("_id"));
    }
    return ids;
  }

  private Response next(JsonNode page) {
    return jobs.reply(
        "POST", "/_search/scroll", "{'scroll_id': %s}".formatted(page.get("_scroll_id")));
  }

  private Response after(String target, String query, JsonNode page) {
    String cursor = page == null ? "" : ", 'search_after': " + page.findValues("sort").getLast();
    return jobs.reply(
        "POST",
        "/" + target + "/_search",
        "{'size': 20, 'sort': ['_score', '_id'], 'query': %s%s}".formatted(query, cursor));
  }

  private static void assertEnded(Response reply) {
    assertThat(reply.status()).isEqualTo(404);
    assertThat(reply.json().at("/error/type").asText())
        .isEqualTo("search_context_missing_exception");
  }
}
