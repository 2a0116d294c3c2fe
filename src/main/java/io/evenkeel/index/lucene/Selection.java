package io.evenkeel.index.lucene;

import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The shares that a search is to see, by group. */
public record Selection(Map<Integer, Owners> groups) {
  /** The wanted owners of one group, as of a placement generation. */
  public record Owners(long generation, Set<Integer> servers) {}

  public boolean sees(Role role) {
    Owners wanted = groups.get(role.group());
    return wanted != null && wanted.servers().contains(role.owner().at(wanted.generation()));
  }

  /** The server whose share holds the listings of a role that this selection sees. */
  public int ownerOf(Role role) {
    return role.owner().at(Objects.requireNonNull(groups.get(role.group())).generation());
  }
}
