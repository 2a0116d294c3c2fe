package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Lateness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The units that nobody has been able to answer of late. A lease or an index that lapses on a
 * starved machine is usually back in a moment, so a new outage is waited for. A lasting one is not,
 * or it would slow every search.
 */
final class Outages {
  /** An outage that nobody has met for this long is over. */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(5).toNanos();

  private record Outage(long firstMetNanos, long lastMetNanos) {}

  private final Clock clock;
  private final Lateness lateness;
  private final Map<Unit, Outage> outages = new HashMap<>();

  Outages(Clock clock, Lateness lateness) {
    this.clock = clock;
    this.lateness = lateness;
  }

  /** Notes that the unit has no candidate left, and tells whether that has lasted. */
  boolean meet(Unit unit) {
    long now = clock.nowNanos();
    Outage known = outages.get(unit);
    if (known == null || now - known.lastMetNanos >= FORGOTTEN_NANOS) {
      known = new Outage(now, now);
    }
    outages.put(unit, new Outage(known.firstMetNanos, now));
    return now - known.firstMetNanos >= lateness.patienceNanos();
  }

  /** Ends any outage of those units, so that the next is waited for afresh. */
  void answered(List<Unit> units, List<Unit> except) {
    if (!outages.isEmpty()) {
      units.stream().filter(unit -> !except.contains(unit)).forEach(outages::remove);
    }
  }

  /** Drops what is over, such as the outages of units that no longer exist. */
  void prune() {
    long now = clock.nowNanos();
    outages.values().removeIf(outage -> now - outage.lastMetNanos >= FORGOTTEN_NANOS);
  }
}
