package io.evenkeel.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks for a node that an operator is about to declare lost, and that may only be cut off. It asks
 * directly, and through the coordinators, the routers and a spread of the servers.
 */
public record LossCheck(
    Bypass bypass, ClusterMap map, List<Address> coordinators, Collection<Address> routers) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int SERVERS_ASKED = 32;

  /**
   * Whether the server answers. One that is up, and whose groups are down all the same, counts only
   * if it has a sound copy of one of them, since they may be waiting for the copies that it has
   * lost.
   */
  public CompletableFuture<Boolean> findsServer(ServerInfo server) {
    if (server.state() == ServerInfo.State.GONE) {
      return completedFuture(false);
    }
    List<Integer> down =
        map.groupsOf(server.id()).stream()
            .filter(group -> group.holders().contains(server.id()) && map.serving(group).isEmpty())
            .map(Group::id)
            .toList();
    if (server.live() && !down.isEmpty()) {
      return affirms(server.address(), new Probe.AskCopies(down));
    }
    // The reply has a name, and another server may have taken over the address.
    return bypass
        .callThrough(waysTo(server.address()), server.address(), new Probe.Compare(0, 0), TIMEOUT)
        .thenApply(
            replies -> replies.stream().anyMatch(each -> each.server().equals(server.name())));
  }

  /** Whether the coordinator answers, and has a store. */
  public CompletableFuture<Boolean> findsCoordinator(int index) {
    return affirms(coordinators.get(index), new CoordinatorCalls.AskStore());
  }

  private CompletableFuture<Boolean> affirms(Address node, Bypass.Passable<Boolean> question) {
    return bypass
        .callThrough(waysTo(node), node, question, TIMEOUT)
        .thenApply(replies -> replies.contains(true));
  }

  private Stream<Address> waysTo(Address node) {
    Stream<Address> ways = Stream.concat(Stream.of(node), coordinators.stream());
    List<ServerInfo> servers =
        map.servers().stream().filter(each -> each.state() != ServerInfo.State.GONE).toList();
    int asked = Math.min(SERVERS_ASKED, servers.size());
    Stream<Address> spread =
        IntStream.range(0, asked).mapToObj(i -> servers.get(i * servers.size() / asked).address());
    return Stream.concat(ways, Stream.concat(routers.stream(), spread));
  }
}
