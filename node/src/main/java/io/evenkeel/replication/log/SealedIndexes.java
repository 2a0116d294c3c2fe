package io.evenkeel.replication.log;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Seal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The indexes whose writes a server holds back for a deletion: those with a seal in its map, and
 * those whose seal a router has just announced. Confined to the loop.
 */
final class SealedIndexes {
  private final Map<Long, Long> announcedNanos = new HashMap<>();
  private Set<Long> inMap = Set.of();
  private long mapVersion;

  /** No answer rests on this. It only leaves fewer writes the time to pass the deletion. */
  void expect(Seal seal, long nowNanos) {
    seal.indexIds().forEach(id -> announcedNanos.put(id, nowNanos));
  }

  boolean contains(long indexId, ClusterMap map) {
    if (mapVersion != map.version()) {
      inMap = Seal.indexesIn(map.registry());
      mapVersion = map.version();
    }
    return (inMap.contains(indexId) || announcedNanos.containsKey(indexId))
        && map.index(indexId) != null;
  }

  void forgetOld(long nowNanos) {
    announcedNanos.values().removeIf(nanos -> nowNanos - nanos > Seal.NOTICE.toNanos());
  }
}
