package io.evenkeel.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Circumstances;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.index.Replanning;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Platform;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.search.Cursors;
import io.evenkeel.search.SearchResult;
import io.evenkeel.search.SearchService;
import io.evenkeel.search.Union;
import io.evenkeel.statistics.Statistics;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one search, with the parameters that say where it looks and whether it may be partial.
 *
 * @param payer the request whose memory the reads of hits take, if there is one
 */
public record Searcher(
    Indexes indexes,
    SearchService service,
    Coordination coordination,
    InstantSource clock,
    MemoryBudget.@Nullable Claim payer) {
  /** The URL parameters read here. */
  static final List<String> PARAMETERS =
      Stream.concat(
              IndexExpression.PARAMETERS.stream(),
              Stream.of(
                  "preference", "allow_partial_search_results", "search_type", "request_cache"))
          .toList();

  Searcher paidBy(RestRequest request) {
    return paidBy(request.memory());
  }

  Searcher paidBy(MemoryBudget.Claim claim) {
    return new Searcher(indexes, service, coordination, clock, claim);
  }

  CompletableFuture<SearchResponse> search(
      Params params, Function<SearchParser, SearchRequest> parse, Executor caller) {
    long startNanos = service.nowNanos();
    return new BucketLimit<SearchResponse>(
            parse, each -> search(params, each, startNanos, caller), SearchResponse::result)
        .run();
  }

  private CompletableFuture<SearchResponse> search(
      Params params,
      Function<SearchParser, SearchRequest> parse,
      long startNanos,
      Executor caller) {
    ClusterMap atStart = coordination.map();
    boolean partialAllowed = params.flag("allow_partial_search_results", true);
    Set<Integer> only = onlyServers(params, atStart);
    var expression = IndexExpression.of(params);
    Function<List<OpenIndex>, CompletableFuture<SearchResponse>> run =
        selected ->
            switch (selected.size()) {
              case 0 -> completedFuture(withoutIndex(parse));
              case 1 ->
                  search(selected.getFirst(), clock.millis(), null, only, parse, startNanos, caller)
                      .thenApply(
                          result -> {
                            requireAnAnswer(List.of(result));
                            return answer(selected.getFirst(), result, partialAllowed);
                          });
              default ->
                  Futures.attempt(
                      () -> searchEach(selected, only, parse, startNanos, caller, partialAllowed));
            };
    return new Replanning(
            indexes,
            () -> indexes.select(expression),
            used ->
                indexes.stillSelects(expression, used)
                    && coordination.map().hasPipelinesOf(atStart))
        .run(run);
  }

  private CompletableFuture<SearchResponse> searchEach(
      List<OpenIndex> selected,
      @Nullable Set<Integer> only,
      Function<SearchParser, SearchRequest> parse,
      long startNanos,
      Executor caller,
      boolean partialAllowed) {
    long nowMillis = clock.millis();
    List<Schema> schemas = selected.stream().map(OpenIndex::schema).toList();
    Function<SearchParser, SearchRequest> each = parser -> parse.apply(parser.among(schemas));
    SearchRequest request = on(selected.getFirst(), nowMillis, each).apply(new NoStatistics());
    Function<SearchParser, SearchRequest> deeper = each.andThen(SearchRequest::fromTheTop);
    Function<CursorWeights.@Nullable Pinned, CompletableFuture<SearchResponse>> run =
        pinned ->
            Futures.all(
                    IntStream.range(0, selected.size())
                        .mapToObj(
                            i ->
                                search(
                                    selected.get(i),
                                    nowMillis,
                                    pinned == null ? null : pinned.statistics().get(i),
                                    only,
                                    deeper,
                                    startNanos,
                                    caller))
                        .toList())
                .thenApplyAsync(
                    results -> {
                      requireAnAnswer(results);
                      Union union =
                          Union.of(
                              results,
                              schemas,
                              request.from(),
                              request.size(),
                              pinned == null ? Cursors.Mark.NONE : pinned.mark());
                      return answer(selected, results, union, partialAllowed);
                    },
                    request.aggregations().isEmpty()
                        ? Runnable::run
                        : Platform.threads(Thread::startVirtualThread));
    if (!CursorWeights.applyTo(request.plan())) {
      return run.apply(null);
    }
    List<CursorWeights.Scoring> scorings =
        selected.stream()
            .map(
                index ->
                    new CursorWeights.Scoring(
                        index.info(), on(index, nowMillis, each).apply(new NoStatistics()).basis()))
            .toList();
    var found =
        scorings.stream().anyMatch(scoring -> scoring.basis().weighsTerms())
            ? service.weights().find(scorings, request.plan())
            : service.weights().unweighed(scorings, request.plan());
    return found.isDone() ? found.thenCompose(run) : found.thenComposeAsync(run, caller);
  }

  private static SearchResponse answer(
      List<OpenIndex> selected, List<SearchResult> results, Union union, boolean partialAllowed) {
    List<SearchResponse> each =
        IntStream.range(0, results.size())
            .mapToObj(i -> answer(selected.get(i), results.get(i), partialAllowed))
            .toList();
    return new SearchResponse(
        String.join(",", OpenIndex.names(selected)),
        union.result(),
        null,
        union.origins().stream().map(each::get).toList());
  }

  /** Checks the parameters that say how to search. Returns the servers to ask, or null for all. */
  static @Nullable Set<Integer> onlyServers(Params params, ClusterMap map) {
    params.choice("search_type", "query_then_fetch", "dfs_query_then_fetch"); // Both get DFS.
    params.flag("request_cache", false); // No cache changes an answer.
    return Preference.servers(params.get("preference", ""), map);
  }

  /**
   * As {@link SearchService#search}, with its preliminaries and the check of {@link NewerListings}.
   */
  CompletableFuture<SearchResult> search(
      OpenIndex index,
      long nowMillis,
      @Nullable Statistics fixed,
      @Nullable Set<Integer> only,
      Function<SearchParser, SearchRequest> parse,
      long startNanos,
      Executor caller) {
    Fence fence = index.fence();
    Steps.Runner step =
        (knowing, view, charge) -> {
          Function<SearchParser, SearchRequest> next = knowing.andThen(SearchRequest::nextToRun);
          var newer =
              new NewerListings(
                  indexes,
                  coordination,
                  index,
                  mapped -> on(mapped, nowMillis, next).apply(new NoStatistics()).plan());
          boolean everywhere =
              only == null
                  || on(index, nowMillis, next).apply(new NoStatistics()).awaitsAllServers();
          CompletableFuture<SearchResult> found =
              service
                  .search(
                      index.info(),
                      on(index, nowMillis, next),
                      fixed,
                      everywhere ? null : only,
                      view,
                      startNanos,
                      caller,
                      charge)
                  .thenCompose(result -> newer.check(result, caller));
          return fence == null ? found : found.thenApply(fence::shown);
        };
    return new Steps(
            step,
            only == null
                ? parse
                : parser -> parse.apply(parser.under(parser.circumstances().withSomeServers())),
            payer)
        .run();
  }

  private Function<TermStatistics, SearchRequest> on(
      OpenIndex index, long nowMillis, Function<SearchParser, SearchRequest> parse) {
    Fence fence = index.fence();
    Function<SearchParser, SearchRequest> fenced =
        fence == null
            ? parse
            : parse.andThen(search -> fence.around(search, nowMillis, indexes.featureLevel()));
    return statistics -> fenced.apply(parser(index, statistics, nowMillis));
  }

  SearchParser parser(OpenIndex index, TermStatistics statistics, long nowMillis) {
    Fence fence = index.fence();
    return new SearchParser(
            index.name(),
            index.schema(),
            fence == null ? statistics : fence.statistics(statistics),
            nowMillis)
        .under(
            new Circumstances(
                index.filter(),
                name -> Pipelines.find(coordination, name),
                List.of(),
                List.of(),
                Circumstances.Purpose.SEARCH,
                false,
                null,
                Map.of()));
  }

  /** There is nothing to find, but a search that could never work is still refused. */
  private SearchResponse withoutIndex(Function<SearchParser, SearchRequest> parse) {
    try {
      var _ =
          parse.apply(new SearchParser("", Indexes.NO_SCHEMA, new NoStatistics(), clock.millis()));
    } catch (ApiException e) {
      // Errors of this type are about the fields, of which there are none.
      if (!e.type().equals("query_shard_exception")) {
        throw e;
      }
    }
    return SearchResponse.NO_INDEX;
  }

  private static SearchResponse answer(
      OpenIndex index, SearchResult result, boolean partialAllowed) {
    if (!partialAllowed && !result.missing().isEmpty()) {
      throw incomplete(result);
    }
    return new SearchResponse(index.name(), result);
  }

  private static void requireAnAnswer(List<SearchResult> results) {
    for (SearchResult result : results) {
      if (!result.isUnanswered()) {
        return;
      }
    }
    throw incomplete(results.getFirst());
  }

  static ApiException incomplete(SearchResult result) {
    return new ApiException(
        503,
        "search_phase_execution_exception",
        (result.isUnanswered() ? "all shards failed" : "Partial shards failure")
            + ": no answer for the listings of "
            + result.missing().stream().map(ServerInfo::name).toList());
  }

  /** How many listings there are. Fails unless every server is answered for. */
  public CompletableFuture<Long> count(OpenIndex index) {
    return search(
            index,
            clock.millis(),
            null,
            null,
            parser -> parser.count(new byte[0], Map.of()),
            service.nowNanos(),
            Runnable::run)
        .thenApply(result -> answer(index, result, false).total());
  }
}
