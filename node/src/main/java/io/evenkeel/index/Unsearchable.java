package io.evenkeel.index;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.wire.Since;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The copies that are in sync, but whose search index is not ready. The map does not show them. */
public record Unsearchable(
    List<Copy> copies, @Since(IndexProgress.MEMORY_LEVEL) List<PagedOut> pagedOut) {
  public static final Unsearchable NONE = new Unsearchable(List.of(), List.of());

  public Unsearchable {
    pagedOut = Objects.requireNonNullElse(pagedOut, List.of());
  }

  /** A server has no room to page in an owner's listings of one index, in any group. */
  public record PagedOut(int server, long indexId, int owner) {}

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

  /** The names of the indexes that have a share for which no server answers, the silent aside. */
  public List<String> partialIndexes(ClusterMap map, Collection<Integer> silent) {
    Set<Object> all = new HashSet<>(copies);
    all.addAll(pagedOut);
    return Stream.concat(
            copies.stream().map(Copy::indexId), pagedOut.stream().map(PagedOut::indexId))
        .distinct()
        .filter(
            id -> map.groups().stream().anyMatch(group -> lacksAShare(id, group, map, silent, all)))
        .map(map::index)
        .filter(Objects::nonNull)
        .map(IndexInfo::name)
        .sorted()
        .toList();
  }

  /** A group with no running member is red for that reason. */
  private static boolean lacksAShare(
      long indexId, Group group, ClusterMap map, Collection<Integer> silent, Set<Object> all) {
    List<Integer> running =
        map.serving(group).stream().filter(each -> !silent.contains(each)).toList();
    List<Integer> ready =
        running.stream()
            .filter(each -> !all.contains(new Copy(each, indexId, group.id())))
            .toList();
    return !running.isEmpty()
        && (ready.isEmpty()
            || group.owners().stream()
                .anyMatch(
                    owner ->
                        ready.stream()
                            .allMatch(each -> all.contains(new PagedOut(each, indexId, owner)))));
  }
}
