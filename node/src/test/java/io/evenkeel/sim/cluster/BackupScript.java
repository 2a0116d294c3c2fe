package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.snapshot.Log;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One story of backups, told step by step on a cluster whose index has one listing. */
final class BackupScript extends SnapshotRun {
  private final Consumer<BackupScript> events;
  private boolean wentBack;

  BackupScript(Consumer<BackupScript> events) {
    this(shape -> shape, events);
  }

  BackupScript(UnaryOperator<SimCluster.Shape> alter, Consumer<BackupScript> events) {
    super(1, alter);
    this.events = events;
  }

  @Override
  void play() {
    cluster.awaitRest(RECOVERY_LIMIT);
    add(1);
    events.accept(this);
  }

  void begin(String interval) {
    register(interval);
    snapshot();
    pass(3);
  }

  void register(String interval) {
    ok(
        "PUT",
        REPOSITORY,
        "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '%s'}}".formatted(interval));
  }

  void snapshot() {
    ok("PUT", REPOSITORY + "/s?wait_for_completion", "");
  }

  /** Says that the disks have been put back, so that {@link #add} may accept a rollback. */
  void wentBack() {
    wentBack = true;
  }

  /** Returns a moment between this write and the next. */
  long add(int id) {
    Answer answer = send("PUT", "/jobs/_doc/" + id, "{}");
    if (wentBack && answer.toString().contains("lack writes that it shipped")) {
      ok("POST", "/_evenkeel/accept_rollback", "");
      pass(1);
      answer = send("PUT", "/jobs/_doc/" + id, "{}");
    }
    assertThat(answer.status()).isEqualTo(201);
    long moment = cluster.whole.time.millis();
    world.runFor(Duration.ofMillis(2));
    return moment;
  }

  long writeAfterRestoreInPlace() {
    begin("1s");
    ok("DELETE", "/jobs", "");
    ok("POST", REPOSITORY + "/s/_restore?wait_for_completion", "");
    long moment = add(2);
    pass(3);
    return moment;
  }

  void pass(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  void restartRouters(Consumer<Log> meanwhile) {
    cluster.routers.forEach(RouterProcess::kill);
    meanwhile.accept(new Log(blobs()));
    cluster.routers.forEach(RouterProcess::startIfDown);
    pass(15);
  }

  int restoredUntil(Object until) {
    Answer answer = restore(until);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return ok("GET", "/copy/_count", "").path("count").asInt();
  }

  Answer restore(Object until) {
    return restore(until, "");
  }

  /** The same for a history that was given up, which is refused until the request asks for it. */
  Answer restoreGivenUp(Object until) {
    assertThat(restore(until).toString()).contains("status=409", "two histories");
    Answer answer = restore(until, ", 'include_given_up': true");
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return answer;
  }

  private Answer restore(Object until, String options) {
    return send(
        "POST",
        REPOSITORY + "/s/_restore?wait_for_completion",
        "{'rename_pattern': '.+', 'rename_replacement': 'copy', 'until': '%s'%s}"
            .formatted(until, options));
  }

  JsonNode ok(Caller caller, String request) {
    Answer answer = send(0, caller, request).get();
    assertThat(answer.status()).as("%s: %s", request, answer).isIn(200, 201);
    return answer.json();
  }

  /** Takes a method, a URL and a body with single quotes, and gives what waits for the answer. */
  Supplier<Answer> send(int router, Caller caller, String request) {
    String[] parts = (request + " ").split(" ", 3);
    String body = parts[2].substring(0, Math.max(0, parts[2].length() - 1)).replace('\'', '"');
    var answers = new ArrayList<Answer>();
    cluster
        .routers
        .get(router)
        .http
        .send(new Call(parts[0], parts[1], body, caller), () -> false, answers::add);
    return () -> {
      assertThat(world.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(2))).isTrue();
      return answers.getFirst();
    };
  }

  Answer send(String method, String url, String body) {
    var answers = new ArrayList<Answer>();
    client.send(call(method, url, body), answers::add, () -> {});
    cluster.await(() -> !answers.isEmpty(), RECOVERY_LIMIT, () -> url + " has no reply");
    return answers.getFirst();
  }

  static void play(Consumer<BackupScript> events) {
    new BackupScript(events).run();
  }

  void unmounted(Runnable meanwhile) {
    Runnable mount = unmount();
    meanwhile.run();
    mount.run();
  }

  /** Sends a request, and returns what waits for its reply as soon as the condition holds. */
  Supplier<Answer> sendUntil(Call call, BooleanSupplier condition) {
    var answers = new ArrayList<Answer>();
    client.send(call, answers::add, () -> {});
    while (answers.isEmpty() && !condition.getAsBoolean()) {
      world.runFor(Duration.ofNanos(50_000));
    }
    assertThat(answers).isEmpty();
    return () -> {
      cluster.await(() -> !answers.isEmpty(), RECOVERY_LIMIT, () -> call + " has no reply");
      return answers.getFirst();
    };
  }

  String get(String url) {
    return ok("GET", url, "").toString();
  }
}
