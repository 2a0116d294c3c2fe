package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.ApiException;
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
  private static final Duration EAGER_PERIOD = Duration.ofMillis(100);

  /** Long enough to outwait a frozen root, and ask the next. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(10);

  private static final int VERSIONS_KEPT = 4;

  private final Loop loop;
  private final Calls calls;
  private final Tree tree;
  private final Executor unpacking;
  private final Cache<Integer, Statistics> seen =
      Caffeine.newBuilder().maximumSize(VERSIONS_KEPT).build();
  private volatile Statistics newest = Statistics.NONE;
  private CompletableFuture<Void> sharedRefresh = completedFuture(null);
  private long fetchesBegun;
  private long newestFetch;

  /** A new version is unpacked on the executor, which takes too long for the loop. */
  public StatisticsClient(Loop loop, Calls calls, Tree tree, Executor unpacking) {
    this.unpacking = unpacking;
    this.calls = calls;
    this.tree = tree;
    this.loop = loop;
    poll();
  }

  /** The newest statistics of that index, which know nothing if none have arrived. */
  public Statistics newest(long indexId) {
    Statistics found = newest;
    return found.indexId() == indexId ? found : Statistics.NONE;
  }

  /**
   * The newest statistics of that index, once there are any. Without them every word would weigh
   * the same, so this fails with a 503 if no root gives some in time.
   */
  public CompletableFuture<Statistics> first(long indexId) {
    return first(indexId, loop.nowNanos() + FIRST_TIMEOUT.toNanos());
  }

  private CompletableFuture<Statistics> first(long indexId, long untilNanos) {
    Statistics found = newest(indexId);
    if (found.version() != 0) {
      return completedFuture(found);
    }
    if (loop.nowNanos() - untilNanos >= 0) {
      return CompletableFuture.failedFuture(
          ApiException.unanswered("no server has given the term statistics that scores need"));
    }
    return sharedRefresh().thenComposeAsync(_ -> first(indexId, untilNanos), unpacking);
  }

  /** Waiting searches share one request, with a pause after one that brought nothing. */
  private synchronized CompletableFuture<Void> sharedRefresh() {
    if (sharedRefresh.isDone()) {
      Statistics before = newest;
      sharedRefresh =
          refresh()
              .thenCompose(
                  _ -> newest.equals(before) ? loop.after(EAGER_PERIOD) : completedFuture(null));
    }
    return sharedRefresh;
  }

  /** That version if anyone still has it, and otherwise the newest, as {@link #first} gives it. */
  public CompletableFuture<Statistics> pinned(long indexId, int version) {
    Statistics held = version == newest.version() ? newest : seen.getIfPresent(version);
    return (held != null ? completedFuture(Optional.of(held)) : fetch(new Fetch.Earlier(version)))
        .thenCompose(
            found ->
                found
                    .filter(each -> each.indexId() == indexId)
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> first(indexId)));
  }

  /**
   * Has the terms recounted if the index has changed enough, and adopts the result. Never fails.
   */
  public CompletableFuture<Void> refresh() {
    return fetchNewest(true);
  }

  private void poll() {
    fetchNewest(false)
        .thenRun(() -> loop.schedule(newest.version() == 0 ? EAGER_PERIOD : PERIOD, this::poll));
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
