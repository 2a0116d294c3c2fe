package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The units that every candidate has refused of late, and the ranges of which two relays have both
 * left owners out. A lease or an index that lapses on a starved machine is usually back in a
 * moment, so a new outage is waited for. A lasting one is not, or it would slow every search.
 */
final class Outages {
  /** An outage that nobody has met for this long is over. */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(5).toNanos();

  /** For this long after two relays have agreed, the word of one is taken. */
  private static final long CONFIRMED_NANOS = Duration.ofSeconds(2).toNanos();

  private record Confirmation(int leftOut, long atNanos) {}

  private record Unit(int firstChoice, int unit) {}

  private record Outage(long firstMetNanos, long lastMetNanos) {}

  private final Clock clock;
  private final Patience patience;
  private final Map<Unit, Outage> outages = new HashMap<>();
  private final Map<Integer, Confirmation> confirmedByFirstOwner = new HashMap<>();

  Outages(Clock clock, Patience patience) {
    this.clock = clock;
    this.patience = patience;
  }

  /** Ends any outage of those units, so that the next is waited for afresh. */
  void answered(Source source, List<Integer> units, List<Integer> except) {
    if (!outages.isEmpty()) {
      units.stream()
          .filter(unit -> !except.contains(unit))
          .forEach(unit -> outages.remove(new Unit(source.firstChoice(), unit)));
    }
  }

  /** Notes that two relays have each left at least that many of the range's owners out. */
  void confirm(Source range, int leftOut) {
    confirmedByFirstOwner.put(
        range.owners().getFirst(), new Confirmation(leftOut, clock.nowNanos()));
  }

  /** Whether a relay that leaves that many of the range's owners out can be believed. */
  boolean isConfirmed(Source range, int leftOut) {
    Confirmation last = confirmedByFirstOwner.get(range.owners().getFirst());
    return last != null
        && leftOut <= last.leftOut
        && clock.nowNanos() - last.atNanos < CONFIRMED_NANOS;
  }

  /** Notes that the unit was refused, and tells whether to ask again. */
  boolean isWorthWaiting(Source source, int unit) {
    long now = clock.nowNanos();
    Outage outage =
        outages.merge(
            new Unit(source.firstChoice(), unit),
            new Outage(now, now),
            (old, met) ->
                now - old.lastMetNanos < FORGOTTEN_NANOS
                    ? new Outage(old.firstMetNanos, now)
                    : met);
    return now - outage.firstMetNanos < Duration.ofMillis(patience.limitMillis()).toNanos();
  }
}
