package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Manifest;
import io.evenkeel.snapshot.Replay;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Stretch;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.snapshot.blob.FolderBlobs;
import io.evenkeel.snapshot.blob.Repository;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/**
 * Takes, deletes and restores snapshots under faults. One client writes one bulk at a time, so the
 * index's contents are known exactly between any two.
 */
class SnapshotRun extends SeededRun {
  static final String RESTORED = "restores checked";
  static final String MOMENTS = "moments checked";
  static final String REFUSING = "seeds with a refused moment";

  private static final String REFUSED = "moments refused";

  static final String REPOSITORY = "/_snapshot/r";
  private static final int IDS = 200;
  private static final int MOST_RESTORES = 4;
  private static final Set<String> LASTING_ENTRIES =
      Set.of("history", "feature-level", "founded/r", "job/LOG/r/", "repository/r");

  /** Each id's version at a time. A tombstone's is negative. */
  private record State(long millis, Map<String, Integer> versions) {}

  final ApiClient client = new ApiClient(cluster);
  private final List<State> states = new ArrayList<>(List.of(new State(0, Map.of())));

  /** By name, the state that an index must have exactly, or at least. */
  private final Map<String, State> expected = new TreeMap<>();

  private final List<String> snapshots = new ArrayList<>();
  private final Map<String, State> begunAt = new HashMap<>();
  private boolean writing;
  boolean unmounted;

  SnapshotRun(long seed) {
    this(seed, shape -> shape);
  }

  SnapshotRun(long seed, UnaryOperator<SimCluster.Shape> alter) {
    super(seed, _ -> {}, WholeNodes::new, alter);
    HashOrder.follow(world);
  }

  @Override
  void play() {
    cluster.awaitRest(RECOVERY_LIMIT);
    operator.createIndex("jobs", ApiIndex.DEFINITION, _ -> write());
    cluster.await(() -> states.size() > 1, RECOVERY_LIMIT, () -> "no write");
    ok("PUT", REPOSITORY, "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '2s'}}");
    ok("PUT", REPOSITORY + "/base?wait_for_completion", "");
    cluster.repeat(150, () -> loaded(this::write));
    cluster.await(() -> states.size() > 2, RECOVERY_LIMIT, () -> "no write");
    cluster.repeat(1_500, () -> loaded(this::operate));
    startMore();
    sufferFaults();
    cluster.await(
        () -> !writing && !unmounted && client.idle(),
        RECOVERY_LIMIT,
        () -> "a request has no reply");
    checkMore();

    restore("base", states.getLast());
    restore("base", anyState());
    snapshots.reversed().stream().limit(2).forEach(name -> restore(name, begunAt.get(name)));
    cluster.await(client::idle, RECOVERY_LIMIT, () -> "a restore has no reply");
    var lasting = new HashSet<>(LASTING_ENTRIES);
    if (risesToNewestLevel()) {
      lasting.add("change-date");
    }
    cluster.await(
        () -> cluster.map().registry().keySet().equals(lasting),
        RECOVERY_LIMIT,
        () -> "entries are left over or missing: " + cluster.map().registry());
    ok("GET", "/_alias", "").forEachEntry((index, _) -> check(index));
    replayEveryMoment();
  }

  /** Reads the repository as a restore would, for the moment after each bulk. */
  private void replayEveryMoment() {
    Blobs blobs = blobs();
    var archive = new Archive(blobs);
    SnapshotId base =
        archive.ids().stream().filter(id -> id.name().equals("base")).findAny().orElseThrow();
    Manifest.Index index = archive.manifest(base).indexes().getFirst();
    var log = new Log(blobs);
    List<String> rounds = log.rounds();
    for (State state : states.subList(2, states.size())) {
      var stretches = new ArrayList<Stretch>();
      try {
        assertThat(
                new Replay(index, Replay.Goal.at(state.millis)).run(log, rounds, stretches::addAll))
            .isPresent();
      } catch (ApiException refusal) {
        assertThat(refusal).hasMessageContaining("does not have the times");
        tally.count(REFUSED);
        continue;
      }
      var writes = new ArrayList<Stretch.Write>();
      stretches.forEach(stretch -> stretch.read(blobs, writes::add));
      var found = new TreeMap<>(states.get(1).versions);
      writes.stream()
          .filter(write -> write.millis() <= state.millis)
          .map(Stretch.Write::item)
          .forEach(
              item ->
                  found.put(item.id(), (item.source() == null ? -1 : 1) * (int) item.version()));
      assertThat(found).as("at %d", state.millis).isEqualTo(state.versions);
      tally.count("moments replayed");
    }
    tally.add(REFUSING, Math.min(1, tally.of(REFUSED)));
  }

  /** How many the map lists, with the log's. */
  final long jobs() {
    return cluster.map().registry().keySet().stream().filter(key -> key.startsWith("job/")).count();
  }

