package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.runtime.Address;
import io.evenkeel.snapshot.Branch;
import io.evenkeel.snapshot.HashRange;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.Stretch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Adds what befalls backups in particular: new settings, a lost mount, lost replies from the
 * coordinators, routers' clocks that jump, and another cluster's rounds. A second index is written
 * to, deleted and restored in place, over and over.
 */
final class UpsetSnapshotRun extends SnapshotRun {
  static final String IN_PLACE = "restores in place";

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final String RESTORE = REPOSITORY + "/firms/_restore?wait_for_completion";

  /** For each write to the second index, a moment before the next. */
  private final List<Long> moments = new ArrayList<>();

  private boolean cycling = true;

  UpsetSnapshotRun(long seed) {
    super(seed);
  }

  @Override
  void startMore() {
    ok("PUT", "/firms", "");
    ok("PUT", REPOSITORY + "/firms?wait_for_completion", "{'indices': 'firms'}");
    addFirm();
    List<Runnable> upsets =
        List.of(
            this::register,
            this::loseMount,
            this::loseReplies,
            this::jumpClock,
            this::shipAsAnotherCluster);
    cluster.repeat(2_000, () -> loaded(cluster.any(upsets)));
  }

  private void register() {
    String body =
        "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '%ds'}}"
            .formatted(1 + random.nextInt(3));
    client.send(call("PUT", REPOSITORY, body), _ -> {}, () -> {});
  }

  private void loseMount() {
    if (!unmounted) {
      tally.count("mounts lost");
      world.after(cluster.upTo(Duration.ofSeconds(3)), unmount());
    }
  }

  private void loseReplies() {
    Address router = cluster.any(cluster.routers).address;
    Duration time = cluster.upTo(Duration.ofSeconds(12));
    for (Address coordinator : cluster.config.coordinators()) {
      world.cut(coordinator, router);
      world.after(time, () -> world.mend(coordinator, router));
    }
  }

  private void jumpClock() {
    Address router = cluster.any(cluster.routers).address;
    cluster.whole.clockErrors.put(router, Duration.ofMinutes(pick(-90, -2, 2, 90)));
    world.after(
        cluster.upTo(Duration.ofSeconds(5)), () -> cluster.whole.clockErrors.remove(router));
  }

  private void shipAsAnotherCluster() {
    if (!unmounted) {
      long millis = cluster.whole.time.millis() + pick(0, 0, 5_000, 3_600_000);
      var mark = new Mark(1, 0);
      var nothing = new Stretch(HashRange.ALL, mark, mark, millis, 0, "", List.of());
      var part = new Log.Part(new IndexId("jobs", 1, 1), "{}", List.of(nothing));
      new Log(blobs()).append(Branch.UNLABELLED, millis, new Log.Round(List.of(part)));
    }
  }

  private void addFirm() {
    repeat(
        call("PUT", "/firms/_doc/" + moments.size(), "{}"),
        answer -> answer.status() < 300,
        _ -> {
          moments.add(cluster.whole.time.millis());
          cycling = loading;
          if (cycling) {
            world.after(PAUSE, this::deleteFirms);
          }
        });
  }

  private void deleteFirms() {
    repeat(
        call("DELETE", "/firms", ""),
        answer -> answer.status() == 200 || answer.status() == 404,
        _ -> restoreFirms());
  }

  /** After a failure, or without a reply, it begins again with the deletion. */
  private void restoreFirms() {
    Runnable again = () -> world.after(PAUSE, this::deleteFirms);
    client.send(
        call("POST", RESTORE, "{'until': 'latest'}"),
        answer -> {
          if (answer.status() == 200) {
            tally.count(IN_PLACE);
            addFirm();
          } else {
            Violation.unless(!answer.toString().contains("gap"), answer::toString);
            again.run();
          }
        },
        again);
  }

  private void repeat(Call call, Predicate<Answer> isDone, Consumer<Answer> then) {
    Runnable again = () -> world.after(PAUSE, () -> repeat(call, isDone, then));
    client.send(
        call,
        answer -> {
          if (isDone.test(answer)) {
            then.accept(answer);
          } else {
            again.run();
          }
        },
        again);
  }

  @Override
  void checkMore() {
    cluster.await(() -> !cycling, RECOVERY_LIMIT, () -> "no restore in place succeeds");
    world.runFor(Duration.ofSeconds(15)); // The last upset ends.
    int some = random.nextInt(moments.size());
    checkFirms(moments.get(some), some + 1);
    checkFirms("latest", moments.size());
    ok("DELETE", "/firms", "");
  }

  private void checkFirms(Object until, int listings) {
    ok(
        "POST",
        RESTORE,
        "{'rename_pattern': '.+', 'rename_replacement': 'then', 'until': '%s'}".formatted(until));
    assertThat(ok("GET", "/then/_count", "").path("count").asInt())
        .as("firms at %s", until)
        .isEqualTo(listings);
    ok("DELETE", "/then", "");
  }
}
