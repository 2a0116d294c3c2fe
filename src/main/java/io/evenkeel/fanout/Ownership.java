package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Each owner's groups, remembered for the few map versions in use. Thread-safe. */
public final class Ownership {
  private static final int VERSIONS_KEPT = 4;

  private final NavigableMap<Long, NavigableMap<Integer, List<Integer>>> byVersion =
      new ConcurrentSkipListMap<>();

  /** The groups in which each owner has a share, by owner. Not to be changed. */
  public NavigableMap<Integer, List<Integer>> in(ClusterMap map) {
    var owners = byVersion.get(map.version());
    if (owners == null) {
      owners = new TreeMap<>();
      for (Group group : map.groups()) {
        for (Integer owner : group.owners()) {
          owners.computeIfAbsent(owner, _ -> new ArrayList<>()).add(group.id());
        }
      }
      if (byVersion.size() >= VERSIONS_KEPT) {
        byVersion.pollFirstEntry();
      }
      byVersion.put(map.version(), owners);
    }
    return owners;
  }
}
