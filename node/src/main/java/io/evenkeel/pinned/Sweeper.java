package io.evenkeel.pinned;

import io.evenkeel.runtime.Clock;
import io.evenkeel.store.PinnedVersions;
import io.evenkeel.store.StoreException;
import java.util.ArrayDeque;

/** Deletes the versions that only ended views needed, a little at a time. Confined to a loop. */
final class Sweeper {
  private static final long BYTES_PER_STEP = 32 << 20;
  private static final long BYTES_PER_BATCH = 2 << 20;

  private final Clock clock;
  private final PinnedVersions versions;
  private final ArrayDeque<PinnedVersions.Sweep> round = new ArrayDeque<>();
  private long dueNanos;

  Sweeper(Clock clock, PinnedVersions versions) {
    this.clock = clock;
    this.versions = versions;
    dueNanos = clock.nowNanos();
  }

  void step() {
    if (round.isEmpty() && clock.nowNanos() - dueNanos >= 0) {
      for (int group : versions.groups()) {
        PinnedVersions.Sweep sweep = versions.sweep(group);
        if (sweep != null) {
          round.add(sweep);
          dueNanos = clock.nowNanos() + ViewTiming.SWEEPS.toNanos();
        }
      }
    }
    for (long read = 0; read < BYTES_PER_STEP && !round.isEmpty(); read += BYTES_PER_BATCH) {
      try {
        if (!round.getFirst().step(BYTES_PER_BATCH)) {
          round.removeFirst();
        }
      } catch (StoreException _) {
        round.clear(); // The store reports its own failure, and is swept once it is open again.
      }
    }
  }
}