  final Blobs blobs() {
    return cluster.whole.storage().allowed(new Repository("r", "fs", Map.of("location", "r")));
  }

  @Override
  void recreateIndex() {}

  private void write() {
    if (!writing) {
      writing = true;
      var next = new TreeMap<>(states.getLast().versions);
      var bulk = new StringBuilder();
      random
          .ints(15, 0, IDS)
          .distinct()
          .forEach(
              id -> {
                boolean deletes = random.nextInt(5) == 0;
                next.put("" + id, deletes ? -states.size() : states.size());
                bulk.append(
                        "{'%s': {'_id': '%d', 'version_type': 'external_gte', 'version': %d}}\n"
                            .formatted(deletes ? "delete" : "index", id, states.size()))
                    .append(deletes ? "" : "{}\n");
              });
      send(call("POST", "/jobs/_bulk", bulk.toString()), next);
    }
  }

  private void send(Call bulk, Map<String, Integer> next) {
    Runnable again = () -> world.after(Duration.ofMillis(200), () -> send(bulk, next));
    client.send(
        bulk,
        answer -> {
          if (answer.json().findValue("error") != null) {
            again.run();
          } else {
            states.add(new State(cluster.whole.time.millis(), next));
            world.after(Duration.ofMillis(1), () -> writing = false);
          }
        },
        again);
  }

  private void operate() {
    int choice = snapshots.isEmpty() ? 0 : random.nextInt(6);
    if (choice < 2) {
      String name = "s" + begunAt.size();
      begunAt.put(name, states.getLast());
      client.send(
          call("PUT", REPOSITORY + "/" + name + "?wait_for_completion", "{'indices': 'jobs'}"),
          answer -> snapshots.addAll(answer.status() == 200 ? List.of(name) : List.of()),
          () -> {});
    } else if (choice == 2) {
      client.send(call("DELETE", REPOSITORY + "/" + snapshots.removeLast(), ""), _ -> {}, () -> {});
    } else if (expected.size() < MOST_RESTORES) {
      String name = choice == 3 ? "base" : cluster.any(snapshots);
      restore(name, begunAt.getOrDefault(name, anyState()));
    }
  }

  /** Adds to the load and the faults. */
  void startMore() {}

  /** Finishes and checks what {@link #startMore} began, and leaves no index of its own. */
  void checkMore() {}

  /** Leaves an empty folder, in which nothing may be written, and returns what undoes that. */
  final Runnable unmount() {
    File root = ((FolderBlobs) blobs()).root().toFile();
    var away = new File(root + "-away");
    assertThat(root.renameTo(away) && root.mkdir()).isTrue();
    unmounted = true;
    return () -> {
      assertThat(root).isEmptyDirectory();
      assertThat(root.delete() && away.renameTo(root)).isTrue();
      unmounted = false;
    };
  }

  private State anyState() {
    return cluster.any(states.subList(2, states.size()));
  }

  private void restore(String snapshot, State state) {
    boolean exact = snapshot.equals("base");
    boolean atRest = !loading;
    String index = (exact ? "moment-" : "copy-") + expected.size();
    expected.put(index, state);
    String body =
        "{'rename_pattern': '.+', 'rename_replacement': '%s', 'until': %s}"
            .formatted(index, exact ? state.millis : null);
    client.send(
        call("POST", REPOSITORY + "/" + snapshot + "/_restore", body),
        answer ->
            Violation.unless(
                answer.status() == 200
                    || (!atRest && !answer.toString().matches("(?s).*(damaged|gap).*"))
                    || answer.toString().contains("does not have the times"),
                () -> index + ": " + answer),
        () -> {});
  }

  private void check(String index) {
    State state = expected.getOrDefault(index, states.getLast());
    var found = new TreeMap<String, Integer>();
    ok("GET", "/" + index + "/_export?deleted=true", "")
        .path("listings")
        .forEach(
            each ->
                found.put(
                    each.path("_id").asText(),
                    (each.has("_source") ? 1 : -1) * each.path("_version").asInt()));
    if (index.startsWith("copy")) {
      state.versions.forEach(
          (id, version) ->
              assertThat(Math.abs(found.getOrDefault(id, 0)))
                  .as(index)
                  .isGreaterThanOrEqualTo(Math.abs(version)));
      tally.count(RESTORED);
    } else {
      assertThat(found).as(index).isEqualTo(state.versions);
      tally.add(MOMENTS, expected.containsKey(index) ? 1 : 0);
    }
  }

  final JsonNode ok(String method, String url, String body) {
    var last = new AtomicReference<Answer>();
    client.send(call(method, url, body), last::set, () -> {});
    cluster.await(() -> last.get() != null, RECOVERY_LIMIT, () -> url + " has no reply");
    Violation.unless(last.get().status() == 200, () -> url + " got " + last);
    return last.get().json();
  }

  static Call call(String method, String url, String body) {
    return new Call(method, url, body.replace('\'', '"'));
  }
}
