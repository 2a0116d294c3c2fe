package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes the indexes. In turn it indexes changes, reconciles groups and publishes
 * snapshots. After any failure it answers no group, opens the indexes again and reconciles them.
 */
final class Indexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);
  private static final long CHANGES_SLICE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RECONCILE_SLICE_NANOS = Duration.ofMillis(25).toNanos();
  private static final long SETTLE_NANOS = MapSource.KEPT.plusSeconds(1).toNanos();
  private static final long COMMIT_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NAP_NANOS = Duration.ofMillis(375).toNanos();
  private static final long FEW_BYTES = 64 << 10;
  private static final int FAILURES_BEFORE_EMPTYING = 3;

  /** What the indexer works on. */
  record Parts(
      Path folder,
      int self,
      RecordReader records,
      MapSource maps,
      Backlog backlog,
      Clock clock,
      Headroom headroom) {}

  private final Parts parts;
  private final Backlog backlog;
  private final Clock clock;
  private final Pace pace;
  private final Deferral deferral;
  private final Rests rests;
  private final Consumer<Snapshot> publisher;
  private final Runnable onCaughtUp;
  private final Thread thread = new Thread(this::run, "indexer");
  private volatile boolean closed;
  private volatile boolean suspect;
  private volatile boolean wakesSoon;

  private @Nullable Follower follower;
  private @Nullable Thread committer;
  private ClusterMap settling = ClusterMap.EMPTY;
  private long settleAtNanos;
  private long commitAtNanos;
  private long verifyAtNanos;
  private long retryAtNanos;
  private int failures;
  private boolean deferring;

  Indexer(Parts parts, Pace pace, Consumer<Snapshot> publisher, Runnable onCaughtUp) {
    this.parts = parts;
    this.backlog = parts.backlog();
    this.clock = parts.clock();
    this.pace = pace;
    this.deferral = new Deferral(clock.nowNanos());
    this.rests = new Rests(parts.self(), parts.headroom(), clock.nowNanos());
    this.publisher = publisher;
    this.onCaughtUp = onCaughtUp;
    retryAtNanos = clock.nowNanos();
    verifyAtNanos = retryAtNanos;
    settleAtNanos = retryAtNanos;
    commitAtNanos = retryAtNanos + COMMIT_NANOS;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  /**
   * Says that the backlog has grown. A few changes wait for the thread's next round, if that is
   * near, because each is far dearer to index by itself with cold CPU caches.
   */
  void changed() {
    if (!wakesSoon || backlog.bytes() > FEW_BYTES) {
      wake();
    }
  }

  /** Says that a search is starting, which ends any deferral. */
  void searched() {
    deferral.searched(clock.nowNanos());
  }

  /** Asks for the indexes' checksums to be verified. */
  void suspect() {
    suspect = true;
    wake();
  }

  private void run() {
    while (!closed) {
      try {
        wakesSoon = false;
        long wait = work();
        wakesSoon = wait <= 2 * NAP_NANOS;
        LockSupport.parkNanos(Math.min(wait, wakesSoon ? NAP_NANOS : SETTLE_NANOS));
      } catch (IOException | RuntimeException e) {
        failed(e);
      }
    }
  }

  /** Does one round, and returns how long the next can wait. */
  private long work() throws IOException {
    Follower current = followerFor(parts.maps().current());
    if (current == null) {
      while (backlog.peek() != null) {
        backlog.done(); // Every group will be reconciled.
      }
      onCaughtUp.run();
      return RETRY_NANOS;
    }
    if (!indexChanges(current)) {
      return 0;
    }
    long rest = reconcile(current);
    maintain(current);
    long wait = publishIfDue(current);
    return backlog.peek() != null ? 0 : Math.min(rest, wait);
  }

  private @Nullable Follower followerFor(ClusterMap map) throws IOException {
    if (follower != null && !follower.isFor(map)) {
      closeFollower();
    }
    // Until the map has arrived, nothing says that the indexes on disk are out of date.
    if (follower == null && map.laidOut() && clock.nowNanos() - retryAtNanos >= 0) {
      if (failures >= FAILURES_BEFORE_EMPTYING) {
        IOUtils.rm(parts.folder());
      }
      var indexes = new IndexPair(parts.folder(), parts.self(), Snapshot.indexIdOf(map), clock);
      follower = new Follower(parts.self(), indexes, parts.records(), backlog);
      publishSoon();
    }
    return follower;
  }

  /** Returns false if the map has another index by now. */
  private boolean indexChanges(Follower current) throws IOException {
    long now = clock.nowNanos();
    long deadline = now + CHANGES_SLICE_NANOS;
    boolean behind = false;
    for (var entry = backlog.peek(); entry != null && now - deadline < 0; entry = backlog.peek()) {
      ClusterMap map = parts.maps().current();
      if (!current.isFor(map)) {
        return false;
      }
      pace.unpublished(entry.arrivedNanos());
      current.apply(entry, map);
      long started = now;
      now = clock.nowNanos();
      behind |= !pace.keepsUp(backlog, now);
      pace.indexed(entry.bytes(), now - started);
      deferral.indexed(entry.changes().size(), now);
      backlog.done();
    }
    if (behind) {
      onCaughtUp.run();
    }
    return true;
  }

  /** Does a slice if one is due, and returns how long the next can wait. */
  private long reconcile(Follower current) throws IOException {
    ClusterMap map = parts.maps().current();
    if (!current.isFor(map)) {
      return 0;
    }
    List<Integer> waiting = current.unready();
    if (waiting.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long started = clock.nowNanos();
    long rest = rests.untilDueNanos(waiting, map, started);
    if (rest > 0) {
      return rest;
    }
    Follower.Outcome outcome = current.reconcile(map, clock, started + RECONCILE_SLICE_NANOS);
    rests.worked(started, clock.nowNanos());
    if (outcome == Follower.Outcome.GROUPS_READY) {
      publishSoon();
    }
    return outcome == Follower.Outcome.NOTHING_TO_DO ? Long.MAX_VALUE : 0;
  }

  private void maintain(Follower current) throws IOException {
    long now = clock.nowNanos();
    IndexPair indexes = current.indexes();
    if (now - settleAtNanos >= 0) {
      boolean expired = current.settle(settling);
      if (expired || indexes.serving().changed() || indexes.standby().changed()) {
        pace.unpublished(now);
      }
      settling = parts.maps().current();
      settleAtNanos = now + SETTLE_NANOS;
    }
    if (suspect && now - verifyAtNanos >= 0) {
      suspect = false;
      verifyAtNanos = now + SETTLE_NANOS;
      IndexFolder.verify(indexes.serving().refresh().reader());
      IndexFolder.verify(indexes.standby().refresh().reader());
    }
    if (now - commitAtNanos >= 0 && (committer == null || !committer.isAlive())) {
      failures = 0;
      commitAtNanos = now + COMMIT_NANOS;
      committer = Thread.ofPlatform().name("index-commit").daemon().start(() -> commit(indexes));
    }
  }

  private void publishSoon() {
    pace.unpublished(clock.nowNanos());
    pace.hurry();
  }

  private long publishIfDue(Follower current) throws IOException {
    long now = clock.nowNanos();
    boolean defer = deferral.allowed(now);
    long wait = deferring && !defer ? 0 : pace.untilDueNanos(now, backlog.peek() == null);
    if (wait > 0) {
      return wait;
    }
    if (pace.takeHurry() && backlog.peek() != null) {
      pace.hurry();
    }
    current.indexes().standby().postponeLargeMerges(deferral.isUnsearchedLoad(now));
    Snapshot snapshot = current.snapshot(defer);
    pace.published(now, clock.nowNanos());
    publisher.accept(snapshot);
    deferring = defer;
    if (defer) {
      pace.unpublished(now);
    } else {
      deferral.refreshed(now);
    }
    return 0;
  }

  /** A commit only shortens the next start, so one that fails loses nothing. */
  private static void commit(IndexPair indexes) {
    try {
      indexes.commit();
    } catch (IOException | RuntimeException e) {
      LOG.warn("the search index could not be committed: {}", e.toString());
    }
  }

  private void failed(Exception cause) {
    LOG.error("indexing failed; the search index will be checked against the record store", cause);
    long now = clock.nowNanos();
    retryAtNanos = now + Math.min(failures, 30) * RETRY_NANOS;
    if (cause instanceof StoreException) {
      retryAtNanos += RETRY_NANOS;
    } else {
      failures++;
    }
    pace.published(now, now);
    publisher.accept(Snapshot.nothing(Snapshot.indexIdOf(parts.maps().current())));
    closeFollower();
  }

  private void closeFollower() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return;
    }
    if (follower != null) {
      commit(follower.indexes());
    }
    closeFollower();
  }
}
