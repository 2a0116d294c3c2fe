package io.evenkeel.map;

/**
 * How far a copy of a group has come.
 *
 * @param groupEpoch the group's epoch when that was said
 * @param entryEpoch the epoch of the entry at that position
 * @param writes a hash of how many writes each index has had. Moves and new epochs leave it as it
 *     is
 */
public record LogPosition(int group, long groupEpoch, long entryEpoch, long position, long writes) {
  /** Whether a log that ends here lacks a write that the other has. */
  boolean lacksWritesOf(LogPosition other) {
    return precedes(other) && writes != other.writes;
  }

  private boolean precedes(LogPosition other) {
    return entryEpoch == other.entryEpoch
        ? position < other.position
        : entryEpoch < other.entryEpoch;
  }

  /** The later of the two. */
  public LogPosition orLater(LogPosition other) {
    return precedes(other) ? other : this;
  }

  /** This entry, as if it had no writes but the other's. */
  LogPosition withWritesOf(LogPosition other) {
    return new LogPosition(group, groupEpoch, entryEpoch, position, other.writes);
  }

  /** The same entry, as said of a half of the group or in another epoch. */
  public LogPosition of(int otherGroup, long otherEpoch) {
    return new LogPosition(otherGroup, otherEpoch, entryEpoch, position, writes);
  }
}
