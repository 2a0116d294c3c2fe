package io.evenkeel.sim.cluster;

import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.cluster.Attempt.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A run of whole nodes in which {@link Chasers} follow every edit and delete of a few listings. In
 * some seeds the index is redefined meanwhile.
 */
final class ChaseRun extends LaggingRun {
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
  private Chasers chasers;
  private int redefinitions;

  ChaseRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new);
    if (random.nextBoolean()) {
      cluster.whole.limits = ReplicationParts.Limits.DEFAULT; // Members then catch up from the log.
    }
    HashOrder.follow(world);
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
    sufferLags(index::check);
    client.awaitGreen();
    chasers.stop();
    world.runFor(Duration.ofNanos(Searches.VISIBILITY_NANOS));
    client.awaitReplies();
    index.check();
    readers.readEverything(index);
    index.check();
  }

  private void startLoad() {
    double gapMillis = pick(150, 300, 800);
    repeat(gapMillis, this::editSome);
    repeat(4 * gapMillis, this::deleteOrBringBack);
    repeat(2_000, () -> writeInAnyWay(index.contested.get(LASTING)));
    repeat(1_000, this::create);
    repeat(3_000, pinned::pin);
    sometimes(0.2, 4_000, this::redefine);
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
    ambush();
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

  private void redefine() {
    String analyzer = redefinitions++ % 2 == 0 ? "whitespace" : "standard";
    String body =
        "{'mappings': {'properties': {'title': {'type': 'text', 'analyzer': '%s'}}}}"
            .formatted(analyzer);
    trace.accept("REDEFINITION");
    client.send(
        SnapshotRun.call("POST", "/jobs/_redefine", body),
        answer -> tally.add("redefinitions", answer.status() == 200 ? 1 : 0),
        () -> {});
  }
}
