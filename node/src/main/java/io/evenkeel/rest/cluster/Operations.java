package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Drains;
import io.evenkeel.map.Health;
import io.evenkeel.map.Intent;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.LossCheck;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.Wish;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ApiException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What an operator can order: draining, giving up on a disk or its last writes, and pinning words.
 */
public final class Operations {
  private static final String PINNED = "/_evenkeel/pinned";

  private final Coordination coordination;
  private final RemoteCoordinators coordinators;
  private final Supplier<Set<Address>> routers;
  private final InstantSource time;

  public Operations(
      Coordination coordination,
      RemoteCoordinators coordinators,
      Supplier<Set<Address>> routers,
      InstantSource time) {
    this.time = time;
    this.routers = routers;
    this.coordination = coordination;
    this.coordinators = coordinators;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("drain", Role.ADMIN, this::drain).on("POST", "/_evenkeel/drain/{server}"),
        Route.blocking("declare_lost", Role.ADMIN, this::declareLost)
            .on("POST", "/_evenkeel/lost/{node}"),
        Route.blocking("accept_rollback", Role.ADMIN, this::acceptRollback)
            .on("POST", "/_evenkeel/accept_rollback"),
        Route.blocking("pinned", Role.READ, _ -> pinned(coordination.latest().join()))
            .on("GET", PINNED),
        Route.blocking("pin", Role.ADMIN, request -> pin(words(request), List.of(), request))
            .on("PUT POST", PINNED)
            .body(Limits.JSON_BODY_BYTES),
        Route.blocking("unpin", Role.ADMIN, request -> pin(List.of(), words(request), request))
            .on("DELETE", PINNED)
            .body(Limits.JSON_BODY_BYTES));
  }

  private RestResponse drain(RestRequest request) {
    int server = server(request.params().require("server"), coordination.latest().join()).id();
    coordination.levelWithout(server, request.permit());
    Optional<String> lack =
        Drains.lackOfTakers(
            coordination.latest().join(), server, coordination.cluster().groupSize());
    if (lack.isPresent()) {
      throw ApiException.badRequest(lack.get());
    }
    coordination.apply(new Command.Drain(server), request.permit());
    return RestResponse.ok(
        Json.object().put("acknowledged", true).put("map_version", coordination.map().version()));
  }

  private RestResponse declareLost(RestRequest request) {
    String node = request.params().require("node");
    ObjectNode body = Json.object().put("acknowledged", true);
    for (int i = 0; i < coordination.cluster().coordinators().size(); i++) {
      if (node.equals("coordinator-" + i)) {
        refuseIfFound(node, lossCheck().findsCoordinator(i).join());
        List<Standing> standings = coordinators.declareLost(i).join();
        return RestResponse.ok(body.putPOJO("coordinators", standings));
      }
    }
    Optional<ServerInfo> forked = forked(node);
    if (forked.isPresent()) {
      coordination.apply(new Command.DeclareForkLost(forked.get()), request.permit());
      return RestResponse.ok(body);
    }
    // The coordinators may confirm no map until this very server is given up.
    ServerInfo server =
        server(node, coordination.latest().exceptionally(_ -> coordination.map()).join());
    refuseIfFound(node, lossCheck().findsServer(server).join());
    ClusterMap before = coordination.map();
    coordination.apply(new Command.DeclareLost(server.id()), request.permit());
    if (before.groups().stream()
        .anyMatch(group -> before.holdersLeft(group).equals(List.of(server.id())))) {
      // The coordinators may hold it back until more servers are declared lost.
      coordination.submitUnwatched(Rollbacks.giveUp(before, time.millis()));
    }
    return RestResponse.ok(body);
  }

  /**
   * A server that has a fork takes no part in this cluster, so it may be running. While two lead,
   * the order could reach the one whose own server it is.
   */
  private Optional<ServerInfo> forked(String name) {
    List<Standing> leaders =
        coordinators.standings().join().stream().filter(Standing::leads).toList();
    Optional<ServerInfo> found =
        leaders.stream()
            .flatMap(leader -> leader.forked().stream())
            .filter(server -> server.name().equals(name))
            .findAny();
    if (found.isPresent() && leaders.size() > 1) {
      throw ApiException.badRequest(
          "each of %s leads. Stop the coordinators of the side that you give up first"
              .formatted(Health.names(leaders.stream().map(Standing::name).toList())));
    }
    return found;
  }

  private LossCheck lossCheck() {
    return new LossCheck(
        coordinators.bypass(),
        coordination.map(),
        coordination.cluster().coordinators(),
        routers.get());
  }

  private static void refuseIfFound(String node, boolean found) {
    if (found) {
      throw ApiException.badRequest(
          node
              + " is running, and answers some of the nodes. Mend its links, or stop it before you declare it lost");
    }
  }

  private RestResponse acceptRollback(RestRequest request) {
    List<Standing> standings = coordinators.standings().join();
    if (standings.stream().noneMatch(Standing::working)) {
      throw ApiException.blocked("no majority of the coordinators answered; start them first");
    }
    List<LogPosition> ends =
        standings.stream().flatMap(each -> each.rolledBack().stream()).distinct().toList();
    ClusterMap map = coordination.latest().exceptionally(_ -> coordination.map()).join();
    if (ends.isEmpty() && Rollbacks.problem(map) == null) {
      throw ApiException.badRequest("no coordinator that answered has noticed a rollback");
    }
    // This comes first, so that no scroll goes on in a group that has gone back.
    var _ = coordination.submit(Rollbacks.giveUp(map, time.millis()), request.permit());
    Rollbacks.endOfWait(map).ifPresent(end -> coordination.apply(end, request.permit()));
    if (!ends.isEmpty()) {
      coordination.apply(new Command.AcceptRollback(ends), request.permit());
    }
    return RestResponse.ok(Json.object().put("acknowledged", true).put("groups", ends.size()));
  }

  private ServerInfo server(String name, ClusterMap map) {
    ServerInfo known = map.serverNamed(name);
    ServerInfo server = known != null ? known : coordination.latest().join().serverNamed(name);
    if (server == null) {
      throw ApiException.notFound("no such node [" + name + "]");
    }
    return server;
  }

  private RestResponse pin(List<String> added, List<String> removed, RestRequest request) {
    List<Wish> wishes =
        Stream.concat(
                added.stream().map(word -> Wish.of(List.of("pin", word), "pinned")),
                removed.stream().map(word -> Wish.absent(List.of("pin", word))))
            .toList();
    coordination.apply(
        new Command.ChangePins(added, removed),
        new Intent(request.arrived(), wishes),
        request.permit());
    return pinned(coordination.map());
  }

  private static RestResponse pinned(ClusterMap map) {
    return RestResponse.ok(Json.object().putPOJO("words", map.pinnedWords()));
  }

  private static List<String> words(RestRequest request) {
    ObjectNode body = request.requiredJson();
    Invalid.refuseUnknownFields("the body", body, Set.of("words"));
    JsonNode words = body.path("words");
    if (!words.isArray() || !words.valueStream().allMatch(JsonNode::isTextual)) {
      throw ApiException.badRequest("[words] must be an array of strings");
    }
    return words.valueStream().map(JsonNode::asText).toList();
  }
}
