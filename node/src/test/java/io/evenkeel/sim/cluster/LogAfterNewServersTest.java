package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers that take the place of lost or drained ones do not pass for old disks. */
class LogAfterNewServersTest {
  private static final int SERVERS = 4;
  private static final int LISTINGS = 30;

  /** A group that is left with one machine can be read, but applies nothing in its new epoch. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "4, 1", "4, 3"})
  void shippedWritesOfGroupsThatWereDeclaredLostAreKept(int lost, int addedAtOnce) {
    play(
        run -> {
          shipListings(run);
          lose(run, lost, addedAtOnce);
          addServers(run, 3 - addedAtOnce);
          run.add(LISTINGS + 1);
          run.pass(3);
          assertThat(run.restoredUntil("latest")).isEqualTo(LISTINGS + 1);
        });
  }

  @Test
  void aRestartAfterTheLossOfEveryServerDropsNoShippedWrite() {
    play(
        run -> {
          shipListings(run);
          run.unmounted(
              () -> {
                lose(run, SERVERS, 3);
                restartNewest(run);
              });
          run.add(LISTINGS + 1);
          run.pass(15);
          assertThat(run.restoredUntil("latest")).isEqualTo(LISTINGS + 1);
        });
  }

  @Test
  void shippedWritesAreKeptIfTheOnlyServerLeftHadBeenDown() {
    play(
        run -> {
          shipListings(run);
          ServerProcess survivor = run.cluster.servers.getLast();
          survivor.kill();
          long beforeTheLoss = run.cluster.whole.time.millis();
          run.pass(15);
          run.cluster.servers.subList(0, SERVERS - 1).forEach(ServerProcess::kill);
          survivor.start();
          lose(run, SERVERS - 1, 3);
          run.add(LISTINGS + 1);
          run.pass(3);
          assertThat(run.restoredUntil(beforeTheLoss)).isEqualTo(LISTINGS);
          run.ok("DELETE", "/copy", "");
          assertThat(run.restoredUntil("latest")).as("shipped listings").isEqualTo(LISTINGS + 1);
        });
  }

  @Test
  void anOutageLosesNoMomentThoughEveryServerIsReplacedAndOneRestarts() {
    play(
        run -> {
          run.begin("1s");
          Runnable mount = run.unmount();
          long moment = run.add(2);
          run.ok("DELETE", "/jobs/_doc/2", "");
          replaceByDrains(run);
          restartNewest(run);
          mount.run();
          run.pass(15);
          assertThat(run.restoredUntil(moment)).isEqualTo(2);
        });
  }

  @Test
  void aLogCanBeTurnedOnAfterEveryServerIsReplacedAndOneRestarts() {
    play(
        run -> {
          run.ok("PUT", "/_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
          run.snapshot();
          run.add(2);
          run.pass(3);
          replaceByDrains(run);
          restartNewest(run);
          run.register("1s");
          run.pass(15);
          assertThat(run.restoredUntil("latest")).isEqualTo(2);
        });
  }

  private static void play(Consumer<BackupScript> events) {
    new BackupScript(_ -> new SimCluster.Shape(1, SERVERS, 1, 8, 3, 2), events).run();
  }

  private static void shipListings(BackupScript run) {
    run.begin("1s");
    IntStream.rangeClosed(2, LISTINGS).forEach(run::add);
    run.pass(3);
  }

  private static void lose(BackupScript run, int count, int added) {
    List<ServerInfo> lost =
        run.cluster.servers.stream()
            .limit(count)
            .map(server -> server.entryIn(run.cluster.map()))
            .toList();
    lost.forEach(server -> run.cluster.at(server).kill());
    run.pass(3);
    addServers(run, added);
    lost.forEach(server -> run.operator.order(new Command.DeclareLost(server.id()), _ -> {}));
    awaitGone(run, lost);
    run.pass(30);
  }

  private static void replaceByDrains(BackupScript run) {
    List<ServerInfo> old = run.cluster.map().servers();
    addServers(run, 3);
    old.forEach(server -> run.operator.drain(run.cluster.at(server), server.id()));
    awaitGone(run, old);
    old.forEach(server -> run.cluster.at(server).kill());
  }

  private static void awaitGone(BackupScript run, List<ServerInfo> servers) {
    run.cluster.await(
        () ->
            servers.stream()
                .allMatch(
                    old -> run.cluster.map().server(old.id()).state() == ServerInfo.State.GONE),
        SeededRun.RECOVERY_LIMIT,
        () -> "a server is not gone");
  }

  private static void addServers(BackupScript run, int count) {
    IntStream.range(0, count).forEach(_ -> run.cluster.addMachine());
    run.pass(30);
  }

  private static void restartNewest(BackupScript run) {
    run.cluster.servers.getLast().kill();
    run.cluster.servers.getLast().start();
    run.pass(15);
  }
}
