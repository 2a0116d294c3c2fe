package io.evenkeel.replication;

import io.evenkeel.map.Replica;
import io.evenkeel.runtime.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives silent peers longer while this server sees that things are slow all round. Evicting a
 * server that is only starved of CPU makes more work for everyone, and so more evictions.
 *
 * <p>Slow all round means that this server stalled, or that two different peers were late and then
 * answered after all. One troubled peer earns nobody patience.
 */
final class Patience {
  private static final long MEMORY = 20 * Timing.SECOND;
  private static final long NOTICED = 300 * Timing.MILLI;

  /** With this much, a peer is still evicted before the extended lease from it ends. */
  private static final long MOST = 6 * Timing.SECOND;

  private record Delay(long nanos, long seenNanos) {}

  private final Clock clock;
  private final Replica self;
  private final Map<Replica, Delay> delays = new HashMap<>();

  Patience(Clock clock, Replica self) {
    this.clock = clock;
    this.self = self;
  }

  /**
   * Notes that a peer, or this server, was that much later than usual. An outage is not slowness.
   */
  void late(Replica who, long nanos) {
    if (nanos > NOTICED && nanos < Timing.STALL) {
      forgetOld();
      var delay = new Delay(nanos, clock.nowNanos());
      delays.merge(who, delay, (old, _) -> old.nanos > 2 * nanos ? old : delay);
    }
  }

  /** What to add to the silence that gets a peer evicted. */
  long extraNanos() {
    if (delays.isEmpty()) {
      return 0;
    }
    forgetOld();
    Delay own = delays.get(self);
    long secondLongest =
        delays.values().stream()
            .map(Delay::nanos)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    long usual = Math.max(secondLongest, own == null ? 0 : own.nanos);
    return Math.min(MOST, 3 * Math.max(0, usual - NOTICED));
  }

  private void forgetOld() {
    delays.values().removeIf(delay -> clock.nowNanos() - delay.seenNanos > MEMORY);
  }
}
