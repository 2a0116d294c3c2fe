package io.evenkeel.map;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** {@link ClusterMap#groupsOf} for one server, at a cost in step with the map's change. */
public final class OwnGroups {
  private final int server;
  private final SortedSet<Integer> groups = new TreeSet<>();
  private ClusterMap known = ClusterMap.EMPTY;

  public OwnGroups(int server) {
    this.server = server;
  }

  /** The map must be no older than the last one given. */
  public List<Group> in(ClusterMap map) {
    for (Group group : map.groupsChangedSince(known)) {
      if (group.involves(server)) {
        groups.add(group.id());
      } else {
        groups.remove(group.id());
      }
    }
    known = map;
    return groups.stream().map(map::group).toList();
  }
}
