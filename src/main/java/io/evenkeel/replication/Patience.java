package io.evenkeel.replication;

import io.evenkeel.runtime.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/**
 * Gives silent peers longer while this server sees that things are slow all round. Evicting a
 * server that is only starved of CPU makes more work for everyone, and so more evictions.
 *
 * <p>Slow all round means that this server stalled, that peers on two machines were late and then
 * answered after all, or that more are late right now than the loss of one zone would explain. One
 * troubled machine earns nobody patience.
 */
final class Patience {
  private static final long MEMORY = 20 * Timing.SECOND;
  private static final long NOTICED = 300 * Timing.MILLI;

  /** With this much, a peer is still evicted before the extended lease from it ends. */
  private static final long MOST = 6 * Timing.SECOND;

  /** Stands for this server among the machines. No machine has an empty name. */
  private static final String SELF = "";

  private record Delay(long nanos, long seenNanos) {}

  private final Clock clock;
  private final Map<String, Delay> delays = new HashMap<>();
  private boolean manyAreLate;
  private long extraNanos;

  Patience(Clock clock) {
    this.clock = clock;
  }

  /** What to add to the silence that gets a peer evicted. */
  long extraNanos() {
    return extraNanos;
  }

  /** Notes a gap between two of this server's tasks. */
  void stalled(long nanos) {
    note(SELF, nanos);
  }

  /** Notes that a peer's answer was that much later than usual. */
  void late(Neighbour peer, long nanos) {
    note(peer.server.machine(), nanos);
  }

  /** An outage is not slowness. */
  private void note(String machine, long nanos) {
    if (nanos > NOTICED && nanos < Timing.STALL) {
      var delay = new Delay(nanos, clock.nowNanos());
      delays.merge(machine, delay, (old, _) -> old.nanos > 2 * nanos ? old : delay);
      update();
    }
  }

  /** Forgets old delays, and looks at who is late now. Call it with each round of heartbeats. */
  void review(Collection<Neighbour> peers) {
    long now = clock.nowNanos();
    delays.values().removeIf(delay -> now - delay.seenNanos > MEMORY);
    var machines = new HashSet<String>();
    var zones = new HashSet<String>();
    for (Neighbour peer : peers) {
      long silence = now - peer.answeredNanos;
      if (silence > 3 * Timing.HEARTBEAT && silence < Timing.STALL && !peer.hungUp) {
        machines.add(peer.server.machine());
        zones.add(peer.server.zone());
      }
    }
    manyAreLate = machines.size() >= 3 && zones.size() >= 2;
    update();
  }

  private void update() {
    Delay own = delays.get(SELF);
    long secondLongest =
        delays.values().stream()
            .map(Delay::nanos)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    long usual = Math.max(secondLongest, own == null ? 0 : own.nanos);
    extraNanos = manyAreLate ? MOST : Math.clamp(3 * (usual - NOTICED), 0, MOST);
  }
}
