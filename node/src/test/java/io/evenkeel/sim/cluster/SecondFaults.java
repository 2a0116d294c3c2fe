package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.SimServer;
import io.evenkeel.sim.SimThreads;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.sim.cluster.Faults.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Faults in pairs. The second comes at a random step of the recovery from the first. */
final class SecondFaults {
  static final String DURING_RECOVERY = "faults during a recovery";

  private static final List<Kind> FIRST =
      List.of(
          Kind.SERVER_KILLED,
          Kind.SERVER_STOPPED,
          Kind.SERVER_PAUSED,
          Kind.LEFT_WITH_CLIENTS,
          Kind.MACHINE_POWER_LOST,
          Kind.ALL_POWER_LOST,
          Kind.OLD_DISK,
          Kind.EMPTY_DISK,
          Kind.SERVER_ADDED,
          Kind.SERVER_DRAINED,
          Kind.SERVER_DECLARED_LOST);
  private static final List<Kind> SECOND =
      List.of(
          Kind.SERVER_KILLED,
          Kind.SERVER_STOPPED,
          Kind.SERVER_PAUSED,
          Kind.LEFT_WITH_CLIENTS,
          Kind.ONE_WAY_CUT,
          Kind.MACHINE_POWER_LOST,
          Kind.ALL_POWER_LOST,
          Kind.DISK_FAILS,
          Kind.DISK_HANGS,
          Kind.INDEX_STALLS,
          Kind.ALL_COORDINATORS_DOWN);

  private static final Duration LONGEST_FAULT = Duration.ofSeconds(6);
  private static final Duration COLD = Duration.ofSeconds(5);
  private static final Duration LONGEST_STEP = Duration.ofSeconds(3);

  /** It outlasts the time in which a new listing must be searchable, and an eviction. */
  private static final Duration FALLING_BEHIND = Duration.ofSeconds(3);

  private static final Duration RETURN = Duration.ofSeconds(1);
  private static final int BURSTS = 4;
  private static final int SPLITS_AT_ONCE = 10;

  private final SimCluster cluster;
  private final SimWorld world;
  private final Tally tally;
  private final Consumer<String> trace;
  private final Faults faults;
  private final Splits splits;

  SecondFaults(SimCluster cluster, Operator operator, Tally tally, Consumer<String> trace) {
    this.cluster = cluster;
    this.tally = tally;
    this.trace = trace;
    world = cluster.world;
    cluster.whole.onServerStart = SecondFaults::indexSlowly;
    faults = new Faults(cluster, operator, () -> {}, LONGEST_FAULT, trace);
    splits = new Splits(cluster, operator, trace);
  }

  /** As a process does whose code has yet to be compiled. */
  private static void indexSlowly(SimThreads threads) {
    threads.indexingTakes(Duration.ofMillis(threads.random().nextInt(5, 40)));
    threads.schedule(COLD, () -> threads.indexingTakes(Duration.ZERO));
  }

  /**
   * Takes a cluster at rest through one pair, and returns when both are undone. It may ask for
   * bursts of writes.
   */
  void sufferPair(Runnable burst) {
    ClusterMap map = cluster.map();
    ServerProcess victim = cluster.at(map.server(cluster.any(cluster.any(map.groups()).members())));
    if (cluster.random().nextInt(3) == 0) {
      fallBehind(victim, burst);
    } else {
      Kind first = cluster.any(FIRST);
      faults.inject(first, victim);
      awaitUndone();
      ServerProcess recovering = first == Kind.SERVER_ADDED ? cluster.servers.getLast() : victim;
      awaitStepOfRecovery(recovering);
      strikeAgain(recovering, 1 / 5.0);
    }
    awaitUndone();
  }

  /** The power comes back by itself. */
  void cutAllPower() {
    faults.inject(Kind.ALL_POWER_LOST);
  }

  /** The server is evicted with writes still queued for its index, and returns with them. */
  private void fallBehind(ServerProcess victim, Runnable burst) {
    trace.accept("FALLS_BEHIND " + victim);
    SimThreads threads = victim.node.threads();
    threads.stall(true);
    for (int i = 0; i < BURSTS; i++) {
      world.after(FALLING_BEHIND.multipliedBy(i).dividedBy(BURSTS), burst);
    }
    world.runFor(FALLING_BEHIND);
    world.isolate(victim.address);
    world.runFor(FALLING_BEHIND);
    world.after(cluster.upTo(RETURN), () -> world.reconnect(victim.address));
    strikeAgain(victim, 3 / 4.0);
    world.runFor(RETURN.plus(cluster.upTo(RETURN)));
    indexSlowly(threads);
    threads.stall(false);
  }

  /** Recoveries differ a thousandfold in length, so a time alone would mostly miss them. */
  private void awaitStepOfRecovery(ServerProcess server) {
    double part = cluster.random().nextDouble();
    world.runUntil(() -> partInSync(server) > part, cluster.upTo(LONGEST_STEP));
  }

  private double partInSync(ServerProcess server) {
    SimServer run = server.run();
    return run == null
        ? 0
        : cluster.map().groupsOf(run.self().server()).stream()
            .mapToInt(group -> group.inSync().contains(run.self()) ? 1 : 0)
            .average()
            .orElse(0);
  }

  private void strikeAgain(ServerProcess recovering, double chanceOfSplits) {
    tally.add(DURING_RECOVERY, cluster.unrest().isEmpty() ? 0 : 1);
    if (cluster.random().nextDouble() < chanceOfSplits) {
      for (int i = 0; i < SPLITS_AT_ONCE; i++) {
        splits.splitOne();
        awaitUndone();
      }
    } else {
      faults.inject(
          cluster.any(SECOND),
          cluster.random().nextBoolean() ? recovering : cluster.any(cluster.servers));
    }
  }

  private void awaitUndone() {
    Violation.unless(
        world.runUntil(faults::allUndone, SeededRun.RECOVERY_LIMIT),
        () -> "no answer: " + cluster.unrest());
  }
}
