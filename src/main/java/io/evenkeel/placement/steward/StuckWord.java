package io.evenkeel.placement.steward;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Spread;
import java.time.Duration;
import java.util.List;

/**
 * One word that holds up writes or is over its limit, from review to review. Moves are forced until
 * it has room. It is <b>excused</b> if no spread of its listings has any, or if forced moves get
 * nowhere, as when all its listings have other words that are at their caps. Its cap is then just
 * above the best that can be reached, and health names it until it is level.
 *
 * <p>A write needs room in all of its words at once, and the moves for one word shift the others by
 * a listing either way. So while writes wait, a word that is one under its limit neither loses its
 * excuse nor starts its wait for one again. And once one word is excused, the others of its index
 * wait only briefly: their turns of patience would add up to more than a write has.
 */
final class StuckWord {
  /** Leaders repeat their complaint well within this time, for as long as a write waits. */
  private static final long HELD_NANOS = Duration.ofSeconds(2).toNanos();

  /** A listing that has moved may move again after 6 s, and a write is refused after 10 s. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /** The same while another word of its index is excused, and holds up writes. */
  private static final long SHORT_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Moves that got nowhere are forced again this often, since other words change. */
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();

  /** An excused word's cap leaves writes two listings of room, and this part of its count. */
  private static final int ROOM_ONE_IN = 20;

  private long heldUntilNanos;
  private boolean held;
  private int most;
  private long sum;
  private int limit;
  private int leastExcess = Integer.MAX_VALUE;
  private long stalledNanos;
  private boolean named;

  /** The least that the busiest server can have, if that leaves no room. Otherwise 0. */
  private int best;

  /** The count at which forced moves got nowhere, or 0. */
  private int reached;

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
   * @param jammed whether some word of its index {@linkplain #jams jams}
   */
  void see(
      int newMost, long newSum, int newLimit, long movingNanos, boolean jammed, long nowNanos) {
    boolean written = newSum != sum;
    held = heldUntilNanos - nowNanos > 0;
    most = newMost;
    sum = newSum;
    limit = newLimit;
    boolean tight = held ? most >= limit - 1 : most > limit;
    if (!tight) {
      named = false;
      best = 0;
      reached = 0;
    }
    reached = Math.min(reached, most);
    int excess = Math.max(0, most - limit);
    boolean stuck = needsMoves() || (tight && bound() == 0);
    if (!stuck || excess < leastExcess || (held && written && most <= cap())) {
      leastExcess = stuck ? excess : Integer.MAX_VALUE;
      stalledNanos = 0;
    } else {
      stalledNanos += movingNanos;
    }
    long patience = jammed && held && bound() == 0 ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
    if (stalledNanos >= patience && (reached == 0 || (held && most >= cap()))) {
      named = true;
      reached = most;
    }
  }

  /**
   * Takes its listings, group by group. They may be more than the bank found, by later writes or by
   * what a draining server has, and those raise the mean too.
   */
  void judge(List<Spread.Holding> holdings, int servers) {
    double mean = holdings.stream().mapToDouble(Spread.Holding::listings).sum() / servers;
    int allowed = Math.max(limit, Caps.at(mean));
    int room = !held ? 0 : best > 0 ? 2 : 1;
    best = Spread.fits(holdings, allowed - room) ? 0 : Spread.best(holdings);
    named |= best > 0;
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

  boolean isNamed() {
    return named;
  }

  /** Whether the best that moves can do matters to it. */
  boolean needsJudging() {
    return most >= limit;
  }

  /** The least that its busiest server is thought to be able to have, if it is excused. */
  int bound() {
    return Math.max(best, reached);
  }

  Aim aim() {
    boolean forces = needsMoves() && (held || stalledNanos % RETRY_NANOS < PATIENCE_NANOS);
    return new Aim(forces ? full() : Aim.NOBODY, cap(), bound() > 0);
  }

  private int full() {
    return best > 0 ? best + 1 : limit;
  }

  private boolean needsMoves() {
    return most >= full() && !isOver();
  }

  int cap() {
    return bound() > 0 ? Math.max(limit, bound() + 2 + bound() / ROOM_ONE_IN) : limit;
  }
}
