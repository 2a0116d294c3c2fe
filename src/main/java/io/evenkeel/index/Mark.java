package io.evenkeel.index;

import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LogPoint;

/**
 * How far the indexes have followed one group.
 *
 * @param resets how many resets of the group there had been when it was reconciled
 * @param depth that of the range which it has followed
 * @param floor the oldest placement generation that can be answered
 * @param generation the newest placement generation whose moves are known to be indexed
 */
record Mark(int resets, int depth, LogPoint point, long floor, long generation) {
  long position() {
    return point.position();
  }

  Mark at(LogPoint newPoint) {
    return new Mark(resets, depth, newPoint, floor, generation);
  }

  /** The mark of one of its halves. */
  Mark half(int itsResets) {
    return new Mark(itsResets, depth + 1, point, floor, generation);
  }

  Mark withFloor(long atLeast) {
    return atLeast <= floor ? this : new Mark(resets, depth, point, atLeast, generation);
  }

  Mark withGeneration(long atLeast) {
    return atLeast <= generation ? this : new Mark(resets, depth, point, floor, atLeast);
  }

  /** A listing remembers one move, so a second move makes searches from before the first wrong. */
  Mark after(Change change) {
    Listing before = change.before();
    Listing after = change.after();
    return before != null && after != null && !before.owner().equals(after.owner())
        ? withFloor(before.owner().generation())
        : this;
  }
}
