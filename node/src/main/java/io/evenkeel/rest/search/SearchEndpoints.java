package io.evenkeel.rest.search;

import io.evenkeel.http.JsonBody;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.query.RecentSearches;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.aggs.AggregationParser;
import io.evenkeel.query.parse.TermsLookup;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.store.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** {@code _search}, {@code _count} and {@code _msearch}. */
public final class SearchEndpoints {
  /** What a parsed search holds while it waits, at worst: each short value becomes a string. */
  static final int PARSED_BYTES_PER_BYTE = 12;

  /** What a running search holds for a hit, an ordinary listing included, and for a bucket. */
  private static final int BYTES_PER_HIT = 2048;

  static final int BYTES_PER_SKIPPED_HIT = 256;
  private static final int BYTES_PER_BUCKET = 32;

  /** These tune how OpenSearch reaches an index's shards. Here each index acts as one shard. */
  static final List<String> IDLE_PARAMETERS =
      List.of(
          "routing",
          "batched_reduce_size",
          "ccs_minimize_roundtrips",
          "max_concurrent_shard_requests",
          "pre_filter_shard_size",
          "stats");

  private static final int MOST_LOOKUPS = 16;
  private static final int BYTES_PER_VALUE = 64;

  private final Searcher searcher;
  private final SearchLog log;
  private final Function<TermsLookup, CompletableFuture<List<String>>> lookups;
  private final RecentSearches recent;

