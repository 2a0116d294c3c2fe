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

  /** A server that is filling serves few listings, so its searches leave this much of a core. */
  private static final float LEAST_WHILE_FILLING = 1 / 4f;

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

  /** Notes a slice's CPU time. A wait for a core is no cost to others. */
  public void worked(long cpuNanos, long nowNanos) {
    sliceNanos = cpuNanos;
    sliceEndedNanos = nowNanos;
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
    if (self < map.servers().size() && map.server(self).fillsNow()) {
      share = Math.max(share, LEAST_WHILE_FILLING / Math.max(1, map.indexes().size()));
    }
    return Headroom.restNanos(sliceNanos, share) - (nowNanos - sliceEndedNanos);
  }

  /** Searches already look here for a group that is served. */
  private Need needOf(Group group, ClusterMap map) {
    return map.serves(self, group)
        ? Need.URGENT
        : Need.ofCopy(map.serving(group).size(), group.members().size());
  }
}
