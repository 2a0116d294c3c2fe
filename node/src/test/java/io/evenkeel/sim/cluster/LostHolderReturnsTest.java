package io.evenkeel.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A holder that was declared lost returns before its group has gone on. */
class LostHolderReturnsTest {
  private final Outages run = new Outages(1, 6, 1, 4).settle();
  private final SimCluster cluster = run.cluster;
  private final Operator operator = new Operator(cluster);
  private int boots;

  @Test
  void itsNewestDiskEndsTheWaitAfterARollback() {
    var disks = new ArrayList<>(run.backUp());
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    run.runMillis(2_000);
    int lost = cluster.map().group(0).holders().getFirst();
    int place = placeOf(lost);
    disks.set(place, run.backUp().get(place));
    cluster.servers.forEach(ServerProcess::cutPower);
    apply(new Command.DeclareLost(lost));
    run.restartOn(disks);
    run.runMillis(30_000);

    assertThat(cluster.map().groups())
        .filteredOn(group -> group.holders().contains(lost))
        .as("the group's servers")
        .allMatch(group -> !cluster.map().serving(group).isEmpty());
    assertThat(cluster.map().serving(cluster.map().group(0))).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void itsDiskEndsTheWaitOfPartnersThatCameBackEmpty() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    run.runMillis(2_000);
    returnToEmptyPartners(run.backUp());

    assertThat(cluster.map().serving(cluster.map().group(0))).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void itsOldDiskDoesNotEndThatWait() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    List<MemoryDisk> old = run.backUp();
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    run.runMillis(2_000);
    returnToEmptyPartners(old);

    assertThat(cluster.map().serving(cluster.map().group(0))).isEmpty();
  }

  private void returnToEmptyPartners(List<MemoryDisk> backups) {
    List<Integer> holders = cluster.map().group(0).holders();
    int place = placeOf(holders.getFirst());
    var disks = new ArrayList<>(run.backUp());
    holders.forEach(holder -> disks.set(placeOf(holder), new MemoryDisk()));
    disks.set(place, backups.get(place));
    cluster.servers.forEach(ServerProcess::cutPower);
    apply(new Command.DeclareLost(holders.getFirst()));
    run.restartOn(disks);
    run.runMillis(30_000);
  }

  @Test
  void aRestartThatWasProposedBeforeItReturnedIsRefused() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    cluster.servers.forEach(ServerProcess::cutPower);
    List<ServerInfo> holders =
        cluster.map().group(0).holders().stream().map(cluster.map()::server).toList();
    // Nobody is left to report them, so only new runs show that the old ones have ended.
    holders.forEach(this::register);
    holders.forEach(holder -> apply(new Command.DeclareLost(holder.id())));
    Replica empty = register(holders.getFirst());
    Group group = cluster.map().group(0);
    var restart =
        new Command.Recover(0, group.epoch(), empty, List.of(), new LogPosition(0, 0, 0, 0, 0));
    var _ = register(holders.getLast());

    assertThat(outcomeOf(restart)).as("the restart").isNotInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aHolderThatWaitsForTheOthersPassesForLostOnlyWithoutItsCopy() {
    assertThat(run.writeStallMillis()).isLessThan(15_000);
    int holder = cluster.map().group(0).holders().getFirst();
    ServerProcess server = cluster.servers.get(placeOf(holder));
    cluster.servers.forEach(ServerProcess::cutPower);
    server.start();
    assertThat(isFoundLater(holder)).as("found with its copy").isTrue();

    server.cutPower();
    server.disk = new MemoryDisk();
    server.start();
    assertThat(isFoundLater(holder)).as("found on an empty disk").isFalse();
  }

  private boolean isFoundLater(int server) {
    run.runMillis(30_000);
    assertThat(cluster.map().serving(cluster.map().group(0))).isEmpty();
    var found = operator.lossCheck().findsServer(cluster.map().server(server));
    cluster.await(found::isDone, Duration.ofSeconds(30), () -> "no answer");
    return found.join();
  }

  private int placeOf(int server) {
    return cluster.servers.stream()
        .map(each -> each.address)
        .toList()
        .indexOf(cluster.map().server(server).address());
  }

  private Replica register(ServerInfo was) {
    apply(
        new Command.RegisterServer(
            was.name(), was.address(), was.machine(), was.zone(), was.bootId() + ++boots));
    return requireNonNull(cluster.map().serverNamed(was.name())).replica();
  }

  private void apply(Command command) {
    assertThat(outcomeOf(command)).isInstanceOf(Outcome.Applied.class);
  }

  private Outcome outcomeOf(Command command) {
    var outcomes = new ArrayList<Outcome>();
    operator.order(command, outcomes::add);
    cluster.await(operator::idle, Duration.ofSeconds(30), () -> "no outcome");
    return outcomes.getLast();
  }
}
