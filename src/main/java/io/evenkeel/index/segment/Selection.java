package io.evenkeel.index.segment;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The shares that a search is to see, by group. */
public record Selection(Map<Integer, Owners> groups) {
  public static final int UNSEEN = -1;

  /** The wanted owners of one group, as of a placement generation. */
  public record Owners(long generation, Set<Integer> servers) {}

  /** The server in whose share it sees the listings of a role, or {@link #UNSEEN}. */
  public int ownerOf(Role role) {
    Owners wanted = groups.get(role.group());
    int owner = wanted == null ? UNSEEN : role.owner().at(wanted.generation());
    return wanted != null && wanted.servers().contains(owner) ? owner : UNSEEN;
  }

  /**
   * A selection that sees the same of some roles, and that stays equal as generations pass.
   *
   * @param newest the newest generation among the roles, for each group that has any
   */
  public Selection limitedTo(Map<Integer, Long> newest) {
    Map<Integer, Owners> limited = new HashMap<>();
    groups.forEach(
        (group, owners) -> {
          Long last = newest.get(group);
          if (last != null) {
            limited.put(group, new Owners(Math.min(last, owners.generation), owners.servers));
          }
        });
    return new Selection(limited);
  }
}
