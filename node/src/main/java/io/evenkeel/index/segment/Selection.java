package io.evenkeel.index.segment;

import io.evenkeel.map.Ranges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The shares that a search is to see, by group.
 *
 * @param first the cluster's ranges before any split
 */
public record Selection(Ranges first, Map<Integer, Owners> groups) {
  public static final int UNSEEN = -1;

  /** What {@link #ownerOf(Role)} gives if the answer depends on each listing's hash. */
  static final int BY_HASH = -2;

  /** The wanted owners of one group at some depth, as of a placement generation. */
  public record Owners(int depth, long generation, Set<Integer> servers) {
    private int ownerOf(Visibility role) {
      int owner = role.owner().at(generation);
      return servers.contains(owner) ? owner : UNSEEN;
    }
  }

  /** The server in whose share it sees the listings of a role, or {@link #UNSEEN}. */
  int ownerOf(Visibility role) {
    Owners wanted = groups.get(role.group());
    return wanted != null && wanted.depth == role.depth()
        ? wanted.ownerOf(role)
        : ownerAcrossASplit(role);
  }

  private int ownerAcrossASplit(Visibility role) {
    int found = UNSEEN;
    double partSeen = 0; // Powers of two add up exactly.
    for (var each : groups.entrySet()) {
      Owners wanted = each.getValue();
      int owner =
          first.overlap(each.getKey(), wanted.depth, role.group(), role.depth())
              ? wanted.ownerOf(role)
              : UNSEEN;
      if (owner != UNSEEN) {
        found = found == UNSEEN || found == owner ? owner : BY_HASH;
        partSeen += Math.scalb(1.0, role.depth() - wanted.depth);
      }
    }
    return found == UNSEEN || partSeen >= 1 ? found : BY_HASH;
  }

  /** The same for one listing. The depths are its groups'. */
  int ownerOf(Visibility role, long hash, int[] depths) {
    for (int depth : depths) {
      Owners wanted = groups.get(first.atDepth(depth).groupOf(hash));
      if (wanted != null && wanted.depth == depth) {
        return wanted.ownerOf(role);
      }
    }
    return UNSEEN;
  }

  int[] depths() {
    return groups.values().stream().mapToInt(Owners::depth).distinct().toArray();
  }

  /**
   * A selection that sees the same of some roles, and that stays equal as generations pass and
   * covers come and go.
   *
   * @param newest the newest generation among the roles, for each range that has any
   * @param present the servers that own the roles from those generations on
   */
  public Selection limitedTo(Map<Integer, Long> newest, Set<Integer> present) {
    Map<Integer, Owners> limited = new HashMap<>();
    groups.forEach(
        (group, owners) -> {
          long last = -1;
          for (var each : newest.entrySet()) {
            int range = each.getKey();
            if (first.overlap(
                group, owners.depth, Visibility.groupIn(range), Visibility.depthIn(range))) {
              last = Math.max(last, each.getValue());
            }
          }
          Set<Integer> servers = owners.servers;
          if (servers.size() > 1 && owners.generation >= last) {
            servers = new HashSet<>(servers);
            servers.retainAll(present);
          }
          if (last >= 0) {
            limited.put(
                group, new Owners(owners.depth, Math.min(last, owners.generation), servers));
          }
        });
    return new Selection(first, limited);
  }
}
