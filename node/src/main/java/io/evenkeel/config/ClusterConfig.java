package io.evenkeel.config;

import io.evenkeel.runtime.Address;
import java.util.List;

/**
 * The settings that every node of a cluster shares. They are fixed when it is created.
 *
 * @param clusterId a random name; nodes refuse peers that have another
 * @param coordinators the coordinators' addresses; the i-th is named {@code coordinator-i}
 * @param initialServers how many servers must register before the groups are laid out
 * @param groups how many ranges the id hash is cut into at first
 * @param groupSize how many servers hold each group, where there are that many machines
 * @param placement how a new listing's server is chosen
 */
public record ClusterConfig(
    String clusterId,
    List<Address> coordinators,
    int initialServers,
    int groups,
    int groupSize,
    Placement placement) {

  /** It puts each server in twelve groups of three. */
  public static final int GROUPS_PER_SERVER = 4;

  /** How a new listing's server is chosen among the members of its group. */
  public enum Placement {
    TWO_CHOICE,
    HASH
  }

  public ClusterConfig {
    coordinators = List.copyOf(coordinators);
    require(!coordinators.isEmpty(), "a cluster needs a coordinator");
    require(initialServers >= 2, "a cluster needs at least two servers, to keep two copies");
    require(groupSize >= 2, "a group needs at least two members");
    require(groups >= 1, "a cluster needs at least one group");
  }

  public static int defaultGroups(int servers) {
    return Math.max(24, GROUPS_PER_SERVER * servers);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
