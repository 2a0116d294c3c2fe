package io.evenkeel.placement;

import io.evenkeel.runtime.Headroom;

/**
 * Gives some of a group's turns to the moves that can wait, in step with its members' headroom.
 * Their batches become rarer and not smaller, because a batch of any size costs every member a
 * sync, a refresh and a report.
 */
final class Turns {
  /** Until a lost server's listings have moved, every search needs a cover for them. */
  private static final float LOST_TURNS_TO_FULL_PACE = 60;

  private int lostTurns;
  private float part = Headroom.LEAST;
  private float earned;

  /** Groups start out of step, so that a busy machine's groups do not all take the same turn. */
  Turns(int group) {
    earned = 1 - group * Headroom.LEAST % 1;
  }

  /**
   * Starts a turn, and says whether moves that can wait may use it.
   *
   * @param lost whether a lost server has listings to move, which yield less with every turn
   */
  boolean begin(float headroom, boolean lost) {
    lostTurns = lost ? lostTurns + 1 : 0;
    float allowed = Math.clamp(lostTurns / LOST_TURNS_TO_FULL_PACE, headroom, 1);
    // Headroom shows the cost of moves only once they run, so they start slowly.
    part = Math.min(allowed, 2 * part);
    earned = Math.min(earned, 1) + part;
    return earned >= 1;
  }

  /**
   * Ends a turn that they could use. An unused one is kept only for an evacuation: cause for
   * levelling comes to every group at once, as when the last handover ends.
   */
  void end(boolean anyMoved, boolean anyLeaving) {
    if (!anyMoved && anyLeaving) {
      part = Headroom.LEAST;
    } else {
      earned = Math.min(earned - 1, part);
      part = anyMoved ? part : 1;
    }
  }
}
