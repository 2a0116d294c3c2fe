package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LossCheck;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends commands from a node that faults spare, and repeats each until its outcome is known. */
final class Operator {
  private final SimNode node;
  private final MapFollower maps;
  private final RemoteCoordinators coordinators;
  private final List<ServerProcess> drained = new ArrayList<>();
  private int unanswered;

  Operator(SimCluster cluster) {
    node = cluster.world.boot(new Address("operator", 1));
    maps = MapFollower.start(cluster.config, node, node);
    maps.subscribe(Runnable::run, cluster.maps::saw);
    coordinators = new RemoteCoordinators(cluster.config, maps, node, node.calls());
  }

  /** Ends its node for good, and with it the map that it has. */
  void kill() {
    if (node.isAlive()) {
      node.crash(false);
    }
  }

  boolean idle() {
    return unanswered == 0;
  }

  void order(Command command, Consumer<Outcome> then) {
    unanswered++;
    var _ =
        coordinators
            .submit(command)
            .thenAccept(outcome -> node.execute(() -> answered(command, outcome, then)));
  }

  private void answered(Command command, Outcome outcome, Consumer<Outcome> then) {
    unanswered--;
    if (outcome instanceof Outcome.Unknown) {
      order(command, then);
    } else {
      then.accept(outcome);
    }
  }

  LossCheck lossCheck() {
    return new LossCheck(coordinators.bypass(), maps.current(), List.of(), List.of());
  }

  void drain(ServerProcess server, int id) {
    order(
        new Command.Drain(id),
        outcome -> {
          if (outcome instanceof Outcome.Applied) {
            drained.add(server);
          }
        });
  }

  boolean hasDrained(ServerProcess server) {
    return drained.contains(server);
  }

  /** Creates an index, and hands over its id. */
  void createIndex(Consumer<Long> then) {
    createIndex("jobs", then);
  }

  void createIndex(String name, Consumer<Long> then) {
    createIndex(name, "", then);
  }

  void createIndex(String name, String body, Consumer<Long> then) {
    unanswered++;
    create(name, body, node.random().nextLong(), then);
  }

  /** As a router does, it tries again for as long as its map is behind. */
  private void create(String name, String body, long request, Consumer<Long> then) {
    var index =
        new Command.ChangeIndexes.NewIndex(
            name, Schema.define(body.getBytes(StandardCharsets.UTF_8)), 0);
    var seen = IndexInfo.mappingVersions(maps.current().indexes());
    order(
        new Command.ChangeIndexes(request, seen, index, Map.of(), List.of()),
        outcome -> {
          if (outcome instanceof Outcome.Rejected rejected) {
            withMap(rejected.version(), _ -> create(name, body, request, then));
          } else {
            withMap(
                ((Outcome.Applied) outcome).version(),
                map -> {
                  unanswered--;
                  then.accept(
                      map.indexes().stream()
                          .filter(each -> each.name().equals(name))
                          .findAny()
                          .orElseThrow()
                          .id());
                });
          }
        });
  }

  private void withMap(long version, Consumer<ClusterMap> then) {
    var _ = maps.atLeast(version).thenAccept(map -> node.execute(() -> then.accept(map)));
  }
}
