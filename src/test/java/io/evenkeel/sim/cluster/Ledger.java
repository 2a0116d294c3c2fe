package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The histories of the ids of one index. It is closed when the index is about to be deleted. */
final class Ledger {
  final long indexId;
  final List<IdHistory> ids = new ArrayList<>();
  boolean closed;

  private final List<List<IdHistory>> byGroup;

  Ledger(long indexId, int idCount, int groups) {
    this.indexId = indexId;
    byGroup = Stream.<List<IdHistory>>generate(ArrayList::new).limit(groups).toList();
    for (int i = 0; i < idCount; i++) {
      var history = new IdHistory("id-" + i, i % 4 == 0);
      ids.add(history);
      byGroup.get(Ranges.equal(groups).groupOf(Hashes.of(history.id))).add(history);
    }
  }

  List<IdHistory> inGroup(int group) {
    return byGroup.get(group);
  }

  /** Whether a node with this map works on this index, and its answers count. */
  boolean isCurrentIn(ClusterMap map) {
    return !closed && map.laidOut() && map.index(indexId) != null;
  }
}
