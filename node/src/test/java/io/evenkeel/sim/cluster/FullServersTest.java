package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.runtime.DiskSpace.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the coordinators put groups when some disks are full. */
class FullServersTest {
  private static final Duration LIMIT = Duration.ofMinutes(4);
  private static final int GROUPS = 12;

  private static Outages loaded(int seed, int servers, int groupSize) {
    var run = new Outages(seed, new SimCluster.Shape(3, servers, 1, GROUPS, groupSize, 2)).settle();
    run.writeStallMillis();
    var shuffler = new Shuffler(run.cluster, run.tally);
    run.cluster.repeat(500, () -> shuffler.moveSome(0));
    return run;
  }

  private static ServerProcess server(Outages run, int id) {
    return run.cluster.at(run.cluster.map().server(id));
  }

  private static int stored(ServerProcess server) {
    return server.run().store().groups().size();
  }

  /** From now on the disk's level follows from how many groups it stores. */
  private static void size(Outages run, ServerProcess server, IntFunction<Level> level) {
    run.cluster.repeat(100, () -> server.disk.space = level.apply(stored(server)));
  }

  private static void awaitCopies(Outages run, int copies) {
    run.cluster.await(
        () -> {
          ClusterMap map = run.cluster.map();
          return run.cluster.unrest().isEmpty()
              && map.groups().stream().allMatch(group -> map.serving(group).size() == copies)
              && map.groups().stream()
                  .flatMap(group -> group.members().stream())
                  .noneMatch(id -> server(run, id).disk.space.isFull());
        },
        LIMIT,
        () -> "too few copies with room: " + run.cluster.map().groups());
    new FinalAudit(run.cluster, run.clients, run.ledger).run();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLostServersGroupsGoToServersWithRoom(int seed) {
    Outages run = loaded(seed, 6, 2);
    run.cluster.servers.get(seed).disk.space = Level.FULL;
    ServerProcess lost = run.cluster.servers.get(seed + 3);
    int id = lost.run().self().server();
    lost.kill();
    run.runMillis(5_000);
    new Operator(run.cluster).order(new Command.DeclareLost(id), _ -> {});

    awaitCopies(run, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void addedServersRelieveAFullCluster(int added) {
    Outages run = loaded(added, 3, 3);
    List<ServerProcess> old = run.servers(_ -> true);
    old.forEach(each -> size(run, each, groups -> groups == GROUPS ? Level.FULL : Level.AMPLE));
    run.runMillis(70_000);
    for (int i = 0; i < added; i++) {
      run.cluster.addServer();
    }

    awaitCopies(run, 3);
    run.cluster.await(
        () -> old.stream().allMatch(each -> stored(each) < GROUPS), LIMIT, () -> "nothing freed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFullServerWithNoReplacementDeletesItsStaleCopiesAndRejoins(int seed) {
    Outages run = loaded(seed, 3, 3);
    ServerProcess full = server(run, seed);
    full.disk.space = Level.FULL;
    run.runMillis(50_000);
    assertThat(run.cluster.map().groups()).allMatch(group -> group.members().contains(seed));

    run.cluster.await(() -> stored(full) == 0, LIMIT, () -> "it keeps its stale copies");
    full.disk.space = Level.LOW;

    awaitCopies(run, 3);
  }
}
