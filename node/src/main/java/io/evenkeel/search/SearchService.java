package io.evenkeel.search;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.FanOutTimes;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.PeerFigures;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.Edition;
import io.evenkeel.index.match.SearchBudget;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.pinned.Views;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Platform;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClients;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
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
  }

  private record Track(Parts parts, Admission admission) {}

  private final Refusals refusals = new Refusals();
  private final Track cheap;
  private final Track costly;
  private final StatisticsClients statistics;
  private final CursorWeights weights;
  private final AbsenceWatch absences;
  private final Views views;

  /**
   * Each lane has a loop of its own, so that merging a large page holds up no cheap search.
   *
   * @param unpacking where new statistics are unpacked, which takes too long for a loop
   */
  public SearchService(
      Loop loop,
      Loop costlyLoop,
      Calls calls,
      MapSource maps,
      Topology topology,
      DocumentClient documents,
      Executor unpacking) {
    var settled = new SettledMap(loop, maps);
    BiFunction<Loop, Lane, Track> track =
        (own, lane) -> {
          var fanOut = new FanOut(own, calls, maps, lane, topology);
          return new Track(
              new Parts(own, maps, settled, fanOut, documents, null),
              new Admission(lane, fanOut.credit(), own.nowNanos()));
        };
    cheap = track.apply(loop, Lane.CHEAP);
    costly = track.apply(costlyLoop, Lane.COSTLY);
    statistics = new StatisticsClients(costlyLoop, calls, maps, topology::allRouters, unpacking);
    weights = new CursorWeights(statistics);
    absences = new AbsenceWatch(costlyLoop, maps);
    views = new Views(costlyLoop, calls, maps, index -> costly.parts.documents.checkpoint(index));
  }

  public Views views() {
    return views;
  }

  /** Where the time of its cheap searches has gone. */
  public FanOutTimes times() {
    return cheap.parts.fanOut.times();
  }

  /** How each server that this router asks has done with cheap searches. */
  public List<PeerFigures> peers() {
    return cheap.parts.fanOut.figures();
  }

  /**
   * Searches, or fails with an {@link ApiException}: a 429 at once if too much is waiting.
   *
   * @param parse makes the request, usually once and on the calling thread
   * @param fixed the statistics to weigh terms by, or null for the cursor's or else the newest
   * @param onlyServers the servers whose listings to search, or null for all
   * @param view the one that an earlier try found to be {@linkplain HeldView.Needed needed}, if any
   * @param startNanos when its first try began, by {@link #nowNanos}. Its timeout counts from then
   * @param caller where to complete. A search counts as waiting until then, so a backlog there
   *     sheds too
   */
  public CompletableFuture<SearchResult> search(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Statistics fixed,
      @Nullable Set<Integer> onlyServers,
      @Nullable HeldView view,
      long startNanos,
      Executor caller,
      MemoryBudget.@Nullable Claim payer) {
    if (cheap.admission.shedsAny(cheap.parts.loop.nowNanos())) {
      return CompletableFuture.failedFuture(refusals.of(index.id()));
    }
    return Futures.attempt(
            () -> admit(index, parse, fixed, onlyServers, view, startNanos, caller, payer, false))
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof ApiException refusal
                        && refusal.type().equals(SearchBudget.NOT_BRIEF)
                    ? admit(index, parse, fixed, onlyServers, view, startNanos, caller, payer, true)
                    : CompletableFuture.failedFuture(failure));
  }

  /** The same for a search that begins now. */
  public CompletableFuture<SearchResult> search(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Statistics fixed,
      @Nullable Set<Integer> onlyServers,
      Executor caller,
      MemoryBudget.@Nullable Claim payer) {
    return search(index, parse, fixed, onlyServers, null, nowNanos(), caller, payer);
  }

  private CompletableFuture<SearchResult> admit(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Statistics fixed,
      @Nullable Set<Integer> onlyServers,
      @Nullable HeldView view,
      long startNanos,
      Executor caller,
      MemoryBudget.@Nullable Claim payer,
      boolean provedCostly) {
    Statistics given = fixed != null || view == null ? fixed : view.statistics();
    Statistics newest = given != null ? given : statistics.of(Edition.searched(index)).newest();
    var none = new NoStatistics();
    boolean known = fixed != null || newest.version() != 0;
    SearchRequest request = parse.apply(known ? newest : none);
    Track track = provedCostly || PlanCost.isCostly(request.plan()) ? costly : cheap;
    Duration timeout = requireNonNullElse(request.timeout(), FanOut.LONGEST_WAIT);
    if (!track.admission.tryEnter(track.parts.loop.nowNanos(), timeout.toNanos())) {
      return CompletableFuture.failedFuture(refusals.of(index.id()));
    }
    Parts parts = track.parts.paidBy(payer);
    BiFunction<SearchRequest, Statistics, CompletableFuture<SearchResult>> start =
        (parsed, used) -> {
          Cursors.Mark mark = markOf(index, parsed, used, fixed != null);
          return new RunningSearch(
                  parts,
                  index,
                  parsed,
                  mark,
                  onlyServers,
                  Platform.threads(Thread::startVirtualThread))
              .start(startNanos, view, used.version() == 0 ? null : used);
        };
    return Futures.attempt(
            () -> {
              var other =
                  fixed != null ? null : otherStatistics(index, request, newest, none.wanted());
              return other == null
                  ? start.apply(request, newest)
                  : other.thenCompose(found -> start.apply(parse.apply(found), found));
            })
        .whenCompleteAsync(
            (result, _) -> {
              boolean timedOut = result != null && result.timedOut();
              track.admission.leave(parts.loop.nowNanos(), timedOut);
              // It was admitted before anyone knew how slow those searches were.
              if (timedOut
                  && request.timeout() == null
                  && track.admission.wasSharedSince(startNanos)) {
                throw refusals.of(index.id());
              } else if (result != null && !timedOut && onlyServers == null) {
                refusals.answered(index.id(), result.missing());
                track.admission.found(!result.isUnanswered());
              }
            },
            caller);
  }

  /** Runs a search that this router has made up, so that no client's is shed because of it. */
  public <T> CompletableFuture<T> rehearse(Supplier<CompletableFuture<T>> search) {
    cheap.admission.rehearse(1);
    costly.admission.rehearse(1);
    return Futures.attempt(search)
        .whenComplete(
            (_, _) -> {
              cheap.admission.rehearse(-1);
              costly.admission.rehearse(-1);
            });
  }

  /** About how many listings an index has, by its statistics. It searches nothing. */
  public long roughSize(IndexInfo index) {
    return statistics.of(Edition.searched(index)).newest().mostListings();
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

  /** Throws if the cursor is of other weights, unless the caller has fixed them. */
  private Cursors.Mark markOf(
      IndexInfo index, SearchRequest request, Statistics used, boolean fixed) {
    Plan plan = request.plan();
    if (!CursorWeights.applyTo(plan)) {
      return Cursors.Mark.NONE;
    }
    var scorings = List.of(new CursorWeights.Scoring(index, request.basis()));
    int inScore = 0;
    if (!fixed && !request.basis().weighsTerms()) {
      inScore = CursorWeights.unweighedMark(scorings, plan);
    } else if (used.version() != 0) {
      inScore = CursorWeights.mark(scorings.getFirst(), used.version());
    }
    Cursors.Mark mark = CursorWeights.checked(inScore, scorings, List.of(used), plan);
    return fixed ? mark : CursorWeights.verified(mark, plan);
  }

  /**
   * The statistics to parse the request again with, or null if the newest here will do.
   *
   * @param lacked whether it asked for some while there were none
   */
  private @Nullable CompletableFuture<Statistics> otherStatistics(
      IndexInfo index, SearchRequest request, Statistics newest, boolean lacked) {
    if (!request.needsStatistics()) {
      return null;
    }
    var scoring = new CursorWeights.Scoring(index, request.basis());
    int mark =
        CursorWeights.decideOrder(request)
            ? CursorWeights.wanted(List.of(scoring), request.plan())
            : 0;
    if (mark == 0) {
      return lacked ? weights.newest(index) : null;
    }
    boolean suffices =
        newest.version() != 0 && mark == CursorWeights.mark(scoring, newest.version());
    return suffices ? null : weights.find(scoring, mark);
  }

  public long nowNanos() {
    return cheap.parts.loop.nowNanos();
  }

  public CursorWeights weights() {
    return weights;
  }
}
