package io.evenkeel.sim.cluster;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.Command;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed's run. The seed chooses the cluster's shape, the load, which faults occur and how often.
 * Faults and load run together; then every fault is undone, and the cluster must recover by itself.
 */
final class Run {
  private static final Tuning TUNING = new Tuning(Duration.ofSeconds(4), 20);
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

  final SimWorld world;
  final Tally tally = new Tally();

  private final RandomGenerator random;
  private final SimCluster cluster;
  private final Operator operator;
  private final Clients clients;
  private final Searches searches;
  private final Consumer<String> trace;

  /** One for each index. Half of the seeds have two, with the same ids in both. */
  private final Ledger[] ledgers;

  private boolean faulting = true;
  private boolean loading = true;

  Run(long seed, Consumer<String> trace) {
    this.trace = trace;
    ledgers = new Ledger[1 + Math.floorMod(seed, 2)];
    Arrays.setAll(ledgers, _ -> new Ledger(-1, 0, 0));
    world = new SimWorld(seed);
    random = world.random();
    world.encodeMessages(random.nextInt(8) == 0);
    world.directServers(seed % 3 == 0 ? 0 : Integer.MAX_VALUE);
    cluster = new SimCluster(world, randomShape(), TUNING);
    operator = new Operator(cluster);
    clients = new Clients(cluster, tally);
    searches = new Searches(cluster, tally);
  }

  private SimCluster.Shape randomShape() {
    int servers = pick(2, 3, 3, 4, 4, 5, 6, 6);
    return new SimCluster.Shape(
        pick(1, 3, 3, 3, 3, 3, 3, 5),
        servers,
        servers >= 4 ? pick(1, 1, 2) : 1,
        random.nextInt(1, 7),
        pick(2, 3, 3, 3, 3, 4),
        2);
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  void run() {
    trace.accept(cluster.shape.toString());
    world.invariant(cluster.maps::check);
    world.invariant(() -> searches.checkNextIndex(ledgers));
    IntStream.range(0, ledgers.length).forEach(this::createIndex);
    cluster.await(
        () -> operator.idle() && cluster.unrest().isEmpty(), RECOVERY_LIMIT, () -> "no start");
    startLoad();
    WideSearches wide = world.directServers() == 0 ? searchThroughRelays() : null;
    Faults faults = startFaults();
    world.runFor(Duration.ofSeconds(random.nextInt(5, 30)));
    faulting = false;
    cluster.await(faults::allUndone, RECOVERY_LIMIT, () -> "no answer: " + cluster.unrest());
    trace.accept("every fault is undone");
    loading = false;
    replaceMachines();
    cluster.awaitRest(RECOVERY_LIMIT);
    for (Ledger ledger : ledgers) {
      new FinalAudit(cluster, clients, ledger).run();
    }
    if (wide != null) {
      new LastFailure(cluster, wide, clients, ledgers[0]).run(trace);
    }
    tally.add("simulated seconds", world.nowNanos() / 1_000_000_000);
    tally.add("events", world.events());
  }

  /** Drains and losses together can leave too few machines, and then only new ones help. */
  private void replaceMachines() {
    long staying =
        cluster.servers.stream()
            .filter(server -> !operator.hasDrained(server))
            .map(server -> server.machine)
            .distinct()
            .count();
    long wanted = Math.min(cluster.shape.groupSize(), cluster.servers.getLast().machine + 1);
    for (long i = staying; i < wanted; i++) {
      cluster.addMachine();
    }
  }

  private void createIndex(int place) {
    operator.createIndex(
        "jobs-" + place,
        id -> ledgers[place] = new Ledger(id, random.nextInt(4, 40), cluster.shape.groups()));
  }

  private int anyPlace() {
    return ledgers.length == 1 ? 0 : random.nextInt(ledgers.length);
  }

  private void recreateIndex() {
    int place = anyPlace();
    Ledger ledger = ledgers[place];
    if (!ledger.closed) {
      trace.accept(Faults.Kind.INDEX_RECREATED.toString());
      ledger.closed = true;
      operator.order(new Command.DeleteIndex(ledger.indexId), _ -> createIndex(place));
    }
  }

  private void startLoad() {
    var shuffler = new Shuffler(cluster, tally);
    double moveChance = pick(0, 5, 30) / 100.0;
    cluster.repeat(
        pick(30, 100, 500), () -> loaded(() -> clients.writeAndChaseSome(ledgers[anyPlace()])));
    cluster.repeat(pick(30, 100), () -> loaded(() -> clients.readSome(ledgers[anyPlace()])));
    cluster.repeat(100, () -> loaded(() -> searches.search(ledgers[anyPlace()])));
    cluster.repeat(500, () -> shuffler.moveSome(loading ? moveChance : 0));
  }

  private WideSearches searchThroughRelays() {
    var wide = new WideSearches(cluster, tally, 1);
    cluster.repeat(300, () -> loaded(wide::search));
    return wide;
  }

  private void loaded(Runnable task) {
    if (loading) {
      task.run();
    }
  }

  private Faults startFaults() {
    var faults = new Faults(cluster, operator, this::recreateIndex, trace);
    double share = random.nextDouble(0.1, 0.8);
    List<Faults.Kind> kinds = new ArrayList<>(Arrays.asList(Faults.Kind.values()));
    Faults.Kind certain = cluster.any(kinds);
    kinds.removeIf(kind -> kind != certain && random.nextDouble() > share);
    cluster.repeat(
        pick(400, 1_000, 2_000, 4_000),
        () -> {
          if (faulting) {
            Faults.Kind kind = cluster.any(kinds);
            tally.count("faults drawn");
            faults.inject(kind);
          }
        });
    return faults;
  }
}
