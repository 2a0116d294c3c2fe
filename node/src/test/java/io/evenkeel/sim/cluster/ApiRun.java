package io.evenkeel.sim.cluster;

import io.evenkeel.map.Command;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.sim.cluster.Attempt.Kind;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * A run of whole servers and routers, whose clients use only the API. The load also runs before the
 * faults and after them, when the cluster is healthy and its words must be level.
 */
final class ApiRun extends SeededRun {
  /** Each word is in half of them, which is just enough for it to be tracked. */
  private static final int CROWD_PER_SERVER = 90;

  private static final Duration HEALTHY_TIME = Duration.ofSeconds(4);
  private static final int BULK = 40;

  private final ApiClient client = new ApiClient(cluster);
  private final ApiWriters writers = new ApiWriters(cluster, client, tally);
  private final ApiReaders readers = new ApiReaders(cluster, client, tally);
  private ApiIndex index;
  private long indexId;
  private boolean healthy;

  ApiRun(long seed, Consumer<String> trace) {
    super(seed, trace, WholeNodes::new);
    HashOrder.follow(world);
  }

  @Override
  void play() {
    loading = false;
    createIndex(() -> {});
    cluster.await(operator::idle, RECOVERY_LIMIT, () -> "no index");
    startLoad();
    runHealthy();
    sufferFaults();
    runHealthy();
    loading = false;
    client.awaitReplies();
    world.runFor(Duration.ofNanos(Searches.VISIBILITY_NANOS));
    readers.readEverything(index);
    index.check();
  }

  private void createIndex(Runnable then) {
    index =
        new ApiIndex(
            "jobs-after-" + indexId,
            random.nextInt(2, 13),
            CROWD_PER_SERVER * cluster.servers.size());
    operator.createIndex(
        index.name,
        ApiIndex.DEFINITION,
        id -> {
          indexId = id;
          index.open = true;
          then.run();
        });
  }

  @Override
  void recreateIndex() {
    if (index.open) {
      trace.accept(Faults.Kind.INDEX_RECREATED.toString());
      index.open = false;
      index.check();
      operator.order(new Command.DeleteIndex(indexId), _ -> createIndex(this::writeCrowd));
    }
  }

  private void runHealthy() {
    client.awaitGreen();
    trace.accept("green");
    healthy = true;
    loading = true;
    writeCrowd();
    world.runFor(HEALTHY_TIME);
    healthy = false;
    index.check();
  }

  private void startLoad() {
    repeat(pick(60, 150, 500), this::race);
    repeat(pick(50, 200), () -> readers.get(index, cluster.any(index.contested)));
    repeat(pick(50, 200), () -> readers.searchContested(index));
    repeat(pick(200, 600), () -> readers.searchAll(index));
    repeat(pick(400, 1_500), this::skew);
    repeat(3_000, () -> readers.export(index));
    repeat(
        100,
        () -> {
          if (healthy) {
            new WordAudit(cluster, index.name).check(tally);
          }
        });
  }

  private void repeat(double meanMillis, Runnable task) {
    cluster.repeat(meanMillis, () -> ifOpen(task));
  }

  private void ifOpen(Runnable task) {
    if (index.open) {
      loaded(task);
    }
  }

  /** Writes one id up to three times at once, and looks at it while its copies disagree most. */
  private void race() {
    ApiIndex raced = index;
    RaceHistory id = cluster.any(raced.contested);
    soon(pick(1, 1, 2, 3), () -> writers.write(raced, id));
    if (random.nextInt(4) == 0) {
      soon(3, () -> readers.get(raced, id));
      soon(4, () -> readers.searchContested(raced));
    }
  }

  private void soon(int times, Runnable task) {
    for (int i = 0; i < times; i++) {
      world.after(cluster.upTo(Duration.ofMillis(25)), () -> ifOpen(task));
    }
  }

  /** It leaves out the ids that have been written, whose loss a new write would hide. */
  private void writeCrowd() {
    index.crowd.stream()
        .filter(id -> id.lastKnown() == null)
        .gather(Gatherers.windowFixed(BULK))
        .forEach(ids -> writers.writeAll(index, ids, Kind.INDEX, writers::anyTitle));
  }

  /** Tries to crowd a word onto one server, or else writes a stretch of the crowd at random. */
  private void skew() {
    var audit = new WordAudit(cluster, index.name);
    String word = cluster.any(ApiIndex.WORDS);
    int victim = audit.servers.isEmpty() ? 0 : audit.servers.getFirst();
    switch (random.nextInt(4)) {
      case 0 ->
          writers.writeAll(
              index,
              crowd(audit, each -> each.server() == victim && !each.has(word)),
              Kind.INDEX,
              () -> word + " " + writers.anyTitle());
      case 1 ->
          writers.writeAll(
              index,
              crowd(audit, each -> each.server() != victim && each.has(word)),
              Kind.DELETE,
              () -> "");
      default -> {
        int from = random.nextInt(index.crowd.size() - BULK);
        writers.writeAll(
            index, index.crowd.subList(from, from + BULK), Kind.INDEX, writers::anyTitle);
      }
    }
  }

  private List<RaceHistory> crowd(WordAudit audit, Predicate<WordAudit.Served> which) {
    return audit.listings.stream()
        .filter(which)
        .map(each -> index.byId.get(each.id()))
        .filter(id -> !index.contested.contains(id))
        .limit(BULK / 2)
        .toList();
  }
}
