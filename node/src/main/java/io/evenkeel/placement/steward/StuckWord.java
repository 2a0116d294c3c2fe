package io.evenkeel.placement.steward;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Spread;
import java.time.Duration;
import java.util.List;

/**
 * One word that holds up writes or is over its limit, from review to review. Moves are forced until
 * it has room, however long that takes. It is <b>excused</b> only if its counts by group prove that
 * no spread of its listings has any. Its cap is then just above the best spread's, and health names
 * it until it is level.
 *
 * <p>If a spread is within the limit and only leaves no room, the writes of other groups may still
 * make some. So that excuses it only once they have stopped, or another word of its index is
 * excused: a write needs room in all of its words at once, and their waits would add up. For the
 * same reason a word that is one under its limit keeps its excuse while writes wait.
 */
final class StuckWord {
  /** Leaders repeat their complaint well within this time, for as long as a write waits. */
  private static final long HELD_NANOS = Duration.ofSeconds(2).toNanos();

  /** Its writes have stopped if its sum stands still for this long. They are refused after 10 s. */
  private static final long STOPPED_NANOS = Duration.ofSeconds(3).toNanos();

  /** An excused word's cap leaves writes two listings of room, and this part of its count. */
  private static final int ROOM_ONE_IN = 20;

  /**
   * Moves in flight count on two servers and are out of the bank, so writes can wait for a word
   * that is this part under its limit. Moves are forced from there, as far as a spread allows.
   */
  private static final int DEPTH_ONE_IN = 50;

  private long heldUntilNanos;
  private boolean held;
  private int most;
  private long sum;
  private int limit;
  private boolean jammed;
  private long stalledNanos;
  private boolean named;
  private int depth;

  /** The least that the busiest server can have, if that leaves no room. Otherwise 0. */
  private int best;

  StuckWord(long nowNanos) {
    heldUntilNanos = nowNanos;
  }

  /** Notes that a write is waiting for it. */
  void holds(long nowNanos) {
    heldUntilNanos = nowNanos + HELD_NANOS;
  }

  /**
   * Takes the bank's figures.
   *
   * @param newLimit the highest cap that keeps the promise
   * @param movingNanos for how much of the time since the last one listings were free to move
   * @param newJammed whether some word of its index {@linkplain #jams jams}
   */
  void see(
      int newMost, long newSum, int newLimit, long movingNanos, boolean newJammed, long nowNanos) {
    stalledNanos = newSum == sum ? stalledNanos + movingNanos : 0;
    jammed = newJammed;
    held = heldUntilNanos - nowNanos > 0;
    most = newMost;
    sum = newSum;
    limit = newLimit;
    boolean tight = held ? most >= limit - 1 : most > limit;
    if (!tight) {
      named = false;
      best = 0;
    }
  }

  /**
   * Takes its listings, group by group. They may be more than the bank found, by later writes or by
   * what a draining server has, and those raise the mean too, unless they have stopped coming.
   */
  void judge(List<Spread.Holding> holdings, int servers, boolean tracked) {
    double mean = holdings.stream().mapToDouble(Spread.Holding::listings).sum() / servers;
    boolean stalled = held && stalledNanos >= STOPPED_NANOS;
    int allowed = stalled ? limit : Math.max(limit, Caps.at(mean));
    boolean stopped = jammed || named || stalled;
    // A listing needs room in all its words on one server, so one place in each is seldom enough.
    // A word that carries no promise is given the room of an excused one.
    int room = !held || !stopped ? 0 : !tracked ? roomAbove(limit) : best > 0 ? 2 : 1;
    best = Spread.fits(holdings, allowed - room) ? 0 : Spread.best(holdings);
    named |= best > 0;
    depth = held && best == 0 ? limit / DEPTH_ONE_IN : 0;
    while (depth > 0 && !Spread.fits(holdings, allowed - depth - 1)) {
      depth /= 2;
    }
  }

  boolean isHeld() {
    return held;
  }

  /** Whether it neither holds up a write nor is over its limit, and can be forgotten. */
  boolean isOver() {
    return !held && most <= limit;
  }

  /** Whether it has held up writes until it was excused, and writes still wait. */
  boolean jams() {
    return named && held;
  }

  boolean isOverItsCap() {
    return most > cap();
  }

  boolean isNamed() {
    return named;
  }

  /** Whether the best that moves can do matters to it. */
  boolean needsJudging() {
    return most >= limit - (held ? limit / DEPTH_ONE_IN : 0);
  }

  /** The least that its busiest server can have, if it is excused. */
  int bound() {
    return best;
  }

  Aim aim() {
    return new Aim(needsMoves() ? full() : Aim.NOBODY, cap(), bound() > 0);
  }

  /**
   * Words that share listings cannot all have their best spreads, so moves towards those undo each
   * other. An excused word is left anywhere within its cap, unless writes wait for the room.
   */
  private int full() {
    if (best > 0) {
      return (held ? best : cap()) + 1;
    }
    return limit - (held ? depth : 0);
  }

  private boolean needsMoves() {
    return most >= full() && !isOver();
  }

  int cap() {
    return bound() > 0 ? Math.max(limit, bound() + roomAbove(bound())) : limit;
  }

  private static int roomAbove(int count) {
    return 2 + count / ROOM_ONE_IN;
  }
}
