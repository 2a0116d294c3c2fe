package io.evenkeel.tree;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.Set;

/**
 * Which servers have just answered a node, and the newest map that any of them has. A server
 * answers only once its map names its own run, so that map shows every restart among them.
 *
 * @param troubles records of what is wrong on those servers, and that the map does not show
 */
public record RollCall(Set<Integer> present, long mapVersion, List<Object> troubles) {
  /** One that found no trouble. */
  public RollCall(Set<Integer> present, long mapVersion) {
    this(present, mapVersion, List.of());
  }

  /** The servers that the map takes to be running, and that did not answer. */
  public List<ServerInfo> absent(ClusterMap map) {
    return map.servers().stream()
        .filter(server -> server.live() && !present.contains(server.id()))
        .toList();
  }

  public <T> List<T> troubles(Class<T> kind) {
    return troubles.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
