package io.evenkeel.sim.cluster;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.forward.ForwardingNetwork;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.Ranges;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Takes a large simulated cluster through a start, load, moves, a frozen relay, the loss of one
 * server in a hundred and a power cut, checking every reply and counting each node's messages. As a
 * program it takes the number of servers.
 */
public final class Scale {
  private static final Duration PHASE = Duration.ofSeconds(5);
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final Tuning TUNING = new Tuning(Duration.ofSeconds(5), 1_000);

  /** By phase and role. */
  final Map<String, Map<String, MessageMeter.Load>> loads = new LinkedHashMap<>();

  private final SimWorld world = new SimWorld(1);
  final Tally tally = new Tally();
  private final SimCluster cluster;
  private final Clients clients;
  private final WideSearches wide;
  private MessageMeter meter = new MessageMeter(world);
  private boolean searching;
  private final Consumer<String> report;
  private Ledger ledger;
  private boolean loading = true;
  private double moveChance;

  Scale(int servers, int directServers, Consumer<String> report) {
    world.directServers(directServers);
    this.report = report;
    world.encodeMessages(false);
    var shape = new SimCluster.Shape(3, servers, 1, 4 * servers, 3, Math.max(2, servers / 40));
    cluster = new SimCluster(world, shape, TUNING);
    clients = new Clients(cluster, tally);
    wide = new WideSearches(cluster, tally, 64);
    world.invariant(cluster.maps::check);
  }

  public static void main(String[] args) {
    new Scale(Integer.parseInt(args[0]), ForwardingNetwork.DIRECT_SERVERS, System.out::println)
        .run();
  }

  void run() {
    phase("start", this::start);
    world.runFor(PHASE);
    Violation.unless(wide.everyRouterHasStatistics(ledger.indexId), () -> "no statistics");
    meter = new MessageMeter(world);
    phase("idle", () -> world.runFor(PHASE));
    startLoad();
    phase("writes", () -> world.runFor(PHASE));
    searching = true;
    phase("searches", () -> world.runFor(PHASE));
    moveChance = 0.5;
    phase("moves", () -> world.runFor(PHASE));
    moveChance = 0;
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
    meter.restart();
    body.run();
    report.accept(
        "%s: %.1f s, slowest search %d ms"
            .formatted(name, meter.seconds(), wide.takeSlowest().toMillis()));
    for (String role : List.of("server", "router", "coordinator")) {
      loads.computeIfAbsent(name, _ -> new LinkedHashMap<>()).put(role, meter.of(role));
      report.accept("  %-12s %s".formatted(role, meter.of(role)));
    }
  }

  private void start() {
    int groups = cluster.shape.groups();
    new Operator(cluster).createIndex(id -> ledger = new Ledger(id, 2 * groups, groups));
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

  /** It is a forwarder too, and is frozen for long enough to be evicted. */
  private void freezeARelay() {
    ClusterMap map = cluster.map();
    int relay = Ranges.of(map).relays(map, 1, cluster.routers.getFirst().address).getFirst();
    SimNode node = cluster.at(map.server(relay)).node;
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
