package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.groupingBy;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Ranges;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The histories of the ids of one index. It is closed when the index is about to be deleted. */
final class Ledger {
  final long indexId;
  final List<IdHistory> ids = new ArrayList<>();
  boolean closed;

  private final Map<Ranges, Map<Integer, List<IdHistory>>> byGroup = new HashMap<>();

  Ledger(long indexId, int idCount) {
    this.indexId = indexId;

    for (int i = 0; i < idCount; i++) {
      ids.add(new IdHistory("id-" + i, i % 4 == 0));
    }
  }

  List<IdHistory> inGroup(int group, Ranges ranges) {
    return byGroup
        .computeIfAbsent(
            ranges,
            _ -> ids.stream().collect(groupingBy(each -> ranges.groupOf(Hashes.of(each.id)))))
        .getOrDefault(group, List.of());
  }

  /** Whether a node with this map works on this index, and its answers count. */
  boolean isCurrentIn(ClusterMap map) {
    return !closed && map.laidOut() && map.index(indexId) != null;
  }
}
