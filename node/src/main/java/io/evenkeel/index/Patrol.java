package io.evenkeel.index;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Verifies the bases' checksums now and then, since memory can fail and the page of a base that is
 * mapped can be read from the disk again, and soon after a search has failed.
 */
final class Patrol {
  private static final Duration PERIOD = Duration.ofMinutes(5);
  private static final Duration PERIOD_IF_SUSPECT = Duration.ofSeconds(10);

  private final Supplier<Snapshot> snapshots;
  private volatile boolean suspect;
  private volatile boolean running;
  private volatile boolean damaged;
  private long startedNanos;

  /**
   * Prepares one.
   *
   * @param snapshots gives the newest, acquired
   */
  Patrol(Supplier<Snapshot> snapshots, long nowNanos) {
    this.snapshots = snapshots;
    startedNanos = nowNanos - PERIOD_IF_SUSPECT.toNanos();
  }

  /** Brings the next round forward. Any thread may call it. */
  void suspect() {
    suspect = true;
  }

  /** Starts a round if one is due, and returns whether one has found damage since the last call. */
  boolean foundDamage(long nowNanos) {
    if (damaged) {
      damaged = false;
      return true;
    }
    if (!running && nowNanos - startedNanos >= (suspect ? PERIOD_IF_SUSPECT : PERIOD).toNanos()) {
      running = true;
      suspect = false;
      startedNanos = nowNanos;
      Platform.threads(task -> Background.threads("patrol").newThread(task).start())
          .execute(this::run);
    }
    return false;
  }

  private void run() {
    List<Base> bases = retainBases();
    try {
      damaged = !bases.stream().allMatch(base -> base.isIntact(new Cancellation()));
    } finally {
      bases.forEach(Base::release);
      running = false;
    }
  }

  /** A round can take minutes, for which a whole snapshot would keep its deltas on the heap. */
  private List<Base> retainBases() {
    Snapshot snapshot = snapshots.get();
    try {
      return snapshot.retainBases();
    } finally {
      snapshot.release();
    }
  }
}
