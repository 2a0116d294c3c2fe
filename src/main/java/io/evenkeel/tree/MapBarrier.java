package io.evenkeel.tree;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for a version of the map to reach the servers. Until it has, a server could still take
 * writes for a deleted index from a router that is behind too, and answer reads from it.
 */
public final class MapBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private record Reach(long version) implements Question<Boolean> {}

  private MapBarrier() {}

  /** Makes this server answer. */
  public static void serve(Tree tree, MapSource maps) {
    tree.register(
        Reach.class,
        Runnable::run,
        reach -> maps.atLeast(reach.version()).thenApply(_ -> true),
        Boolean::logicalAnd);
  }

  /**
   * Whether every server that the map takes to be running confirmed in time that it has it, and
   * every group has such a member. One that has none may be running behind a partition.
   */
  public static CompletableFuture<Boolean> await(Tree tree, ClusterMap map) {
    return tree.gather(new Reach(map.version()), TIMEOUT)
        .thenApply(
            gathered ->
                map.groups().stream().noneMatch(group -> map.serving(group).isEmpty())
                    && gathered.missing().stream()
                        .noneMatch(id -> id < map.servers().size() && map.server(id).live()));
  }
}
