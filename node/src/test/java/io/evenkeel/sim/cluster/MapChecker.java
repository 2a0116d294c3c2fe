package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The invariants of the map, over every version that any node ever holds. */
final class MapChecker {
  /**
   * Comparing reads the whole map, so a large cluster compares only the first few nodes' copies.
   */
  private static final int COPIES_COMPARED = 16;

  private final TreeMap<Long, ClusterMap> versions = new TreeMap<>(Map.of(0L, ClusterMap.EMPTY));
  private final Map<Long, Integer> compared = new HashMap<>();
  private final ArrayDeque<ClusterMap> unchecked = new ArrayDeque<>();

  void saw(ClusterMap map) {
    unchecked.add(map);
  }

  /** For a whole cluster that is put back from old disks, and so uses versions again. */
  void forget() {
    versions.tailMap(0L, false).clear();
    compared.clear();
    unchecked.clear();
  }

  ClusterMap newest() {
    return versions.lastEntry().getValue();
  }

  ClusterMap atMost(long version) {
    return versions.floorEntry(version).getValue();
  }

  /** Checks the maps that nodes have taken since the last call. */
  void check() {
    while (!unchecked.isEmpty()) {
      ClusterMap map = unchecked.remove();
      ClusterMap first = versions.putIfAbsent(map.version(), map);
      if (first == null) {
        checkStep(versions.lowerEntry(map.version()).getValue(), map);
      } else if (compared.merge(map.version(), 1, Integer::sum) <= COPIES_COMPARED) {
        Violation.unless(first.equals(map), () -> "two maps have version " + map.version());
      }
    }
  }

  private static void checkStep(ClusterMap before, ClusterMap after) {
    for (ServerInfo server : after.serversChangedSince(before)) {
      Violation.unless(
          server.id() >= before.servers().size()
              || before.server(server.id()).state() != ServerInfo.State.GONE,
          () -> "a server that was gone has changed: " + server);
    }
    for (Group group : after.groupsChangedSince(before)) {
      checkGroup(after, group);
      if (before.laidOut()) {
        checkChange(before.group(before.ranges().ancestorOf(group.id())), group);
      }
    }
  }

  private static void checkGroup(ClusterMap map, Group group) {
    Violation.unless(
        group.replicaOn(group.leader()) != null, () -> "the leader is not in sync: " + group);
    Violation.unless(
        map.machinesOf(group.members()) == group.members().size(),
        () -> "two members share a machine: " + group);
    Violation.unless(
        map.machinesOf(group.holders()) >= 2, () -> "the holders are on one machine: " + group);
    Violation.unless(
        group.members().stream()
            .allMatch(id -> group.replicaOn(id) == null || group.owners().contains(id)),
        () -> "an in-sync member is no owner: " + group);
  }

  private static void checkChange(Group before, Group after) {
    boolean sameSet = before.inSync().equals(after.inSync()) && before.leader() == after.leader();
    Violation.unless(
        after.epoch() >= before.epoch() + (sameSet ? 0 : 1)
            && after.generation() >= before.generation(),
        () -> "a group went back in time: from " + before + " to " + after);
  }
}
