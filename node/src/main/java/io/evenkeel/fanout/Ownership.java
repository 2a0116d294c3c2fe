package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Each owner's groups. Going from one version of the map to another costs only their difference.
 */
final class Ownership {
  private final NavigableMap<Integer, List<Integer>> owners = new TreeMap<>();
  private ClusterMap known = ClusterMap.EMPTY;
  private long changes;

  /**
   * The groups in which each owner has a share. The lists never change, but the next call may
   * change the map.
   */
  NavigableMap<Integer, List<Integer>> in(ClusterMap map) {
    if (map.version() != known.version()) {
      withOtherOwners(known, map).forEach(this::remove);
      withOtherOwners(map, known).forEach(this::add);
      known = map;
    }
    return Collections.unmodifiableNavigableMap(owners);
  }

  /** While this count stays the same, so does what {@link #in} gives. */
  long changes() {
    return changes;
  }

  /** Most changes to a group are new generations, which leave its owners as they were. */
  private static Stream<Group> withOtherOwners(ClusterMap map, ClusterMap other) {
    return map.groupsChangedSince(other).stream()
        .filter(
            group ->
                group.id() >= other.groups().size()
                    || !group.owners().equals(other.group(group.id()).owners()));
  }

  private void add(Group group) {
    changes++;
    for (int owner : group.owners()) {
      owners.merge(
          owner,
          List.of(group.id()),
          (held, added) -> Stream.concat(held.stream(), added.stream()).sorted().toList());
    }
  }

  private void remove(Group group) {
    changes++;
    for (int owner : group.owners()) {
      owners.computeIfPresent(
          owner,
          (_, held) ->
              held.size() == 1 ? null : held.stream().filter(id -> id != group.id()).toList());
    }
  }
}
