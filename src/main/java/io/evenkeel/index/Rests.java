package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.Headroom;
import java.time.Duration;
import java.util.List;

/**
 * Decides how long to rest between slices of reconciling, so that it leaves a busy machine's cores
 * to others. The fewer copies a waiting group has, and the longer it has waited, the less it rests.
 * Confined to the indexer's thread.
 */
final class Rests {
  /**
   * A repair may take five minutes, of which the grace period and the copy take two. The pace rises
   * with the cube of the time, so only a repair that is about to be late takes much of a core.
   */
  private static final long FULL_PACE_AFTER_NANOS = Duration.ofMinutes(3).toNanos();

  /** The next group that comes within this time belongs to the same repair. */
  private static final long SAME_REPAIR_NANOS = Duration.ofSeconds(30).toNanos();

  /** A slice that was itself held up says little about the work in it. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private final int self;
  private final Headroom headroom;
  private long sliceNanos;
  private long sliceEndedNanos;
  private long repairBeganNanos;
  private long repairSeenNanos;

  Rests(int self, Headroom headroom, long nowNanos) {
    this.self = self;
    this.headroom = headroom;
    sliceEndedNanos = nowNanos;
    repairSeenNanos = nowNanos - SAME_REPAIR_NANOS;
  }

  void worked(long fromNanos, long toNanos) {
    sliceNanos = toNanos - fromNanos;
    sliceEndedNanos = toNanos;
  }

  /** How long until the next slice for those groups, which is not positive if it is due. */
  long untilDueNanos(List<Integer> waiting, ClusterMap map, long nowNanos) {
    double part = headroom.part();
    for (int group : waiting) {
      if (part < 1 && group < map.groups().size()) {
        part = Math.max(part, leastPart(map.group(group), map, nowNanos));
      }
    }
    long rest = Math.min(LONGEST_NANOS, (long) (sliceNanos * (1 / part - 1)));
    return rest - (nowNanos - sliceEndedNanos);
  }

  private double leastPart(Group group, ClusterMap map, long nowNanos) {
    int copies = map.serving(group).size();
    if (copies < 2 || map.serves(self, group)) {
      return 1; // Writes are refused, or searches already look for the group here.
    }
    if (copies >= group.members().size()) {
      return 0;
    }
    if (nowNanos - repairSeenNanos >= SAME_REPAIR_NANOS) {
      repairBeganNanos = nowNanos;
    }
    repairSeenNanos = nowNanos;
    return Math.min(1, Math.pow((double) (nowNanos - repairBeganNanos) / FULL_PACE_AFTER_NANOS, 3));
  }
}
