package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A run for reads that chase edits. Members {@link Lags lag} throughout, and the groups change: by
 * faults, handovers, moves, splits and the rise of the feature level. Each seed has only some of
 * those, since one that stops the writes leaves nothing to chase.
 */
abstract class LaggingRun extends SeededRun {
  static final String HANDOVERS = "leads handed over";
  static final String RISES = "rises of the feature level";

  private static final List<Faults.Kind> FAULTS =
      List.of(
          Faults.Kind.SERVER_KILLED,
          Faults.Kind.SERVER_STOPPED,
          Faults.Kind.SERVER_PAUSED,
          Faults.Kind.MACHINE_POWER_LOST,
          Faults.Kind.ALL_POWER_LOST,
          Faults.Kind.EMPTY_DISK,
          Faults.Kind.INDEX_STALLS,
          Faults.Kind.LEFT_WITH_CLIENTS,
          Faults.Kind.MAJORITY_CUT_OFF,
          Faults.Kind.ONE_WAY_CUT,
          Faults.Kind.ALL_COORDINATORS_DOWN,
          Faults.Kind.SERVER_ADDED,
          Faults.Kind.SERVER_DRAINED);

  private static final int SECONDS = 14;
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(8);

  private final boolean rises = random.nextInt(5) == 0;
  private final Lags lags = new Lags(cluster, trace);
  private final double ambushChance = pick(0, 3, 15) / 100.0;
  private Runnable fault = () -> {};

  LaggingRun(long seed, Consumer<String> trace, Function<SimWorld, WholeNodes> whole) {
    super(seed, trace, whole, shape -> withFewGroups(shape, seed));
    if (rises) {
      world.holdOldestLevel();
    }
  }

  /** So edits often share a group. Most groups have three members, as real ones do. */
  private static SimCluster.Shape withFewGroups(SimCluster.Shape shape, long seed) {
    boolean usual = seed % 4 != 3;
    return new SimCluster.Shape(
        shape.coordinators(),
        usual ? Math.clamp(shape.servers(), 3, 4) : shape.servers(),
        usual ? 1 : shape.perMachine(),
        1 + Math.floorMod(seed, 3),
        usual ? 3 : seed % 8 == 3 ? 2 : shape.groupSize(),
        Math.min(5, shape.routers()));
  }

  /** Runs the check every second. Returns with the load stopped and the cluster at rest. */
  final void sufferLags(Runnable check) {
    startLags();
    startChanges();
    var faults = new Faults(cluster, operator, () -> {}, LONGEST_FAULT, trace);
    List<Faults.Kind> kinds = Stream.generate(() -> cluster.any(FAULTS)).limit(3).toList();
    sometimes(0.7, pick(2_000, 5_000), () -> fault = () -> faults.inject(cluster.any(kinds)));
    repeat(1_000, this::injectFault);
    for (int i = 0; i < SECONDS; i++) {
      world.runFor(Duration.ofSeconds(1));
      check.run();
    }
    loading = false;
    cluster.await(faults::allUndone, RECOVERY_LIMIT, () -> "no answer: " + cluster.unrest());
    replaceMachines();
    cluster.await(
        () -> !risesToNewestLevel() || cluster.map().featureLevel() == FeatureLevel.NEWEST,
        RECOVERY_LIMIT,
        () -> "the feature level never rises");
    cluster.awaitRest(RECOVERY_LIMIT);
  }

  /**
   * Call it when a write has been sent. A fault that is due, and now and then a lag, comes at some
   * step of that write.
   */
  final void ambush() {
    Duration delay = cluster.upTo(Duration.ofMillis(30));
    world.after(delay, () -> loaded(this::injectFault));
    if (random.nextDouble() < ambushChance) {
      world.after(delay, () -> loaded(lags::inject));
    }
  }

  private void injectFault() {
    Runnable due = fault;
    fault = () -> {};
    due.run();
  }

  private void startLags() {
    Duration delay = Duration.ofNanos(pick(20_000, 200_000, 1_000_000));
    world.weather(new SimWorld.Weather(delay, 0, Duration.ZERO, 0, 0));
    repeat(pick(100, 300, 800), lags::inject);
    sometimes(0.7, 100, lags::driftClocks);
  }

  private void startChanges() {
    var shuffler = new Shuffler(cluster, tally);
    sometimes(0.5, pick(300, 1_500), () -> shuffler.moveSome(0.3));
    sometimes(0.5, pick(250, 1_000, 3_000), this::handOver);
    sometimes(0.3, 3_000, new Splits(cluster, operator, trace)::splitOne);
    if (rises && risesToNewestLevel()) {
      world.after(cluster.upTo(Duration.ofSeconds(SECONDS / 2)), this::letTheLevelRise);
    }
  }

  private void handOver() {
    Group group = cluster.any(cluster.map().groups());
    if (group.inSync().size() > 1) {
      int leader = cluster.any(group.inSyncServers());
      trace.accept("HANDOVER of group " + group.id() + " to " + leader);
      operator.order(
          new Command.ChangeGroup(group.id(), group.epoch(), leader, group.inSync(), false),
          _ -> tally.count(HANDOVERS));
    }
  }

  private void letTheLevelRise() {
    trace.accept("LEVEL_MAY_RISE");
    world.releaseOldestLevel();
    tally.count(RISES);
  }

  /** Repeats the task, in that part of the seeds. */
  final void sometimes(double part, double meanMillis, Runnable task) {
    if (random.nextDouble() < part) {
      repeat(meanMillis, task);
    }
  }

  final void repeat(double meanMillis, Runnable task) {
    cluster.repeat(meanMillis, () -> loaded(task));
  }
}