  /** All users' may share {@code recent}: it goes by the schema, and a scoped user has its own. */
  public SearchEndpoints(
      Searcher searcher,
      SearchLog log,
      RecentSearches recent,
      Function<TermsLookup, CompletableFuture<List<String>>> lookups) {
    this.lookups = lookups;
    this.recent = recent;
    this.searcher = searcher;
    this.log = log;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("search", Role.READ, this::search)
            .on("GET POST", "/_search", "/{index}/_search")
            .params(Searcher.PARAMETERS)
            .params(IDLE_PARAMETERS)
            .params(SearchResponse.Style.PARAMETERS)
            .params(SearchParser.PARAMETERS)
            .params("scroll")
            .params(SearchParser.QUERY_PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES),
        Route.of("count", Role.READ, this::count)
            .on("GET POST", "/_count", "/{index}/_count")
            .params(Searcher.PARAMETERS)
            .params(IDLE_PARAMETERS)
            .params(SearchParser.QUERY_PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES),
        Route.blocking("msearch", Role.READ, this::multiSearch)
            .on("GET POST", "/_msearch", "/{index}/_msearch")
            .params(Searcher.PARAMETERS)
            .params(IDLE_PARAMETERS)
            .params(SearchResponse.Style.PARAMETERS)
            .params("max_concurrent_searches")
            .body(Limits.MULTI_SEARCH_BYTES));
  }

  CompletableFuture<RestResponse> search(RestRequest request) {
    Params params = request.params();
    SearchResponse.Style style = SearchResponse.Style.of(params);
    request.memory().add((long) PARSED_BYTES_PER_BYTE * request.body().length);
    if (params.has("scroll")) {
      return CompletableFuture.supplyAsync(
          () -> new Scrolls(searcher).first(request), request.workers());
    } else if (PointsInTime.isNamedIn(request)) {
      return CompletableFuture.supplyAsync(
          () -> new PointsInTime(searcher).search(request), request.workers());
    }
    var entry = log.new Entry(request.startNanos(), params, request.body());
    var reservation = new Reservation(request.memory());
    return run(
            request,
            request.memory(),
            entry,
            parser ->
                reservation.cover(
                    parser.index(),
                    recent.read(
                        parser,
                        searcher.coordination().map().registry(),
                        request.body(),
                        params.values())))
        .thenApply(
            answer -> {
              request.memory().add(answer.sourceBytes());
              JsonBody fields = json -> answer.writeSearch(json, request.elapsedMillis(), style);
              return RestResponse.object(
                  200, answer.isQuickToWrite(), json -> entry.write(answer, fields, json));
            });
  }

  /** Charges for a search before it runs: by the time its answer can be weighed, it is held. */
  static SearchRequest reserved(RestRequest request, SearchRequest search) {
    request.memory().add(runningBytes(search));
    return search;
  }

  static long runningBytes(SearchRequest search) {
    double buckets = AggregationParser.mostBuckets(search.plan().aggs());
    return (long) BYTES_PER_HIT * search.size()
        + (long) BYTES_PER_SKIPPED_HIT * search.from()
        + BYTES_PER_BUCKET * (long) Math.min(buckets, AggPlan.MAX_BUCKETS);
  }

  private CompletableFuture<RestResponse> count(RestRequest request) {
    Params params = request.params();
    request.memory().add((long) PARSED_BYTES_PER_BYTE * request.body().length);
    var entry = log.new Entry(request.startNanos(), params, request.body());
    return run(
            request,
            request.memory(),
            entry,
            parser -> parser.count(request.body(), params.values()))
        .thenApply(
            answer ->
                RestResponse.object(
                    200, true, json -> entry.write(answer, answer::writeCount, json)));
  }

  /** The searches run as the response is written, so they stop when it runs out of room or time. */
  private RestResponse multiSearch(RestRequest request) {
    var searches =
        new MultiSearch(request, log, (payer, entry, parse) -> run(request, payer, entry, parse));
    return RestResponse.object(200, searches::runAndWrite);
  }

  private CompletableFuture<SearchResponse> run(
      RestRequest request,
      MemoryBudget.Claim payer,
      SearchLog.Entry entry,
      Function<SearchParser, SearchRequest> parse) {
    return run(request, payer, entry, parse, Map.of());
  }

  /** Reads the values of one lookup, and starts the search again. */
  private CompletableFuture<SearchResponse> runWith(
      TermsLookup lookup,
      RestRequest request,
      MemoryBudget.Claim payer,
      SearchLog.Entry entry,
      Function<SearchParser, SearchRequest> parse,
      Map<TermsLookup, List<String>> known) {
    if (known.size() == MOST_LOOKUPS) {
      throw ApiException.badRequest("a search is limited to " + MOST_LOOKUPS + " [terms] lookups");
    }
    return lookups
        .apply(lookup)
        .thenComposeAsync(
            values -> {
              payer.add(
                  values.stream().mapToLong(value -> BYTES_PER_VALUE + 2L * value.length()).sum());
              var more = new HashMap<>(known);
              more.put(lookup, values);
              return run(request, payer, entry, parse, more);
            },
            request.workers());
  }

  private CompletableFuture<SearchResponse> run(
      RestRequest request,
      MemoryBudget.Claim payer,
      SearchLog.Entry entry,
      Function<SearchParser, SearchRequest> given,
      Map<TermsLookup, List<String>> lookedUp) {
    Function<SearchParser, SearchRequest> parse =
        lookedUp.isEmpty()
            ? given
            : parser -> given.apply(parser.under(parser.circumstances().withLookedUp(lookedUp)));
    boolean onWorker = Thread.currentThread().isVirtual();
    Runnable pause = onWorker ? SearchEndpoints::giveWay : SlowToParse::raise;
    // It may be parsed again where it goes on.
    Executor home = onWorker ? request.workers() : request.home();
    return Futures.attempt(
            () ->
                searcher
                    .paidBy(payer)
                    .search(
                        entry.params(),
                        parser -> entry.parsed(parse.apply(parser.beforeEachAutomaton(pause))),
                        home))
        .exceptionallyCompose(
            failure -> {
              if (Futures.cause(failure) instanceof TermsLookup.Needed needed
                  && !lookedUp.containsKey(needed.lookup())) {
                return runWith(needed.lookup(), request, payer, entry, given, lookedUp);
              } else if (!(Futures.cause(failure) instanceof SlowToParse)) {
                entry.failed(failure);
                return CompletableFuture.failedFuture(failure);
              }
              entry.slowToParse();
              return CompletableFuture.supplyAsync(
                      () -> run(request, payer, entry, given, lookedUp), request.workers())
                  .thenCompose(Function.identity());
            });
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread's yield does hand over its carrier.
  private static void giveWay() {
    Thread.yield();
  }

  /** Moves a search to a worker, because its parsing would hold up a network thread. */
  static final class SlowToParse extends RuntimeException {
    private static final long serialVersionUID = 1;

    SlowToParse() {
      super(null, null, false, false);
    }

    @SuppressWarnings("DoNotCallSuggester") // It is called to give up a parse.
    static void raise() {
      throw new SlowToParse();
    }
  }
}
