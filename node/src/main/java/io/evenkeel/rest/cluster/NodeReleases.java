package io.evenkeel.rest.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.FeatureLevel.Supported;
import io.evenkeel.runtime.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds which release each node runs, with a question that those of the last release answer too.
 * There may be thousands of servers, so what each has told is kept for the length of its run.
 * Thread-safe.
 */
public final class NodeReleases {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record Told(long bootId, Supported reply) {}

  private final Calls calls;
  private final List<Address> coordinators;
  private final Supplier<? extends Collection<Address>> routers;
  private final Map<Integer, Told> servers = new ConcurrentHashMap<>();

  /** The coordinators are in the order of their numbers. */
  public NodeReleases(
      Calls calls, List<Address> coordinators, Supplier<? extends Collection<Address>> routers) {
    this.calls = calls;
    this.coordinators = coordinators;
    this.routers = routers;
  }

  /** A node that is down or does not answer is empty. */
  record Found(
      Map<Integer, Optional<String>> servers,
      List<Optional<String>> coordinators,
      Map<Address, Optional<String>> routers) {}

  CompletableFuture<Found> find(ClusterMap map) {
    List<Address> running = List.copyOf(routers.get());
    var ofServers = named(map.servers().stream().map(this::ask));
    var ofCoordinators = named(coordinators.stream().map(this::ask));
    var ofRouters = named(running.stream().map(this::ask));
    return CompletableFuture.allOf(ofServers, ofCoordinators, ofRouters)
        .thenApply(
            _ ->
                new Found(
                    byKey(map.servers().stream().map(ServerInfo::id).toList(), ofServers.join()),
                    ofCoordinators.join(),
                    byKey(running, ofRouters.join())));
  }

  private static <K, V> Map<K, V> byKey(List<K> keys, List<V> values) {
    Map<K, V> map = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      map.put(keys.get(i), values.get(i));
    }
    return map;
  }

  private CompletableFuture<Optional<Supported>> ask(ServerInfo server) {
    Told told = servers.get(server.id());
    if (!server.live()) {
      return CompletableFuture.completedFuture(Optional.empty());
    } else if (told != null && told.bootId == server.bootId()) {
      return CompletableFuture.completedFuture(Optional.of(told.reply));
    }
    return ask(server.address())
        .thenApply(
            reply -> {
              reply.ifPresent(its -> servers.put(server.id(), new Told(server.bootId(), its)));
              return reply;
            });
  }

  private CompletableFuture<Optional<Supported>> ask(Address node) {
    return calls
        .call(node, new FeatureLevel.AskSupported(), TIMEOUT)
        .handle((reply, _) -> Optional.ofNullable(reply));
  }

  private static CompletableFuture<List<Optional<String>>> named(
      Stream<CompletableFuture<Optional<Supported>>> replies) {
    return Futures.all(replies.toList())
        .thenApply(all -> all.stream().map(reply -> reply.map(Supported::release)).toList());
  }
}
