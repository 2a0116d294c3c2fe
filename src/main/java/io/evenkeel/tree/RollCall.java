package io.evenkeel.tree;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.forward.ForwardingNetwork;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Which servers have just answered a node, and the newest map that any of them has. A server
 * answers only once its map names its own run, so that map shows every restart among them.
 */
public record RollCall(Set<Integer> present, long mapVersion) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Ask() implements Question<Newest> {}

  private record Newest(long version, Address holder) {
    Newest or(Newest other) {
      return other.version > version ? other : this;
    }
  }

  /** Makes this server answer. */
  public static void serve(Tree tree, MapSource maps, Address self) {
    tree.register(
        Ask.class,
        Runnable::run,
        _ -> completedFuture(new Newest(maps.current().version(), self)),
        Newest::or);
  }

  /**
   * Asks the running servers, and starts to fetch the newest map. Where searches and writes go
   * straight to each server, so does this, and a broken link to any one of them shows.
   */
  public static CompletableFuture<RollCall> take(Tree tree, MapSource maps) {
    List<ServerInfo> live = maps.current().servers().stream().filter(ServerInfo::live).toList();
    List<CompletableFuture<Gathered<Newest>>> asked =
        live.size() > ForwardingNetwork.DIRECT_SERVERS
            ? List.of(tree.gather(new Ask(), TIMEOUT))
            : live.stream().map(server -> tree.askOne(server, new Ask(), TIMEOUT)).toList();
    return Futures.all(asked)
        .thenApply(
            answers -> {
              var present = new HashSet<>(live.stream().map(ServerInfo::id).toList());
              answers.forEach(answer -> answer.missing().forEach(present::remove));
              var newest =
                  answers.stream()
                      .map(Gathered::answer)
                      .filter(Objects::nonNull)
                      .reduce(Newest::or);
              newest.ifPresent(found -> maps.heard(found.holder(), found.version()));
              return new RollCall(present, newest.map(Newest::version).orElse(0L));
            });
  }

  /** Whether that server answers. */
  public static CompletableFuture<Boolean> answers(Tree tree, ServerInfo server) {
    return tree.askOne(server, new Ask(), TIMEOUT).thenApply(reply -> reply.answer() != null);
  }

  /** The servers that the map takes to be running, and that did not answer. */
  public List<ServerInfo> absent(ClusterMap map) {
    return map.servers().stream()
        .filter(server -> server.live() && !present.contains(server.id()))
        .toList();
  }
}
