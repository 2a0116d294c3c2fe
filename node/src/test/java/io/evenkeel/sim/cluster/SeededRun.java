package io.evenkeel.sim.cluster;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.GaveWay;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * One seed's run. The seed chooses the cluster's shape, the load, which faults occur and how often.
 * Faults and load run together; then every fault is undone, and the cluster must recover by itself.
 */
abstract class SeededRun {
  private static final Tuning TUNING = new Tuning(Duration.ofSeconds(4), 20);
  static final Duration RECOVERY_LIMIT = Duration.ofMinutes(3);

  final SimWorld world;
  final Tally tally = new Tally();
  final RandomGenerator random;
  final SimCluster cluster;
  final Operator operator;
  final Consumer<String> trace;

  boolean loading = true;
  private boolean faulting = true;
  private int level = FeatureLevel.NEWEST;

  SeededRun(long seed, Consumer<String> trace, Function<SimWorld, WholeNodes> whole) {
    this(seed, trace, whole, shape -> shape);
  }

  /** It may alter the shape that the seed chooses. */
  SeededRun(
      long seed,
      Consumer<String> trace,
      Function<SimWorld, WholeNodes> whole,
      UnaryOperator<SimCluster.Shape> alter) {
    this.trace = trace;
    world = new SimWorld(seed);
    random = world.random();
    world.encodeMessages(random.nextInt(8) == 0);

    WholeNodes nodes = whole.apply(world);
    cluster = new SimCluster(world, alter.apply(randomShape(nodes != null)), TUNING, nodes);
    operator = new Operator(cluster);
    world.filter(
        (_, _, message) -> {
          count(message);
          return false;
        });
  }

  /** Starts the load, brings on the faults, and checks the outcome. */
  abstract void play();

  /** The fault that deletes an index and creates it again, in the runs that have it. */
  void recreateIndex() {}

  /** Without this, the nodes rise to the newest feature level. */
  final SeededRun atOldestLevel() {
    level = FeatureLevel.OLDEST;
    world.holdOldestLevel();
    return this;
  }

  final boolean risesToNewestLevel() {
    return level == FeatureLevel.NEWEST;
  }

  private void count(Message message) {
    switch (message instanceof Wrapper wrapper ? wrapper.content() : message) {
      case GaveWay way -> tally.count(way.aheadNanos() > 0 ? Tally.GAVE_WAY_AHEAD : Tally.GAVE_WAY);
      case AskCommit ask -> tally.count(ask.owed() != null ? Tally.INSISTED : Tally.POLLED);
      case Append append
          when append.announcement() != null && !append.announcement().steps().isEmpty() ->
          tally.count(Tally.ANNOUNCED);
      case null, default -> {}
    }
  }

  private void checkLevels() {
    for (ServerProcess server : cluster.servers) {
      ServerInfo entry = server.run() == null ? null : server.entryIn(cluster.map());
      Violation.unless(
          entry == null || !entry.live() || server.node.level().current() == level,
          () -> server + " is not at feature level " + level);
    }
  }

  final void run() {
    trace.accept(cluster.shape.toString());
    world.invariant(cluster.maps::check);
    try (var _ = cluster.whole) {
      play();
    }
    checkLevels();
    tally.add("simulated seconds", world.nowNanos() / 1_000_000_000);
    tally.add(Splits.SPLIT, cluster.map().groups().size() - cluster.shape.groups());
    tally.add("events", world.events());
  }

  /** Returns with the load stopped and the cluster at rest. */
  final void sufferFaults() {
    Faults faults = startFaults();
    world.runFor(Duration.ofSeconds(random.nextInt(5, 30)));
    faulting = false;
    cluster.await(faults::allUndone, RECOVERY_LIMIT, () -> "no answer: " + cluster.unrest());
    trace.accept("every fault is undone");
    loading = false;
    replaceMachines();
    cluster.awaitRest(RECOVERY_LIMIT);
  }

  /** Words can be level only with about as many groups as a real cluster has. */
  private SimCluster.Shape randomShape(boolean levels) {
    int servers = pick(2, 3, 3, 4, 4, 5, 6, 6);
    return new SimCluster.Shape(
        pick(1, 3, 3, 3, 3, 3, 3, 5),
        servers,
        servers >= 4 ? pick(1, 1, 2) : 1,
        levels ? 4 * servers : random.nextInt(1, 7),
        pick(2, 3, 3, 3, 3, 4),
        routers(levels));
  }

  /**
   * In some seeds there are enough for whole nodes to use a relay, and for the others a root too.
   */
  private int routers(boolean whole) {
    return whole ? (world.seed() % 2 == 0 ? 5 : 2) : (world.seed() % 6 == 0 ? 12 : 2);
  }

  final int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Drains and losses together can leave too few machines, and then only new ones help. */
  final void replaceMachines() {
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

  final void loaded(Runnable task) {
    if (loading) {
      task.run();
    }
  }

  private Faults startFaults() {
    var faults = new Faults(cluster, operator, this::recreateIndex, Spells.LONGEST, trace);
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
    // In the other seeds, groups split only if enough servers are added.
    if (world.seed() % 5 < 2) {
      var splits = new Splits(cluster, operator, trace);
      cluster.repeat(
          pick(300, 1_500, 4_000),
          () -> {
            if (faulting) {
              splits.splitOne();
            }
          });
    }
    return faults;
  }
}
