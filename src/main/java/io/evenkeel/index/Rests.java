package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Headroom.Need;
import java.util.Comparator;
import java.util.List;

/**
 * Decides how long to rest between slices of reconciling, so that it keeps to its share of the
 * server's {@link Headroom}. Confined to the indexer's thread.
 */
public final class Rests {

  private final int self;
  private final long indexId;
  private final Headroom headroom;
  private long sliceNanos;
  private long sliceEndedNanos;

  public Rests(int self, long indexId, Headroom headroom, long nowNanos) {
    this.self = self;
    this.indexId = indexId;
    this.headroom = headroom;
    sliceEndedNanos = nowNanos;
  }

  public void worked(long fromNanos, long toNanos) {
    sliceNanos = toNanos - fromNanos;
    sliceEndedNanos = toNanos;
  }

  /** How long until the next slice for those groups, which is not positive if it is due. */
  public long untilDueNanos(List<Integer> waiting, ClusterMap map, long nowNanos) {
    Need need =
        waiting.stream()
            .filter(group -> group < map.groups().size())
            .map(group -> needOf(map.group(group), map))
            .min(Comparator.naturalOrder())
            .orElse(Need.ELECTIVE);
    float share = headroom.share(Headroom.Work.INDEXING, indexId, need, nowNanos);
    return Headroom.restNanos(sliceNanos, share) - (nowNanos - sliceEndedNanos);
  }

  /** Searches already look here for a group that is served. */
  private Need needOf(Group group, ClusterMap map) {
    return map.serves(self, group)
        ? Need.URGENT
        : Need.ofCopy(map.serving(group).size(), group.members().size());
  }
}
