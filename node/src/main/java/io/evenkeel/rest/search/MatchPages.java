package io.evenkeel.rest.search;

import static io.evenkeel.query.SearchParser.QUERY_PARAMETERS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Circumstances.Purpose;
import io.evenkeel.query.parse.Expansions;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.index.Replanning;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every match of one search, a page at a time. The sort must end in the id. A page is never
 * partial, since the next would start after the listings that it lacked.
 *
 * @param nowMillis what {@code now} stands for on every page
 * @param parameters the URL parameters that the search's parser reads
 * @param aliases what a query on {@code _index} takes for the index's on every page
 * @param expansions what its words stand for on every page, once it is {@link #expanded}
 */
record MatchPages(
    Searcher searcher,
    Purpose purpose,
    OpenIndex index,
    long nowMillis,
    ObjectNode body,
    Map<String, String> parameters,
    Iterable<String> aliases,
    List<Expansions.Known> expansions) {
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);
  private static final byte[] NO_LISTING = "{\"query\":{\"match_none\":{}}}".getBytes(UTF_8);

  /** With the aliases that the index has at the first page. */
  MatchPages(
      Searcher searcher,
      Purpose purpose,
      OpenIndex index,
      long nowMillis,
      ObjectNode body,
      Map<String, String> parameters) {
    this(
        searcher,
        purpose,
        index,
        nowMillis,
        body,
        parameters,
        index.schema().aliasNames(),
        List.of());
  }

  /**
   * The same with its words' terms fixed. Otherwise a delete by query would go on to further terms,
   * as it deleted the first. Blocks.
   */
  MatchPages expanded() {
    if (!check().awaitsExpansions()) {
      return this;
    }
    var found = new AtomicReference<>(expansions);
    var _ =
        searchWhole(
            parser -> {
              List<Expansions.Known> known = parser.circumstances().expansions();
              found.set(known);
              return known.isEmpty()
                  ? parse(parser, body)
                  : forPages(parser).count(NO_LISTING, Map.of());
            },
            null);
    MatchPages fixed = withExpansions(Objects.requireNonNull(found.get()));
    var _ = fixed.check();
    return fixed;
  }

  MatchPages withExpansions(List<Expansions.Known> known) {
    return new MatchPages(searcher, purpose, index, nowMillis, body, parameters, aliases, known);
  }

  /** What all pages of this search share: the part that chooses its hits and their order. */
  MatchPages hitsAlone() {
    var chosen = new TreeMap<>(parameters);
    chosen.keySet().removeIf(name -> !name.equals("sort") && !QUERY_PARAMETERS.contains(name));
    ObjectNode hits = body.deepCopy();
    hits.retain("query", "post_filter", "min_score", "slice", "sort").put("size", 1);
    return new MatchPages(searcher, purpose, index, nowMillis, hits, chosen, aliases, expansions);
  }

  /**
   * Tells this search from others, on any of its pages. It is made of what was asked for, and of
   * nothing that a write changes, so it goes by the mapping of the start.
   */
  long identity(OpenIndex atStart) {
    MatchPages hits = hitsAlone();
    sortKeys(hits.body); // A script's parameters are in the plan as they were written.
    return hits.withExpansions(List.of()).meaningIn(atStart);
  }

  private static void sortKeys(JsonNode json) {
    json.forEach(MatchPages::sortKeys);
    if (json instanceof ObjectNode object) {
      var sorted = new TreeMap<String, JsonNode>();
      object.forEachEntry(sorted::put);
      object.removeAll().setAll(sorted);
    }
  }

  /** The aliases if the search asks for them, and otherwise none. */
  List<String> aliasesAskedFor() {
    return asksForAliases() ? sortedAliases(aliases) : List.of();
  }

  static List<String> sortedAliases(Iterable<String> aliases) {
    var sorted = new TreeSet<String>();
    aliases.forEach(sorted::add);
    return List.copyOf(sorted);
  }

  boolean asksForAliases() {
    var asked = new AtomicBoolean();
    Iterable<String> noted =
        () -> {
          asked.set(true);
          return aliases.iterator();
        };
    var _ =
        new MatchPages(searcher, purpose, index, nowMillis, body, parameters, noted, expansions)
            .check();
    return asked.get();
  }

  /** Parses the search without running it, and throws its 400 if it has one. */
  SearchRequest check() {
    return parse(new NoStatistics());
  }

  SearchRequest parse(TermStatistics statistics) {
    SearchRequest search = parse(searcher.parser(index, statistics, nowMillis), body);
    if (search.awaitsPreliminary() && !search.awaitsExpansions()) {
      // Its matches would be chosen afresh for each page.
      throw ApiException.badRequest(
          "a scroll, a point in time or a write by query does not support [knn] with [k], [hybrid], [rescore], [completion], or [more_like_this] with [_id]");
    }
    return search;
  }

  private SearchRequest parse(SearchParser parser, ObjectNode search) {
    return forPages(parser)
        .search(Surrogates.escaped(search.toString()).getBytes(UTF_8), parameters);
  }

  private SearchParser forPages(SearchParser parser) {
    return parser
        .under(parser.circumstances().withPurpose(purpose))
        .withAliases(aliases)
        .withExpansions(expansions);
  }

  /**
   * A hash of what decides the matches and their order under that mapping. Even a new field can
   * change it: a word that the other fields drop may count there, or a pattern may take it in.
   */
  long meaningIn(OpenIndex mapped) {
    Plan plan =
        new MatchPages(
                searcher,
                purpose,
                mapped.withFilter(index.filter()),
                nowMillis,
                body,
                parameters,
                aliases,
                expansions)
            .check()
            .plan();
    byte[] bytes =
        PLANS.encode(
            new Plan(plan.query(), plan.postFilter(), plan.sort(), List.of(), 0, false, List.of()));
    return Hashes.of(bytes, 0, bytes.length);
  }

  /** Whether no new field can change which listings match. */
  boolean isClosed() {
    return !(index.fence() != null && index.fence().hasFilter()) && needsOnly(index.schema());
  }

  /** Whether an analyzer may have a say in its hits. */
  boolean mayAnalyse() {
    MatchPages hits = hitsAlone();
    try {
      return hits.body.findValue("analyzer") != null
          || parameters.containsKey("analyzer")
          || !hits.needsOnly(index.schema().withoutText());
    } catch (ApiException _) {
      return true; // It cannot be read without those fields.
    }
  }

  private boolean needsOnly(Schema fields) {
    var open = new AtomicBoolean();
    Schema watched = fields.watched(() -> open.set(true));
    var seen = new OpenIndex(index.info(), watched, index.filter(), index.fence());
    var _ = parse(searcher.parser(seen, new NoStatistics(), nowMillis), body);
    return !open.get();
  }

  /**
   * The statistics of the moment, if they bear on which listings match or in what order. Blocks.
   */
  @Nullable Statistics weights() {
    var none = new NoStatistics();
    return parse(none).needsStatistics() && none.wanted()
        ? searcher.service().weights().newest(index.info()).join()
        : null;
  }

  /**
   * The page after the hit with these sort values, or else the first. Every page must be given the
   * same {@link #weights}. Blocks.
   */
  SearchResult page(@Nullable JsonNode after, @Nullable Statistics fixed) {
    return page(after, fixed, search -> search);
  }

  /** The same for a search that is made from this one. */
  SearchResult page(
      @Nullable JsonNode after, @Nullable Statistics fixed, UnaryOperator<SearchRequest> change) {
    ObjectNode search = body.objectNode().setAll(body);
    if (after != null) {
      search.set("search_after", after);
    }
    return searchWhole(parser -> change.apply(parse(parser, search)), fixed);
  }

  private SearchResult searchWhole(
      Function<SearchParser, SearchRequest> parse, @Nullable Statistics fixed) {
    SearchResult result = searchLatest(parse, fixed);
    if (!result.missing().isEmpty()) {
      throw Searcher.incomplete(result);
    }
    return result;
  }

  private SearchResult searchLatest(
      Function<SearchParser, SearchRequest> parse, @Nullable Statistics fixed) {
    long startNanos = searcher.service().nowNanos();
    Indexes indexes = searcher.indexes();
    return new Replanning(
            indexes,
            () -> CompletableFuture.completedFuture(List.of(indexes.reopen(index))),
            used -> indexes.isCurrent(used.getFirst()))
        .run(
            used -> {
              CompletableFuture<SearchResult> found =
                  new BucketLimit<SearchResult>(
                          parse,
                          each ->
                              searcher.search(
                                  used.getFirst(),
                                  nowMillis,
                                  fixed,
                                  null,
                                  each,
                                  startNanos,
                                  Runnable::run),
                          result -> result)
                      .run();
              found
                  .exceptionally(_ -> null)
                  .join(); // So the next try is parsed on this thread too.
              return found;
            })
        .join();
  }
}
