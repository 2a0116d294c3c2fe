package io.evenkeel.placement;

import io.evenkeel.runtime.Headroom;

/**
 * Gives some of a group's turns to the moves that can wait, in step with its members' headroom.
 * Their batches become rarer and not smaller, because a batch of any size costs every member a
 * sync, a refresh and a report.
 */
final class Turns {
  private float part = Headroom.LEAST;
  private float earned = 1;

  /** Starts a turn, and says whether moves that can wait may use it. */
  boolean begin(float headroom) {
    // Headroom shows the cost of moves only once they run, so they start slowly.
    part = Math.min(headroom, 2 * part);
    earned = Math.min(earned, 1) + part;
    return earned >= 1;
  }

  /** Ends a turn that they could use. */
  void end(boolean anyMoved) {
    if (anyMoved) {
      earned = Math.min(earned - 1, part);
    } else {
      part = Headroom.LEAST;
    }
  }
}
