package io.evenkeel.replication.member;

import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far ahead this server would like each leader to promise. A long notice delays writes, and one
 * that is too short makes searches poll. So it grows by half when a search has been in doubt, and
 * otherwise fades. One hiccup changes it little. See journal/timed-edits.md. Confined to the loop.
 */
public final class Notices {
  private static final double HALF_LIFE = 4 * Timing.SECOND;

  /** A server that has had no search for this long wants none. */
  private static final long UNSEARCHED = Timing.SECOND;

  /** A doubt that is settled this soon is not worth slower writes. */
  private static final long BRIEF_DOUBT = 2 * Timing.MILLI;

  /** The most that a doubt's length adds, beside the half. */
  private static final long MOST_ADDED = 8 * Timing.MILLI;

  private record Wish(long nanos, long sinceNanos) {}

  private final Clock clock;

  /** By server. */
  private final Map<Integer, Wish> wishes = new HashMap<>();

  private volatile long searchedNanos;

  Notices(Clock clock) {
    this.clock = clock;
    searchedNanos = clock.nowNanos() - UNSEARCHED;
  }

  /** Notes that a search came at that time. Any thread may call. */
  public void searched(long nanos) {
    searchedNanos = nanos;
  }

  /** Null if it wants none at all. */
  @Nullable Long wantedOf(int leader) {
    return clock.nowNanos() - searchedNanos < UNSEARCHED ? wishOf(leader) : null;
  }

  private long wishOf(int leader) {
    Wish wish = wishes.get(leader);
    return wish == null ? 0 : faded(wish.nanos, clock.nowNanos() - wish.sinceNanos);
  }

  /** What is left of a wish of that age. */
  public static long faded(long nanos, long ageNanos) {
    return nanos == 0 ? 0 : (long) (nanos * Math.pow(0.5, ageNanos / HALF_LIFE));
  }

  /** Notes that a search was in doubt for so long, when the leader gave that notice. */
  void doubted(int leader, long noticeNanos, long waitedNanos) {
    long longer = noticeNanos * 3 / 2 + Math.min(waitedNanos, MOST_ADDED);
    long wish = Math.min(longer, Timing.LONGEST_NOTICE);
    if (waitedNanos >= BRIEF_DOUBT && wish > wishOf(leader)) {
      wishes.put(leader, new Wish(wish, clock.nowNanos()));
    }
  }
}
