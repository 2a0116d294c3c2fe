package io.evenkeel.search;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.PeerFigures;
import io.evenkeel.index.Edition;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.store.Excerpt;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a router's searches. Thread-safe. */
public final class SearchService {
  /**
   * What a search uses. The loop is its lane's fan-out's.
   *
   * @param payer the request whose memory its reads take, if it has one
   */
  record Parts(
      Loop loop,
      MapSource maps,
      SettledMap settled,
      FanOut fanOut,
      DocumentClient documents,
      MemoryBudget.@Nullable Claim payer) {
    Parts paidBy(MemoryBudget.@Nullable Claim other) {
      return new Parts(loop, maps, settled, fanOut, documents, other);
    }

    CompletableFuture<List<ReadResult>> read(
        IndexInfo index, List<String> ids, Excerpt excerpt, Duration timeout) {
      var read = documents.read(index.id(), ids, excerpt, timeout, payer);
      // The reads' loop serves both lanes, so a large page is put together on its own lane's.
      return ids.size() > PlanCost.MAX_CHEAP_HITS
          ? read.whenCompleteAsync((_, _) -> {}, loop)
          : read;
    }
  }

  /** Wrapped once, or every refusal would fill in a wrapper's stack trace. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Nobody reads its stack trace.
  private static final CompletionException SHED =
      new CompletionException(ApiException.overloaded("too many searches are waiting"));

  private record Track(Parts parts, Admission admission) {}

  private final Track cheap;
  private final Track costly;
  private final StatisticsClients statistics;
  private final Absences absences;

  /** Each lane has a loop of its own, so that merging a large page holds up no cheap search. */
  public SearchService(
      Loop loop,
      Loop costlyLoop,
      Calls calls,
      MapSource maps,
      Tree tree,
      DocumentClient documents) {
    var settled = new SettledMap(loop, maps);
    BiFunction<Loop, Lane, Track> track =
        (own, lane) -> {
          var fanOut = new FanOut(own, calls, maps, lane, FanOut.DIRECT_OWNERS);
          return new Track(
              new Parts(own, maps, settled, fanOut, documents, null),
              new Admission(own.nowNanos()));
        };
    cheap = track.apply(loop, Lane.CHEAP);
    costly = track.apply(costlyLoop, Lane.COSTLY);
    statistics = new StatisticsClients(costlyLoop, calls, tree, maps, ForkJoinPool.commonPool());
    absences = new Absences(costlyLoop, maps);
  }

  /** How each server that this router asks has done with cheap searches. */
  public List<PeerFigures> peers() {
    return cheap.parts.fanOut.figures();
  }

  /**
   * Searches, or fails with an {@link ApiException}: a 429 at once if too much is waiting.
   *
   * @param parse makes the request, usually once and on the calling thread
   * @param onlyServers the servers whose listings to search, or null for all
   * @param caller where to complete. A search counts as waiting until then, so a backlog there
   *     sheds too
   */
  public CompletableFuture<SearchResult> search(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Set<Integer> onlyServers,
      Executor caller,
      MemoryBudget.@Nullable Claim payer) {
    if (cheap.admission.shedsAny(cheap.parts.loop.nowNanos())) {
      return CompletableFuture.failedFuture(SHED);
    }
    return Futures.attempt(() -> admit(index, parse, onlyServers, caller, payer));
  }

  private CompletableFuture<SearchResult> admit(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Set<Integer> onlyServers,
      Executor caller,
      MemoryBudget.@Nullable Claim payer) {
    Statistics newest = statistics.of(Edition.searched(index)).newest();
    var none = new NoStatistics();
    SearchRequest request = parse.apply(newest.version() == 0 ? none : newest);
    Track track = PlanCost.isCostly(request.plan()) ? costly : cheap;
    Duration timeout = requireNonNullElse(request.timeout(), FanOut.LONGEST_WAIT);
    if (!track.admission.tryEnter(track.parts.loop.nowNanos(), timeout.toNanos())) {
      return CompletableFuture.failedFuture(SHED);
    }
    Parts parts = track.parts.paidBy(payer);
    BiFunction<SearchRequest, Statistics, CompletableFuture<SearchResult>> start =
        (parsed, used) -> {
          Function<SearchRequest, CompletableFuture<SearchResult>> plain =
              each -> new Search(parts, index, each, used.version(), onlyServers, caller).start();
          return ExtraHits.search(parts, index, parsed, plain, caller);
        };
    return Futures.attempt(
            () -> {
              var other = otherStatistics(index, request, newest, none);
              return other == null
                  ? start.apply(request, newest)
                  : other.thenCompose(found -> start.apply(parse.apply(found), found));
            })
        .whenCompleteAsync(
            (result, _) -> track.admission.leave(result != null && result.timedOut()), caller);
  }

  /**
   * Brings the weights up to date after a refresh, if the index has changed enough to matter. It
   * stops waiting once a server is away, because counting then waits out its timeouts.
   */
  public CompletableFuture<Void> refreshStatistics() {
    CompletableFuture<Void> refreshed = statistics.refresh().thenApply(_ -> null);
    absences.completeOnceAServerIsAway(refreshed);
    return refreshed;
  }

  /** The statistics to parse the request again with, or null if the newest here will do. */
  private @Nullable CompletableFuture<Statistics> otherStatistics(
      IndexInfo index, SearchRequest request, Statistics newest, NoStatistics none) {
    int pinned = Cursors.versionIn(request.plan());
    if (pinned != 0 && pinned != newest.version()) {
      return statistics.of(Edition.searched(index)).pinned(pinned);
    }
    return none.wanted() && request.needsStatistics()
        ? statistics.of(Edition.searched(index)).first()
        : null;
  }
}
