package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A router's copy of the statistics. When the root cannot be reached, it keeps what it has. */
public final class StatisticsClient {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int VERSIONS_KEPT = 4;

  private final Calls calls;
  private final Tree tree;
  private final Executor unpacking;
  private final Cache<Integer, Statistics> seen =
      Caffeine.newBuilder().maximumSize(VERSIONS_KEPT).build();
  private volatile Statistics newest = Statistics.NONE;
  private CompletableFuture<Void> firstFetch = completedFuture(null);
  private long fetchesBegun;
  private long newestFetch;

  /** A new version is unpacked on the executor, which takes too long for the loop. */
  public StatisticsClient(Loop loop, Calls calls, Tree tree, Executor unpacking) {
    this.unpacking = unpacking;
    this.calls = calls;
    this.tree = tree;
    poll(loop);
  }

  /** The newest statistics of that index, which know nothing if none have arrived. */
  public Statistics newest(long indexId) {
    Statistics found = newest;
    return found.indexId() == indexId ? found : Statistics.NONE;
  }

  /**
   * For when none of an index have arrived, so that every word would weigh the same: asks the root
   * for some. Callers share one request, and get what there is when it ends.
   */
  public synchronized CompletableFuture<Statistics> first(long indexId) {
    if (firstFetch.isDone()) {
      firstFetch = refresh();
    }
    return firstFetch.thenApplyAsync(_ -> newest(indexId), unpacking);
  }

  /** That version if anyone still has it, and otherwise the newest. */
  public CompletableFuture<Statistics> pinned(long indexId, int version) {
    Statistics held = version == newest.version() ? newest : seen.getIfPresent(version);
    return (held != null ? completedFuture(Optional.of(held)) : fetch(new Fetch.Earlier(version)))
        .thenApply(
            found -> found.filter(each -> each.indexId() == indexId).orElse(newest(indexId)));
  }

  /**
   * Has the terms recounted if the index has changed enough, and adopts the result. Never fails.
   */
  public CompletableFuture<Void> refresh() {
    return fetchNewest(true);
  }

  private void poll(Loop loop) {
    fetchNewest(false)
        .thenRun(
            () ->
                loop.schedule(
                    newest.version() == 0 ? PERIOD.dividedBy(5) : PERIOD, () -> poll(loop)));
  }

  private CompletableFuture<Void> fetchNewest(boolean recount) {
    long begun = nextTicket();
    // A recount's result is as new as its arrival; a poll's may have been overtaken on the way.
    return fetch(new Fetch.Newest(newest.version(), recount))
        .thenAccept(
            found ->
                found.ifPresent(statistics -> adopt(statistics, recount ? nextTicket() : begun)));
  }

  private synchronized long nextTicket() {
    return ++fetchesBegun;
  }

  private synchronized void adopt(Statistics statistics, long ticket) {
    if (ticket > newestFetch) {
      newestFetch = ticket;
      newest = statistics;
    }
  }

  private CompletableFuture<Optional<Statistics>> fetch(Fetch request) {
    ServerInfo root = tree.root();
    if (root == null) {
      return completedFuture(Optional.empty());
    }
    return calls
        .call(root.address(), request, TIMEOUT)
        .thenApplyAsync(
            found -> Optional.ofNullable(found.published()).map(this::unpack), unpacking)
        .exceptionally(_ -> Optional.empty());
  }

  private Statistics unpack(Published published) {
    var statistics = new Statistics(published);
    seen.put(statistics.version(), statistics);
    return statistics;
  }
}
