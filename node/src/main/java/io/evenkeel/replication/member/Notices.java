package io.evenkeel.replication.member;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * How far ahead this server would like each leader to promise. A long notice delays writes, and one
 * that is too short makes searches poll. So it grows only when a search has been in doubt, and
 * otherwise fades. Confined to the loop.
 */
public final class Notices {
  private static final double HALF_LIFE = 2 * Timing.SECOND;

  private record Wish(long nanos, long sinceNanos) {}

  private final Clock clock;

  /** By server. */
  private final Map<Integer, Wish> wishes = new HashMap<>();

  Notices(Clock clock) {
    this.clock = clock;
  }

  long wantedOf(Replica leader) {
    Wish wish = wishes.get(leader.server());
    return wish == null ? 0 : faded(wish.nanos, clock.nowNanos() - wish.sinceNanos);
  }

  /** What is left of a wish of that age. */
  public static long faded(long nanos, long ageNanos) {
    long left = nanos == 0 ? 0 : (long) (nanos * Math.pow(0.5, ageNanos / HALF_LIFE));
    return left < Timing.MILLI ? 0 : left;
  }

  /** Notes that a promise with that notice had run out so long before the next came. */
  void fellShort(Replica leader, long noticeNanos, long lapseNanos) {
    long needed = Math.clamp(noticeNanos + 2 * lapseNanos, 0, Timing.LONGEST_NOTICE);
    if (needed > wantedOf(leader)) {
      wishes.put(leader.server(), new Wish(needed, clock.nowNanos()));
    }
  }
}
