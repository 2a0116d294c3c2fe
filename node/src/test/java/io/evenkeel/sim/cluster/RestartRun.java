package io.evenkeel.sim.cluster;

import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.cluster.Attempt.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A run of two whole servers whose index is large enough to have several files. Again and again one
 * restarts, and is killed once more while its index has opened only some groups.
 */
final class RestartRun extends SeededRun {
  static final String HALF_OPEN = "kills of a half-opened index";

  private static final SimCluster.Shape SHAPE = new SimCluster.Shape(1, 2, 1, 16, 2, 1);
  private static final int LISTINGS = 17_000;

  /** So few that edits of them leave small files beside the large one, and are not folded in. */
  private static final int EDITED = 1_200;

  private static final int ROUNDS = 3;
  private static final int BULK = 200;
  private static final Duration LONGEST_START = Duration.ofSeconds(15);

  /** After this long without writes, an index has put the last burst of them in files. */
  private static final Duration CALM = Duration.ofSeconds(10);

  private final ApiClient client = new ApiClient(cluster);
  private final ApiWriters writers = new ApiWriters(cluster, client, tally);
  private final ApiReaders readers = new ApiReaders(cluster, client, tally);
  private final ApiIndex index = new ApiIndex("jobs", 0, LISTINGS);

  RestartRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new, _ -> SHAPE);
    cluster.whole.limits = ReplicationParts.Limits.DEFAULT;
    HashOrder.follow(world);
  }

  @Override
  void play() {
    var copies = new CopyAudit(cluster, tally, index.create(cluster, operator));
    client.awaitGreen();
    index.crowd.stream().gather(Gatherers.windowFixed(BULK)).forEach(this::write);
    world.runFor(CALM);
    List<RaceHistory> edited = Stream.generate(index::newId).limit(EDITED).toList();
    cluster.whole.onServerStart =
        threads -> {
          threads.lag(Duration.ZERO);
          threads.indexingTakes(Duration.ofMillis(random.nextInt(15, 30)));
          threads.schedule(LONGEST_START, () -> threads.indexingTakes(Duration.ZERO));
        };

    for (int round = 0; round < ROUNDS; round++) {
      edit(edited, random.nextInt(11, 14));
      world.runFor(CALM);
      edit(edited, random.nextInt(7, 10));
      restartTwice(cluster.any(cluster.servers), copies);
    }
    client.awaitGreen();
    readers.countEverything(index);
  }

  private void edit(List<RaceHistory> ids, int bulks) {
    for (int i = 0; i < bulks; i++) {
      write(Stream.generate(() -> cluster.any(ids)).distinct().limit(BULK).toList());
    }
  }

  private void write(List<RaceHistory> ids) {
    writers.writeAll(index, ids, Kind.INDEX, () -> "");
    readers.searchContested(index); // An index that nobody searches puts off some of its work.
    client.awaitReplies();
  }

  /** The second kill comes when the index first drops a file, or else before its last group. */
  private void restartTwice(ServerProcess server, CopyAudit copies) {
    trace.accept("RESTARTS_TWICE " + server);
    server.start();
    world.runUntil(() -> copies.readyGroups(server) > 0, LONGEST_START);
    int segments = copies.segments(server);
    world.runUntil(
        () ->
            copies.segments(server) < segments || copies.readyGroups(server) >= SHAPE.groups() - 1,
        LONGEST_START);
    tally.add(HALF_OPEN, copies.readyGroups(server) < SHAPE.groups() ? 1 : 0);
    server.start();
    cluster.awaitRest(RECOVERY_LIMIT);
    copies.awaitAgreement();
  }
}
