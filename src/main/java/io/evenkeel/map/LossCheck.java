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

  /** Below this feature level only coordinators pass calls on, and none says if it has a store. */
  private static final int LEVEL = 16;

  /**
   * Whether the server answers. One that is up, and whose group is down all the same, does not
   * count: it has come back without its copy.
   */
  public CompletableFuture<Boolean> findsServer(ServerInfo server) {
    List<Group> groups = map.groupsOf(server.id());
    boolean lacksCopy =
        server.live()
            && groups.stream()
                .anyMatch(
                    group -> group.holders().contains(server.id()) && map.serving(group).isEmpty());
    if (lacksCopy || server.state() == ServerInfo.State.GONE) {
      return completedFuture(false);
    }
    // The reply has a name, and another server may have taken over the address.
    return bypass
        .callThrough(waysTo(server.address()), server.address(), new Probe.Compare(0, 0), TIMEOUT)
        .thenApply(
            replies -> replies.stream().anyMatch(each -> each.server().equals(server.name())));
  }

  /** Whether the coordinator answers, and has a store. */
  public CompletableFuture<Boolean> findsCoordinator(int index) {
    Address address = coordinators.get(index);
    return map.featureLevel() < LEVEL
        ? completedFuture(false)
        : bypass
            .callThrough(waysTo(address), address, new CoordinatorCalls.AskStore(), TIMEOUT)
            .thenApply(replies -> replies.contains(true));
  }

  private Stream<Address> waysTo(Address node) {
    Stream<Address> ways = Stream.concat(Stream.of(node), coordinators.stream());
    if (map.featureLevel() < LEVEL) {
      return ways;
    }
    List<ServerInfo> servers =
        map.servers().stream().filter(each -> each.state() != ServerInfo.State.GONE).toList();
    int asked = Math.min(SERVERS_ASKED, servers.size());
    Stream<Address> spread =
        IntStream.range(0, asked).mapToObj(i -> servers.get(i * servers.size() / asked).address());
    return Stream.concat(ways, Stream.concat(routers.stream(), spread));
  }
}
