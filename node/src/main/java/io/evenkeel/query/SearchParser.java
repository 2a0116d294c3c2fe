package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.aggs.AggregationParser;
import io.evenkeel.query.aggs.Aggregations;
import io.evenkeel.query.parse.Circumstances;
import io.evenkeel.query.parse.CommonQueries;
import io.evenkeel.query.parse.Expansions;
import io.evenkeel.query.parse.Nesting;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.parse.SortParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.query.render.Highlighter;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.suggest.Suggestions;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.Units;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads searches. Whatever it cannot honour is a 400 that names it.
 *
 * @param index the name of the index
 * @param nowMillis the time that {@code now} stands for
 * @param beforeAutomaton runs before each pattern or fuzzy term is built, and when analysis is
 *     slow. Nothing else can take long for a short body. What it throws ends the parsing
 * @param beside those of all the indexes that are searched together, if there are several
 * @param aliases the index's other names, which are read only for a query on {@code _index}
 */
public record SearchParser(
    String index,
    Schema schema,
    TermStatistics statistics,
    long nowMillis,
    Runnable beforeAutomaton,
    List<Schema> beside,
    Iterable<String> aliases,
    Circumstances circumstances) {
  /** The most hits in a page of a write by query, or in all of a search's inner lists. */
  public static final int MAX_WINDOW = 10_000;

  /** The most that {@code from + size} may be, whatever {@code max_result_window} allows. */
  private static final int WIDEST_WINDOW = 100_000;

  /** The same for a {@code top_hits} or {@code inner_hits}. */
  private static final int MAX_INNER_WINDOW = 100;

  private static final int MAX_INNER_LISTS = 10;

  /** The longest body of a search. */
  public static final int MAX_BODY_BYTES = 1 << 20;

  private static final Pattern COUNT = Pattern.compile("\\d+");

  /** The URL parameters that {@link #count} reads: a {@code query_string} and its options. */
  public static final Set<String> QUERY_PARAMETERS =
      Set.of("q", "df", "default_operator", "lenient");

  /** The URL parameters that {@link #search} reads. It leaves others to its caller. */
  public static final Set<String> PARAMETERS =
      Stream.of(
              SearchBody.PLAIN_PARAMETERS,
              SearchBody.LIST_PARAMETERS,
              SourceFilter.PARAMETERS,
              QUERY_PARAMETERS,
              Set.of("sort"))
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  /** A parser that builds automata without a pause. */
  public SearchParser(String index, Schema schema, TermStatistics statistics, long nowMillis) {
    this(
        index,
        schema,
        statistics,
        nowMillis,
        () -> {},
        List.of(),
        schema.aliasNames(),
        Circumstances.NONE);
  }

  /** This parser, for a search of several indexes. */
  public SearchParser among(List<Schema> all) {
    return new SearchParser(
        index, schema, statistics, nowMillis, beforeAutomaton, all, aliases, circumstances);
  }

  public SearchParser beforeEachAutomaton(Runnable action) {
    return new SearchParser(
        index, schema, statistics, nowMillis, action, beside, aliases, circumstances);
  }

  public SearchParser withAliases(Iterable<String> names) {
    return new SearchParser(
        index, schema, statistics, nowMillis, beforeAutomaton, beside, names, circumstances);
  }

  public SearchParser under(Circumstances given) {
    return new SearchParser(
        index, schema, statistics, nowMillis, beforeAutomaton, beside, aliases, given);
  }

  public SearchParser withExpansions(List<Expansions.Known> known) {
    return under(circumstances.withExpansions(known));
  }

  /** Reads the body of {@code _search}, which may be empty. URL parameters override it. */
  public SearchRequest search(byte[] body, Map<String, String> parameters) {
    return Budget.run(Budget.For.QUERY, beforeAutomaton, () -> readSearch(body, parameters));
  }

  private SearchRequest readSearch(byte[] body, Map<String, String> parameters) {
    ObjectNode json = SearchBody.ofSearch(body, parameters);
    boolean sourceInUrl = !Collections.disjoint(SourceFilter.PARAMETERS, parameters.keySet());
    return search(
        newContext(),
        ParseContext.options(json, "search"),
        sourceInUrl ? SourceFilter.fromParameters(parameters) : null,
        null);
  }

  /** Whether only its index, schema, statistics and time bear on how it reads a body. */
  boolean isPlain(Map<String, String> parameters) {
    for (String name : parameters.keySet()) {
      if (PARAMETERS.contains(name)) {
        return false;
      }
    }
    return beside.isEmpty() && circumstances.arePlain();
  }

  /** A search, and how it was read. */
  record Read(SearchRequest request, ParseContext context) {
    /** Whether it would be read the same at any time, and many may use it at once. */
    boolean isShareable() {
      return request.extras() == null && request.highlighter() == null && !context.clock().isRead();
    }
  }

  /** Reads a search's JSON. If a template is given, it must be all of that but the query. */
  Read read(ObjectNode json, @Nullable Template template) {
    return Budget.run(
        Budget.For.QUERY,
        beforeAutomaton,
        () -> {
          ParseContext context = newContext();
          Options options = ParseContext.options(json, "search");
          return new Read(search(context, options, null, template), context);
        });
  }

  /** The same for a body of which that is the template, or null unless its query is common. */
  @Nullable Read readCommon(byte[] body, QuerySpan span, Template template) {
    if (!template.leavesHitsToQuery()) {
      return null;
    }
    return Budget.run(
        Budget.For.QUERY,
        beforeAutomaton,
        () -> {
          ParseContext context = newContext();
          Node query = CommonQueries.read(context, body, span.from(), span.to());
          if (query == null || context.needsMoreThanAPlan()) {
            return null;
          }
          SearchRequest page = template.request();
          var basis =
              new ScoreBasis(
                  context.newestField(), context.weighsTerms(), 0, context.hasRespelled());
          return new Read(
              page.withQuery(forHits(query, page.plan().scored()), null, basis), context);
        });
  }

  /** That of a body whose query is one plain clause, or null if the rest can be none. */
  @Nullable Template template(byte[] body) {
    try {
      ObjectNode json = SearchBody.ofSearch(body, Map.of());
      Read read = read(json, null);
      return read.isShareable() && read.context.clauses() == 1 && !read.context.weighsTerms()
          ? new Template(json, read.request)
          : null;
    } catch (ApiException _) {
      return null;
    }
  }

  /** Reads the body of {@code _count}, as a search for no hits. */
  public SearchRequest count(byte[] body, Map<String, String> parameters) {
    return Budget.run(Budget.For.QUERY, beforeAutomaton, () -> readQuery(body, parameters, 0));
  }

  private SearchRequest readQuery(byte[] body, Map<String, String> parameters, int size) {
    ObjectNode json = SearchBody.ofQuery(body, parameters);
    Options options = ParseContext.options(json, "count");
    options.get("query");
    options.finish();
    return search(newContext(), ParseContext.options(json.put("size", size), "count"), null, null);
  }

  /** Reads a body that has only a query, as that of {@code _count} has, and keeps its scores. */
  public SearchRequest query(byte[] body, Map<String, String> parameters) {
    return Budget.run(Budget.For.QUERY, beforeAutomaton, () -> readQuery(body, parameters, 1));
  }

  private ParseContext newContext() {
    return new ParseContext(
        index, schema, statistics, nowMillis, beforeAutomaton, beside, aliases, circumstances);
  }

  private SearchRequest search(
      ParseContext context,
      Options options,
      @Nullable SourceFilter sourceInUrl,
      @Nullable Template template) {
    try {
      var asked = SearchQuery.parse(context, options, circumstances, nowMillis);
      if (template != null && asked.counted() == null && !context.needsMoreThanAPlan()) {
        SearchRequest page = template.request();
        return page.withQuery(
            forHits(asked.query(), page.plan().scored()), asked.postFilter(), asked.basis());
      }
      SearchRequest request = request(context, options, asked, sourceInUrl);
      options.finish();
      return request;
    } catch (IllegalArgumentException | DateTimeException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private SearchRequest request(
      ParseContext context,
      Options options,
      SearchQuery asked,
      @Nullable SourceFilter sourceInUrl) {
    Node query = asked.query();
    Node postFilter = asked.postFilter();
    Map<String, Node> named = context.named().isEmpty() ? Map.of() : new HashMap<>(context.named());
    List<NestedHits> nestedHits = nestedHits(context, context.nesting().takeInnerHits());
    SearchRequest page = hits(context, options, query, Hits.PAGE);
    checkHitsShown(NestedHits.most(nestedHits));
    List<SearchRequest> topHits = new ArrayList<>(0);
    var parser =
        new AggregationParser(
            context,
            asked.ofFacets(),
            asked.counted(),
            (own, scoring) -> {
              topHits.add(hits(context, own, scoring, Hits.TOP));
              return topHits.getLast().plan();
            });
    Aggregations aggregations = parser.parse(options);
    Plan plan = page.plan();
    List<SortValue> after = after(options, page.sortFields(), page.from());
    var whole =
        new Plan(
            plan.query(), postFilter, plan.sort(), after, plan.topN(), plan.scored(), List.of());
    Integer best = null;
    Collapse collapse = null;
    if (options.has("collapse")) {
      collapse = collapse(context, options.object("collapse"), query, whole, parser);
      checkNames(
          Stream.concat(
                  collapse.innerHits().keySet().stream(), nestedHits.stream().map(NestedHits::name))
              .toList());
      plan = Plan.of(Nodes.unscored(plan.query()), 0);
      after = List.of();
    } else if (whole.mayHideBestScore() && options.flag("track_scores", false)) {
      best = parser.hide(new AggPlan.TopHits(whole.forBestScore(), false));
    }
    List<AggPlan> aggs = parser.plans(aggregations);
    boolean preview = AggregationParser.mostBuckets(aggs) > AggPlan.MAX_BUCKETS;
    SourceFilter source = sourceInUrl == null ? page.source() : sourceInUrl.under(schema);
    Suggestions suggestions =
        options.get("suggest") == null
            ? null
            : Suggestions.parse(context, options.object("suggest"));
    List<Preliminaries.Premise> premises = context.preliminaries().premises();
    return new SearchRequest(
        new Plan(plan.query(), postFilter, plan.sort(), after, plan.topN(), plan.scored(), aggs),
        page.from(),
        page.size(),
        source,
        page.shown(),
        page.sortFields(),
        page.highlighter(),
        aggregations,
        timeout(options.text("timeout", "-1")),
        preview
                || best != null
                || collapse != null
                || !named.isEmpty()
                || context.needsMoreThanAPlan()
                || page.shown().details() != null
                || !nestedHits.isEmpty()
                || suggestions != null
            ? new Extras(
                schema,
                topHits,
                collapse,
                named,
                nestedHits,
                preview,
                best,
                suggestions,
                context.preliminaries().next(),
                premises)
            : null,
        asked.basis());
  }

  /** The kinds of lists of hits: a search's own, {@code inner_hits} and {@code top_hits}. */
  private enum Hits {
    PAGE,
    INNER,
    TOP
  }

  /** Reads what a search shares with the lists of hits inside it: which to show, and how. */
  private SearchRequest hits(ParseContext context, Options options, Node query, Hits kind) {
    int from = options.integer("from", 0, 0, Integer.MAX_VALUE);
    int size = options.integer("size", kind == Hits.PAGE ? 10 : 3, 0, Integer.MAX_VALUE);
    checkWindow(
        (long) from + size,
        kind == Hits.PAGE ? Math.min(schema.resultWindow(), WIDEST_WINDOW) : MAX_INNER_WINDOW);
    List<SortField> sort = new SortParser(context).parse(options.list("sort"));
    List<SortKey> keys = Lists.map(sort, SortField::key);
    boolean tracked = options.flag("track_scores", false) || keys.isEmpty();
    boolean wantsScores = tracked || keys.stream().anyMatch(SortKey.Score.class::isInstance);
    // As in OpenSearch, a sort by score shows scores unasked, but not in top_hits.
    boolean showsScores = tracked || kind != Hits.TOP;
    boolean bestFirst = keys.isEmpty() || keys.getFirst().equals(new SortKey.Score(true));
    boolean showsBest = bestFirst ? showsScores : tracked;
    boolean scored = wantsScores && size > 0;
    JsonNode highlight = options.get("highlight");
    // Other lists are of the page's matches, and so already within the alias's filter.
    Node matching =
        kind == Hits.PAGE ? Nodes.filtered(query, context.preliminaries().scope()) : query;
    HitDetails details = HitDetails.parse(context, options, matching);
    return new SearchRequest(
        new Plan(
            forHits(matching, scored),
            null,
            keys,
            List.of(),
            size == 0 ? 0 : from + size,
            scored,
            List.of()),
        from,
        size,
        details == null || details.showsSource() || options.has("_source")
            ? SourceFilter.parse(options.get("_source")).under(schema)
            : SourceFilter.NONE,
        shown(options, showsBest, showsScores, details),
        sort,
        highlight == null ? null : new Highlighter(schema, highlight, query),
        Aggregations.NONE,
        null,
        null,
        ScoreBasis.NONE);
  }

  private static Node forHits(Node query, boolean scored) {
    return scored ? query : Nodes.unscored(query);
  }

  private Collapse collapse(
      ParseContext context,
      Options options,
      Node query,
      Plan plan,
      AggregationParser aggregations) {
    String field = options.text("field");
    SortField group = Collapse.groupBy(context, field);
    options.get("max_concurrent_group_searches"); // Only tunes OpenSearch.
    Map<String, SearchRequest> inner = new LinkedHashMap<>();
    long shown = 0;
    for (JsonNode json : options.list("inner_hits")) {
      Options own = ParseContext.options(json, "inner_hits");
      own.allowOnly("ignore_unmapped", "false");
      SearchRequest list = hits(context, own, query, Hits.INNER);
      if (inner.put(own.text("name"), list) != null || inner.size() > MAX_INNER_LISTS) {
        throw options.error(
            "takes up to " + MAX_INNER_LISTS + " [inner_hits], with different names");
      }
      own.finish();
      shown += (long) plan.topN() * list.plan().topN();
    }
    checkHitsShown(shown);
    options.finish();
    return new Collapse(field, group, aggregations.hide(Collapse.firstOfEach(plan, group)), inner);
  }

  private List<NestedHits> nestedHits(ParseContext context, List<Nesting.InnerHits> wanted) {
    if (wanted.isEmpty()) {
      return List.of();
    }
    List<NestedHits> lists = new ArrayList<>();
    for (Nesting.InnerHits each : wanted) {
      Options own = each.options();
      own.flag("ignore_unmapped", false); // The query's own option has decided that.
      String name = own.text("name", each.levels().getLast());
      SearchRequest list =
          context.nesting().at(each.levels(), () -> hits(context, own, each.query(), Hits.INNER));
      own.finish();
      lists.add(
          new NestedHits(
              name, each.levels(), list, each.named(), nestedHits(context, each.within())));
    }
    checkNames(lists.stream().map(NestedHits::name).toList());
    return lists;
  }

  private static void checkNames(List<String> names) {
    if (names.size() > MAX_INNER_LISTS || Set.copyOf(names).size() < names.size()) {
      throw ApiException.badRequest(
          "a hit takes up to " + MAX_INNER_LISTS + " [inner_hits], with different names");
    }
  }

  static void checkHitsShown(long hits) {
    if (hits > MAX_WINDOW) {
      throw ApiException.badRequest(
          "[top_hits] and [inner_hits] are limited to %d hits in all, but would have %d"
              .formatted(MAX_WINDOW, hits));
    }
  }

  private static @Nullable Duration timeout(String text) {
    return text.equals("-1")
        ? null
        : Duration.ofMillis((long) Math.min(Units.millis(text), Integer.MAX_VALUE));
  }

  private static SearchRequest.Shown shown(
      Options options, boolean maxScore, boolean score, @Nullable HitDetails details) {
    options.allowOnly("profile", "false");
    // A number asks for a total that is exact at least that far, and totals are always exact.
    String track = options.text("track_total_hits", "true");
    boolean total =
        track.equals("true")
            || COUNT.matcher(track).matches()
            || (!track.equals("-1") && options.flag("track_total_hits", true));
    return new SearchRequest.Shown(
        total,
        maxScore,
        score,
        options.flag("version", false),
        options.flag("seq_no_primary_term", false),
        details);
  }

  private static List<SortValue> after(Options options, List<SortField> sort, int from) {
    if (options.get("search_after") == null) {
      return List.of();
    }
    List<JsonNode> values = options.list("search_after");
    if (sort.isEmpty() || values.size() != sort.size()) {
      throw ApiException.badRequest(
          "[search_after] has "
              + values.size()
              + " value(s) but [sort] has "
              + sort.size()
              + " field(s) besides a lone [_score]");
    }
    if (from > 0 || values.stream().anyMatch(JsonNode::isContainerNode)) {
      throw ApiException.badRequest(
          "[search_after] takes only plain values, and [from] must be 0 with it");
    }
    return IntStream.range(0, sort.size())
        .mapToObj(i -> sort.get(i).reader().apply(values.get(i)))
        .toList();
  }

  private static void checkWindow(long window, int most) {
    if (window > most) {
      throw ApiException.badRequest(
          "Result window is too large, from + size must be less than or equal to: [%d] but was [%d]. Use [search_after] to page deeper."
              .formatted(most, window));
    }
  }
}
