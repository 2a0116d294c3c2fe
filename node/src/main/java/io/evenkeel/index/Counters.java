package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which server counts the terms of each share: its owner, or else another member from its standby
 * listings, as in a search. All servers work out the same from one map.
 *
 * @param excused the servers that the map has in sync, but that cannot count
 */
public record Counters(ClusterMap map, List<Integer> excused) {
  /** Below this feature level, every server counts only its own shares. */
  public static final int LEVEL = 18;

  /** The servers that have something to count, unless some share has none that can. */
  public Optional<Set<Integer>> all() {
    var all = new HashSet<Integer>();
    for (Group group : map.groups()) {
      for (int owner : group.owners()) {
        int counter = of(group, owner);
        if (!canCount(counter, group)) {
          return Optional.empty();
        }
        all.add(counter);
      }
    }
    return Optional.of(all);
  }

  /** For those of the groups in which it counts any shares, the owners of those. */
  public Map<Integer, Set<Integer>> sharesOf(int server, List<Integer> groups) {
    var shares = new HashMap<Integer, Set<Integer>>();
    for (int id : groups) {
      Group group = map.group(id);
      for (int owner : group.owners()) {
        if (of(group, owner) == server) {
          shares.computeIfAbsent(id, _ -> new HashSet<>()).add(owner);
        }
      }
    }
    return shares;
  }

  private int of(Group group, int owner) {
    if (map.featureLevel() < LEVEL || canCount(owner, group)) {
      return owner;
    }
    List<Integer> able = group.owners().stream().filter(each -> canCount(each, group)).toList();
    return able.isEmpty() ? owner : able.get(group.id() % able.size());
  }

  private boolean canCount(int server, Group group) {
    return map.serves(server, group) && !excused.contains(server);
  }
}
