package io.evenkeel.replication.client;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.Loop;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * How far each group had committed when it last acknowledged a write to this router. The
 * coordinators ask before a group restarts, since what they know themselves is some seconds old.
 * Confined to the loop.
 */
final class SeenCommits {
  private final Loop loop;
  private final MapSource maps;
  private final Map<Integer, LogPosition> byGroup = new HashMap<>();

  /** The groups whose runs changed with no later epoch, because the map was put back too. */
  private final Set<Integer> putBack = new HashSet<>();

  private ClusterMap map;

  SeenCommits(Loop loop, MapSource maps) {
    this.loop = loop;
    this.maps = maps;
    map = maps.current();
    maps.subscribe(loop, _ -> followMap());
  }

  void note(LogPosition commit) {
    followMap();
    byGroup.merge(commit.group(), commit, LogPosition::orLater);
  }

  List<LogPosition> of(List<Integer> groups) {
    followMap();
    return groups.stream().map(byGroup::get).filter(Objects::nonNull).toList();
  }

  private void followMap() {
    loop.requireInLoop();
    ClusterMap next = maps.current();
    if (next.version() == map.version() || !next.laidOut()) {
      return;
    }
    if (!map.laidOut() || next.lineage().founding() != map.lineage().founding()) {
      byGroup.clear();
    } else {
      next.groupsChangedSince(map).forEach(group -> follow(group, next));
    }
    map = next;
  }

  private void follow(Group group, ClusterMap next) {
    if (group.id() >= map.groups().size()) {
      LogPosition whole = byGroup.get(next.ranges().parentOf(group.id()));
      if (whole != null) {
        byGroup.put(group.id(), whole.of(group.id(), whole.groupEpoch()));
      }
      return;
    }
    Group before = map.group(group.id());
    boolean otherRuns = Collections.disjoint(before.inSync(), group.inSync());
    if (group.epoch() > before.epoch() && (putBack.remove(group.id()) || otherRuns)) {
      // It has restarted, so its log has these writes or an operator has given them up.
      byGroup.remove(group.id());
    } else if (otherRuns) {
      putBack.add(group.id());
    }
  }
}
