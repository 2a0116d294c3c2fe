package io.evenkeel.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Tuning;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.statistics.StatisticsClient;
import io.evenkeel.tree.Tree;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a router's searches. Thread-safe. */
public final class SearchService {
  /** What every search uses. */
  record Parts(
      Loop loop, MapSource maps, SettledMap settled, FanOut fanOut, DocumentClient documents) {}

  /** Wrapped once, or every refusal would fill in a wrapper's stack trace. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // Nobody reads its stack trace.
  private static final CompletionException SHED =
      new CompletionException(ApiException.overloaded("too many searches are waiting"));

  private final Parts parts;
  private final StatisticsClient statistics;
  private final Admission admission;
  private final Absences absences;

  public SearchService(
      Loop loop, Calls calls, MapSource maps, Tree tree, DocumentClient documents) {
    var fanOut = new FanOut(loop, calls, maps, Tuning.fromSystemProperties());
    parts = new Parts(loop, maps, new SettledMap(loop, maps), fanOut, documents);
    statistics = new StatisticsClient(loop, calls, tree, maps, ForkJoinPool.commonPool());
    admission = new Admission(loop.nowNanos());
    absences = new Absences(loop, maps);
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
      Executor caller) {
    if (!admission.tryEnter(parts.loop.nowNanos())) {
      return CompletableFuture.failedFuture(SHED);
    }
    return Futures.attempt(() -> plan(index, parse, onlyServers))
        .thenComposeAsync(Search::start, parts.loop)
        .whenCompleteAsync((_, _) -> admission.leave(), caller);
  }

  /**
   * Brings the weights up to date after a refresh, if the index has changed enough to matter. It
   * stops waiting once a server is away, because counting then waits out its timeouts.
   */
  public CompletableFuture<Void> refreshStatistics() {
    CompletableFuture<Void> refreshed = statistics.refresh().copy();
    absences.completeOnceAServerIsAway(refreshed);
    return refreshed;
  }

  private CompletableFuture<Search> plan(
      IndexInfo index,
      Function<TermStatistics, SearchRequest> parse,
      @Nullable Set<Integer> onlyServers) {
    Statistics newest = statistics.newest(index.id());
    var none = new NoStatistics();
    SearchRequest request = parse.apply(newest.version() == 0 ? none : newest);
    int pinned = Cursors.versionIn(request.plan());
    CompletableFuture<Statistics> other;
    if (pinned != 0 && pinned != newest.version()) {
      other = statistics.pinned(index.id(), pinned);
    } else if (none.wanted() && request.plan().scored()) {
      other = statistics.first(index.id());
    } else {
      return completedFuture(new Search(parts, index, request, newest.version(), onlyServers));
    }
    return other.thenApply(
        found -> new Search(parts, index, parse.apply(found), found.version(), onlyServers));
  }
}
