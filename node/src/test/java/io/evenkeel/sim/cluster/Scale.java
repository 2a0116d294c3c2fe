package io.evenkeel.sim.cluster;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.Health;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Takes a large simulated cluster through a start, load, moves, a frozen server, a frozen relay,
 * the loss of one server in a hundred and a power cut, checking every reply. As a program it takes
 * the number of servers.
 */
public final class Scale {
  private static final Duration PHASE = Duration.ofSeconds(5);
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Tuning TUNING = new Tuning(Duration.ofSeconds(5), 1_000);

  /** Whom each node sent to or heard from while listings moved. */
  final Map<Address, Set<Address>> peers = new HashMap<>();

  private final SimWorld world = new SimWorld(1);
  final Tally tally = new Tally();
  final SimCluster cluster;
  private final Clients clients;
  private final WideSearches wide;

  private boolean searching;
  private final Consumer<String> report;
  private Ledger ledger;
  private boolean loading = true;
  private double moveChance;

  Scale(int servers, Consumer<String> report) {

    this.report = report;
    world.encodeMessages(false);
    var shape = new SimCluster.Shape(3, servers, 1, 4 * servers, 3, Math.max(2, servers / 40));
    cluster = new SimCluster(world, shape, TUNING);
    clients = new Clients(cluster, tally);
    wide = new WideSearches(cluster, tally, 64);
    world.invariant(cluster.maps::check);
  }

  public static void main(String[] args) {
    new Scale(Integer.parseInt(args[0]), System.out::println).run();
  }

  void run() {
    phase("start", this::start);
    world.runFor(PHASE);
    Violation.unless(wide.everyRouterHasStatistics(ledger.indexId), () -> "no statistics");

    phase("idle", () -> world.runFor(PHASE));
    startLoad();
    phase("writes", () -> world.runFor(PHASE));
    searching = true;
    phase("searches", () -> world.runFor(PHASE));
    moveChance = 0.5;
    world.filter(this::notePeers);
    phase("moves", () -> world.runFor(PHASE));
    world.filter((_, _, _) -> false);
    moveChance = 0;
    phase("frozen server", () -> freeze(cluster.servers.get(19).node));
    phase("frozen relay", this::freezeARelay);
    loseServers();
    searching = false;
    world.runFor(Duration.ofSeconds(1));
    Violation.unless(
        tally.of(WideSearches.INCOMPLETE) + tally.of("reads unconfirmed") == 0,
        () -> "a frozen relay or the lost servers cost answers: " + tally);
    phase("power cut", this::cutAllPower);
    loading = false;
    new FinalAudit(cluster, clients, ledger).run();
    report.accept(tally.toString());
  }

  private void phase(String name, Runnable body) {
    long startNanos = world.nowNanos();
    body.run();
    report.accept(
        "%s: %.1f s, slowest search %d ms"
            .formatted(name, (world.nowNanos() - startNanos) / 1e9, wide.takeSlowest().toMillis()));
  }

  private boolean notePeers(Address from, Address to, Message unused) {
    peers.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
    peers.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
    return false;
  }

  private void start() {
    int groups = cluster.shape.groups();
    new Operator(cluster).createIndex(id -> ledger = new Ledger(id, 2 * groups));
    cluster.awaitRest(LIMIT);
  }

  /** About one write and one read a second for each server, and 20 searches a second in all. */
  private void startLoad() {
    var searches = new Searches(cluster, tally);
    var shuffler = new Shuffler(cluster, tally);
    cluster.repeat(
        2_500.0 / cluster.shape.servers(),
        () -> {
          if (loading) {
            clients.writeSome(ledger);
            clients.readSome(ledger);
          }
        });
    cluster.repeat(50, () -> searches.search(ledger));
    cluster.repeat(
        50,
        () -> {
          if (searching) {
            wide.search();
          }
        });
    cluster.repeat(500, () -> shuffler.moveSome(moveChance));
  }

  /** With four routers each is a relay, and with more most are. Clients leave it first. */
  private void freezeARelay() {
    RouterProcess relay = cluster.routers.removeLast();
    world.runFor(Duration.ofSeconds(1));
    freeze(relay.node);
    cluster.routers.add(relay);
  }

  /** For long enough for a server to be evicted. */
  private void freeze(SimNode node) {
    node.pause();
    world.runFor(Duration.ofSeconds(3));
    node.resume();
    cluster.awaitRest(LIMIT);
  }

  /** They are all in one zone, and come back as spare servers only for the power cut. */
  private void loseServers() {
    List<ServerProcess> lost =
        cluster.servers.stream()
            .filter(server -> server.zone() == 0)
            .limit(Math.max(1, cluster.shape.servers() / 100))
            .toList();
    List<Integer> ids = lost.stream().map(server -> server.run().self().server()).toList();
    lost.forEach(ServerProcess::cutPower);
    phase("evictions", () -> cluster.await(() -> areEvicted(ids), LIMIT, () -> "no evictions"));
    phase("repair", () -> cluster.await(this::isGreen, LIMIT, () -> "no repair"));
  }

  private boolean areEvicted(List<Integer> servers) {
    return cluster.map().groups().stream()
        .allMatch(group -> Collections.disjoint(group.inSyncServers(), servers));
  }

  private boolean isGreen() {
    return Health.of(cluster.map(), 0).status() == Health.Status.GREEN;
  }

  private void cutAllPower() {
    cluster.servers.forEach(ServerProcess::cutPower);
    IntStream.range(0, 3).forEach(cluster.coordinators::cutPower);
    IntStream.range(0, 3).forEach(cluster.coordinators::start);
    cluster.servers.forEach(ServerProcess::start);
    cluster.await(
        () -> isGreen() && cluster.servers.stream().allMatch(ServerProcess::ready),
        LIMIT,
        () -> "no recovery: " + cluster.unrest());
  }
}
