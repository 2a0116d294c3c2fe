package io.evenkeel.tree;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Waits for a version of the map to reach the servers. Until it has, a server could still take
 * writes for a deleted index from a router that is behind too, and answer reads from it.
 */
public final class MapBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private record Reach(long version) implements Question<Boolean> {}

  private MapBarrier() {}

  /**
   * Makes this server answer.
   *
   * @param outwaited completes once no member that a version has removed can answer under a lease
   *     from this server
   */
  public static void serve(
      Tree tree, MapSource maps, LongFunction<CompletableFuture<Void>> outwaited) {
    tree.register(
        Reach.class,
        Runnable::run,
        reach ->
            maps.atLeast(reach.version())
                .thenCompose(_ -> outwaited.apply(reach.version()))
                .thenApply(_ -> true),
        Boolean::logicalAnd);
  }

  /**
   * Whether every server that may still answer for a group confirmed in time that it has the map. A
   * group with no running member may have one behind a partition.
   */
  public static CompletableFuture<Boolean> await(Tree tree, ClusterMap map) {
    return tree.gather(new Reach(map.version()), TIMEOUT)
        .thenApply(
            gathered ->
                map.groups().stream()
                        .allMatch(
                            group ->
                                !map.serving(group).isEmpty()
                                    && Collections.disjoint(
                                        group.inSyncServers(), gathered.missing()))
                    && gathered.missing().stream()
                        .noneMatch(id -> id < map.servers().size() && map.server(id).live()));
  }
}
