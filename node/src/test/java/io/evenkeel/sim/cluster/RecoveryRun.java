package io.evenkeel.sim.cluster;

import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.cluster.Attempt.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A run of whole nodes through {@link SecondFaults}, in which every copy is searched and audited.
 * New ids keep coming and are written only once, so that no later write hides a loss.
 */
final class RecoveryRun extends SeededRun {
  /** Splits take the ids past a power of two, so a hash table may list either half first. */
  private static final int GROUPS = 30;

  private static final int PAIRS = 3;
  private static final int CROWD_PER_SERVER = 70;
  private static final int BULK = 30;
  private static final int CHASING_SEARCHES = 8;
  private static final Duration CHASE = Duration.ofMillis(200);

  private final ApiClient client = new ApiClient(cluster);
  private final ApiWriters writers = new ApiWriters(cluster, client, tally);
  private final ApiReaders readers = new ApiReaders(cluster, client, tally);
  private final ApiIndex index =
      new ApiIndex("jobs", 12, CROWD_PER_SERVER * cluster.servers.size());

  RecoveryRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new, RecoveryRun::withMoreGroups);
    if (random.nextBoolean()) {
      cluster.whole.limits = ReplicationParts.Limits.DEFAULT; // Members then catch up from the log.
    }
    HashOrder.follow(world);
  }

  private static SimCluster.Shape withMoreGroups(SimCluster.Shape shape) {
    return new SimCluster.Shape(
        shape.coordinators(),
        shape.servers(),
        shape.perMachine(),
        GROUPS,
        shape.groupSize(),
        shape.routers());
  }

  @Override
  void play() {
    long indexId = index.create(cluster, operator);
    client.awaitGreen();
    writers.writeAll(index, index.crowd, Kind.INDEX, writers::anyTitle);
    client.awaitReplies();
    var copies = new CopyAudit(cluster, tally, indexId);
    startLoad(new ShareSearches(cluster, tally, index, indexId), copies);

    var faults = new SecondFaults(cluster, operator, tally, trace);
    for (int pair = 0; pair < PAIRS; pair++) {
      world.runFor(Duration.ofSeconds(1));
      faults.sufferPair(this::writeBurst);
      replaceMachines();
      cluster.awaitRest(RECOVERY_LIMIT);
      cluster.servers.forEach(copies::check);
      index.check();
    }

    faults.cutAllPower();
    loading = false;
    cluster.awaitRest(RECOVERY_LIMIT);
    client.awaitGreen();
    copies.awaitAgreement();
    world.runFor(Duration.ofNanos(Searches.VISIBILITY_NANOS));
    readers.readEverything(index);
    index.check();
  }

  private void startLoad(ShareSearches shares, CopyAudit copies) {
    repeat(150, () -> write(index.newId(), Kind.CREATE));
    repeat(400, () -> write(cluster.any(index.crowd), Kind.DELETE));
    repeat(
        1_500,
        () ->
            writers.writeAll(
                index,
                Stream.generate(() -> cluster.any(index.crowd)).distinct().limit(BULK).toList(),
                Kind.INDEX,
                writers::anyTitle));
    repeat(400, () -> editAndChase(shares));
    repeat(40, () -> shares.search(cluster.any(index.crowd), random.nextBoolean()));
    repeat(300, () -> readers.get(index, cluster.any(index.contested)));
    repeat(1_000, () -> readers.searchAll(index));
    repeat(300, () -> copies.check(cluster.any(cluster.servers)));
  }

  private void write(RaceHistory id, Kind kind) {
    writers.writeAll(index, List.of(id), kind, writers::anyTitle);
  }

  private void writeBurst() {
    List<RaceHistory> ids = Stream.generate(index::newId).limit(BULK).toList();
    writers.writeAll(index, ids, Kind.CREATE, writers::anyTitle);
  }

  private void editAndChase(ShareSearches shares) {
    RaceHistory id = cluster.any(index.contested);
    writers.write(index, id);
    for (int i = 0; i < CHASING_SEARCHES; i++) {
      world.after(cluster.upTo(CHASE), () -> shares.search(id, true));
    }
  }

  private void repeat(double meanMillis, Runnable task) {
    cluster.repeat(meanMillis, () -> loaded(task));
  }
}
