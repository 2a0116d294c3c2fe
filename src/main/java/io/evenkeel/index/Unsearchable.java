package io.evenkeel.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The copies that are in sync, but whose search index is not ready. The map does not show them. */
public record Unsearchable(List<Copy> copies) {
  public static final Unsearchable NONE = new Unsearchable(List.of());

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** One server's listings of one index in one group. */
  public record Copy(int server, long indexId, int group) {}

  private record Ask() implements Question<Unsearchable> {}

  /** Makes this server answer. */
  public static void serve(Tree tree, ServerIndexes indexes) {
    tree.register(
        Ask.class, Runnable::run, _ -> completedFuture(indexes.unsearchable()), Unsearchable::plus);
  }

  /** Those of the servers that answer. */
  public static CompletableFuture<Unsearchable> gather(Tree tree) {
    return tree.gather(new Ask(), TIMEOUT)
        .thenApply(gathered -> Objects.requireNonNullElse(gathered.answer(), NONE));
  }

  Unsearchable plus(Unsearchable other) {
    return new Unsearchable(Stream.concat(copies.stream(), other.copies.stream()).toList());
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
