package io.evenkeel.index;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.store.Owner;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to leave the newest edits out of one snapshot. It never changes.
 *
 * @param logs by group
 * @param segments by {@linkplain Segment#lineage lineage}, those that have a replaced version. A
 *     fold may have taken some off their shelves, so the snapshot must hold these too
 */
record Undo(Map<Integer, Log> logs, Map<Object, Segment> segments) {
  static final Undo NONE = new Undo(Map.of(), Map.of());

  /** A slot, in whichever form of its segment. */
  record Place(Object lineage, int slot) {
    Place(Segment segment, int slot) {
      this(segment.lineage(), slot);
    }
  }

  /** A listing in the index. */
  record Version(Place place, Owner owner) {}

  /**
   * An edit, a delete, or a write over a tombstone.
   *
   * @param earlier the position of the id's edit before this one, if that can be left out too
   * @param replaced null if it was a tombstone
   * @param current the id's live slot in the snapshot, after any later edits, moves and folds
   * @param owner that of the id in the snapshot, even if it is deleted
   */
  record Edit(
      long position,
      long seqNo,
      long earlier,
      long hash,
      @Nullable Version replaced,
      @Nullable Place current,
      Owner owner) {}

  /**
   * One group's edits.
   *
   * @param floor no edit up to this position can be left out
   * @param edits all those after it, in order
   * @param moved whether any of their ids may have changed its owner since
   */
  record Log(long floor, List<Edit> edits, boolean moved) {
    /** How many of the edits are at or before a position. */
    int countTo(long position) {
      int low = 0;
      int high = edits.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (edits.get(middle).position <= position) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
