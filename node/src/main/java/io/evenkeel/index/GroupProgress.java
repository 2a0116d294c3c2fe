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
record GroupProgress(int resets, int depth, LogPoint point, long floor, long generation) {
  long position() {
    return point.position();
  }

  GroupProgress at(LogPoint newPoint) {
    return new GroupProgress(resets, depth, newPoint, floor, generation);
  }

  /** The mark of one of its halves. */
  GroupProgress half(int itsResets) {
    return new GroupProgress(itsResets, depth + 1, point, floor, generation);
  }

  GroupProgress withFloor(long atLeast) {
    return atLeast <= floor ? this : new GroupProgress(resets, depth, point, atLeast, generation);
  }

  GroupProgress withGeneration(long atLeast) {
    return atLeast <= generation ? this : new GroupProgress(resets, depth, point, floor, atLeast);
  }

  /** A listing remembers one move, so a second move makes searches from before the first wrong. */
  GroupProgress after(Change change) {
    Listing before = change.before();
    Listing after = change.after();
    return before != null && after != null && !before.owner().equals(after.owner())
        ? withFloor(before.owner().generation())
        : this;
  }
}
