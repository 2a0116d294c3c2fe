package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/** The copies that are in sync, but whose search index is not ready. The map does not show them. */
public record Unsearchable(List<Copy> copies) {
  public static final Unsearchable NONE = new Unsearchable(List.of());

  /** One server's listings of one index in one group. */
  public record Copy(int server, long indexId, int group) {}

  /** The names of the servers that have such a copy. */
  public List<String> servers(ClusterMap map) {
    return copies.stream()
        .map(Copy::server)
        .distinct()
        .filter(server -> server < map.servers().size())
        .map(server -> map.server(server).name())
        .sorted()
        .toList();
  }

  /** The names of the indexes that have a group for which no server answers, the silent aside. */
  public List<String> partialIndexes(ClusterMap map, Collection<Integer> silent) {
    var all = new HashSet<>(copies);
    return copies.stream()
        .filter(copy -> copy.group < map.groups().size())
        .filter(
            copy ->
                map.serving(map.group(copy.group)).stream()
                    .filter(server -> !silent.contains(server))
                    .allMatch(server -> all.contains(new Copy(server, copy.indexId, copy.group))))
        .map(copy -> map.index(copy.indexId))
        .filter(Objects::nonNull)
        .map(IndexInfo::name)
        .distinct()
        .sorted()
        .toList();
  }
}
