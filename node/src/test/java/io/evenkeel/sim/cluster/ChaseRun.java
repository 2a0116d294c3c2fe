package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.sim.cluster.Attempt.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A run of whole nodes in which {@link Chasers} follow every edit and delete of a few listings.
 * Members {@link Lags lag} throughout, and the groups change: by faults, handovers, moves, splits,
 * redefinitions and the rise of the feature level.
 */
final class ChaseRun extends SeededRun {
  static final String HANDOVERS = "leads handed over";
  static final String REDEFINED = "redefinitions";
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
          Faults.Kind.SERVER_ADDED,
          Faults.Kind.SERVER_DRAINED);

  private static final Duration LENGTH = Duration.ofSeconds(14);
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(8);
  private static final int CONTESTED = 8;

  /** These are never deleted. The rest are written in every way. */
  private static final int LASTING = 4;

  /** Too few for any word to be tracked, so no write waits for balance. */
  private static final int CROWD = 30;

  private final ApiClient client = new ApiClient(cluster);
  private final ApiWriters writers = new ApiWriters(cluster, client, tally);
  private final ApiReaders readers = new ApiReaders(cluster, client, tally);
  private final ApiIndex index = new ApiIndex("jobs", CONTESTED, CROWD);
  private final List<RaceHistory> lasting = index.contested.subList(0, LASTING);
  private final PinnedReaders pinned = new PinnedReaders(cluster, client, tally, index, lasting);
  private final boolean rises = random.nextInt(5) == 0;
  private Chasers chasers;
  private int redefinitions;

  ChaseRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new, shape -> withFewGroups(shape, seed));
    if (rises) {
      world.holdOldestLevel();
    }
    if (random.nextBoolean()) {
      cluster.whole.limits = ReplicationParts.Limits.DEFAULT; // Members then catch up from the log.
    }
    HashOrder.follow(world);
  }

  /** So edits often share a group. Most groups have three members, as real ones do. */
  private static SimCluster.Shape withFewGroups(SimCluster.Shape shape, long seed) {
    boolean usual = seed % 4 != 3;
    return new SimCluster.Shape(
        shape.coordinators(),
        usual ? Math.clamp(shape.servers(), 3, 4) : shape.servers(),
        usual ? 1 : shape.perMachine(),
        1 + Math.floorMod(seed, 3),
        usual ? 3 : shape.groupSize(),
        shape.routers());
  }

  @Override
  void play() {
    long indexId = index.create(cluster, operator);
    client.awaitGreen();
    while (index.crowd.getFirst().lastKnown() == null) { // A writer may hang up.
      writers.writeAll(index, List.copyOf(index.byId.values()), Kind.INDEX, writers::anyTitle);
      client.awaitReplies();
    }
    world.runFor(Duration.ofNanos(Searches.VISIBILITY_NANOS));
    chasers = new Chasers(cluster, tally, index, indexId, readers, pinned);
    index.contested.forEach(chasers::watch);

    startLoad();
    startLags();
    startChanges();
    var faults = new Faults(cluster, operator, () -> {}, LONGEST_FAULT, trace);
    List<Faults.Kind> kinds = Stream.generate(() -> cluster.any(FAULTS)).limit(3).toList();
    sometimes(0.75, pick(2_000, 5_000), () -> faults.inject(cluster.any(kinds)));
    for (int i = 0; i < LENGTH.toSeconds(); i++) {
      world.runFor(Duration.ofSeconds(1));
      checkHistories();
    }

    loading = false;
    cluster.await(faults::allUndone, RECOVERY_LIMIT, () -> "no answer: " + cluster.unrest());
    replaceMachines();
    cluster.awaitRest(RECOVERY_LIMIT);
    client.awaitGreen();
    chasers.stop();
    world.runFor(Duration.ofNanos(Searches.VISIBILITY_NANOS));
    client.awaitReplies();
    checkHistories();
    readers.readEverything(index);
    checkHistories();
  }

  private void checkHistories() {
    index.byId.values().forEach(id -> id.check(RaceHistory.Start.ACKNOWLEDGEMENT));
  }

  private void startLoad() {
    double gapMillis = pick(150, 300, 800);
    repeat(gapMillis, this::editSome);
    repeat(4 * gapMillis, this::deleteOrBringBack);
    repeat(2_000, () -> writeInAnyWay(index.contested.get(LASTING)));
    repeat(1_000, this::create);
    repeat(3_000, pinned::pin);
    sometimes(0.3, 200, () -> writers.writeAll(index, index.crowd, Kind.INDEX, writers::anyTitle));
  }

  /** A few edits in a row, so that an index has several versions of a listing that are not due. */
  private void editSome() {
    RaceHistory id = cluster.any(lasting);
    for (int i = pick(1, 1, 1, 3); i > 0; i--) {
      world.after(cluster.upTo(Duration.ofMillis(60)), () -> write(id, Kind.INDEX));
    }
  }

  /** An absence shows a delete only if the listing has been there for 2 s, or has been edited. */
  private void deleteOrBringBack() {
    RaceHistory id = cluster.any(index.contested.subList(LASTING + 1, CONTESTED));
    write(id, id.lastSent().result.equals("updated") ? Kind.DELETE : Kind.INDEX);
  }

  private void write(RaceHistory id, Kind kind) {
    writers.writeAll(index, List.of(id), kind, writers::anyTitle);
    chasers.probe(id);
  }

  private void writeInAnyWay(RaceHistory id) {
    writers.writeAlone(index, id);
    chasers.probe(id);
  }

  private void create() {
    RaceHistory id = index.newId();
    chasers.watchNew(id);
    writers.writeAll(index, List.of(id), Kind.CREATE, writers::anyTitle);
  }

  private void startLags() {
    Duration delay = Duration.ofNanos(pick(20_000, 200_000, 1_000_000));
    world.weather(new SimWorld.Weather(delay, 0, Duration.ZERO, 0, 0));
    var lags = new Lags(cluster, trace);
    repeat(pick(150, 400, 1_000), lags::inject);
    sometimes(0.7, 100, lags::driftClocks);
  }

  private void startChanges() {
    var shuffler = new Shuffler(cluster, tally);
    sometimes(0.5, pick(300, 1_500), () -> shuffler.moveSome(0.3));
    sometimes(0.5, pick(700, 3_000), this::handOver);
    sometimes(0.3, 3_000, new Splits(cluster, operator, trace)::splitOne);
    sometimes(0.2, 4_000, this::redefine);
    if (rises && risesToNewestLevel()) {
      world.after(cluster.upTo(LENGTH.dividedBy(2)), this::letTheLevelRise);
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

  private void redefine() {
    String analyzer = redefinitions++ % 2 == 0 ? "whitespace" : "standard";
    String body =
        "{'mappings': {'properties': {'title': {'type': 'text', 'analyzer': '%s'}}}}"
            .formatted(analyzer);
    trace.accept("REDEFINITION");
    client.send(
        SnapshotRun.call("POST", "/jobs/_redefine", body),
        answer -> tally.add(REDEFINED, answer.status() == 200 ? 1 : 0),
        () -> {});
  }

  private void letTheLevelRise() {
    trace.accept("LEVEL_MAY_RISE");
    world.releaseOldestLevel();
    tally.count(RISES);
  }

  /** Repeats the task, in that part of the seeds. */
  private void sometimes(double part, double meanMillis, Runnable task) {
    if (random.nextDouble() < part) {
      repeat(meanMillis, task);
    }
  }

  private void repeat(double meanMillis, Runnable task) {
    cluster.repeat(meanMillis, () -> loaded(task));
  }
}
