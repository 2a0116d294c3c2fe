package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.runtime.Address;
import io.evenkeel.schema.Schema;
import io.evenkeel.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends commands from a node that never fails, and repeats each until its outcome is known. */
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

  /** Creates the index, and hands over its id. */
  void createIndex(Consumer<Long> then) {
    unanswered++;
    order(
        new Command.CreateIndex("jobs", Schema.define(new byte[0]), 0, node.random().nextLong()),
        outcome -> {
          var _ =
              maps.atLeast(((Outcome.Applied) outcome).version())
                  .thenAccept(
                      map ->
                          node.execute(
                              () -> {
                                unanswered--;
                                then.accept(map.indexes().getLast().id());
                              }));
        });
  }
}
