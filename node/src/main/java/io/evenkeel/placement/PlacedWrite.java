package io.evenkeel.placement;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.rule.Charge;
import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.replication.Placer;
import java.util.Map;

/**
 * A write that its leader has placed, and has not logged yet.
 *
 * @param claims the room that it needs, by server
 * @param charge its entry among the leader's changes in flight
 * @param weight what it has taken of the leader's window
 */
record PlacedWrite(
    Unplaced write, int server, Map<Integer, Claim> claims, Charge charge, int weight) {
  /** A write, with all that placing it takes. */
  record Unplaced(int group, int[] candidates, Placer.Step step, WordChange change, boolean bulk) {
    boolean needsWindow() {
      return bulk && change.addsListing();
    }
  }

  Placer.Step step() {
    return write.step;
  }
}
