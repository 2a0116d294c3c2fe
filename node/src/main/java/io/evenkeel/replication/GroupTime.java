package io.evenkeel.replication;

/**
 * A reading of a group's clock by the leader of an epoch. A change of leader may cost that clock
 * some time, so a reading of a later epoch can be too low, and never too high.
 */
public record GroupTime(long epoch, long nanos) {
  /** Whether this is surely no later than the other. */
  public boolean isNoLaterThan(GroupTime other) {
    return epoch <= other.epoch && nanos <= other.nanos;
  }

  /** The first time than which neither is later. */
  public GroupTime orLater(GroupTime other) {
    return new GroupTime(Math.max(epoch, other.epoch), Math.max(nanos, other.nanos));
  }
}
