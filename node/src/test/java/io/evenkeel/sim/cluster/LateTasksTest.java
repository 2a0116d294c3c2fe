package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A task writes listing 0, and pauses before it writes the others. Requests that come meanwhile are
 * later than its own, however long it runs.
 */
class LateTasksTest {
  private static final String COPY =
      "POST /_reindex?%s {'source': {'index': 'from'}, 'dest': {'index': 'to'%s}}";
  private static final String DELETE_KIND =
      "POST /to/_delete_by_query {'query': {'term': {'kind': '%s'}}}";
  private static final int PAUSE_SECONDS = 10;

  private BackupScript run;
  private int slowness;

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aReindexPassesOverWhatLaterRequestsReplaced(int router, boolean leadersChange) {
    play(
        () -> {
          ok(router, "PUT /to/_doc/4 {'kind': 'earlier'}");
          String task = start(COPY.formatted(slowly(), ""));
          ok(router, "PUT /to/_doc/1 {'kind': 'k1'}");
          assertThat(send(router, "DELETE /to/_doc/2").status()).isEqualTo(404);
          ok(router, "PUT /to/_doc/3 {'kind': 'later'}");
          if (leadersChange) {
            restartEachServer();
          }

          JsonNode report = end(task);

          assertThat(kinds("to")).isEqualTo("k0 k1 - later k4");
          // Stamps do not prove that the delete of 2 and the write of 3 came later, and were plain.
          int conflicts = report.get("version_conflicts").asInt();
          assertThat(conflicts).isEqualTo(leadersChange ? 2 : 0);
          assertThat(report.get("noops").asInt()).isEqualTo(3 - conflicts);
        },
        leadersChange ? 10 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLaterUpdateIsKeptAndReported(int router) {
    play(
        () -> {
          String task = start(COPY.formatted(slowly(), ""));
          ok(router, "POST /to/_update/2 {'doc': {'kind': 'later'}, 'doc_as_upsert': true}");

          assertThat(end(task).get("version_conflicts").asInt()).isEqualTo(1);
          assertThat(kinds("to")).isEqualTo("k0 k1 later k3 k4");

          ok(router, COPY.formatted("refresh", ""));
          assertThat(kinds("to")).as("when it is asked for again").isEqualTo("k0 k1 k2 k3 k4");
        });
  }

  @Test
  void aReindexPassesOverWhatItsOwnConnectionReplacesLater() {
    play(
        () -> {
          run.cluster.routers.getFirst().http.keepAlive();
          String task = start(COPY.formatted(slowly(), ""));
          ok(0, "PUT /to/_doc/3 {'kind': 'later'}");

          assertThat(end(task).get("noops").asInt()).isEqualTo(1);
          assertThat(kinds("to")).isEqualTo("k0 k1 k2 later k4");
        });
  }

  @Test
  void oneThatOnlyCreatesBringsBackNoLaterDelete() {
    play(
        () -> {
          ok(1, "PUT /to/_doc/2 {'kind': 'earlier'}");
          String task = start(COPY.formatted(slowly(), ", 'op_type': 'create'"));
          ok(1, "DELETE /to/_doc/2");

          assertThat(end(task).get("noops").asInt()).isEqualTo(1);
          assertThat(kinds("to")).isEqualTo("k0 k1 - k3 k4");
        });
  }

  /** The longer pause outlasts any request that is no task. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 50"})
  void itAddsNothingThatALaterDeleteByQueryMatches(int router, int slowness) {
    play(
        () -> {
          ok(router, DELETE_KIND.formatted("k3"));
          ok(router, "PUT /to/_doc/1 {'kind': 'earlier'}");
          String task = start(COPY.formatted(slowly(), ""));
          ok(router, DELETE_KIND.formatted("k4"));

          assertThat(end(task).get("version_conflicts").asInt()).isEqualTo(1);
          assertThat(kinds("to")).isEqualTo("k0 k1 k2 k3 -");
        },
        slowness);
  }

  @Test
  void norDoesAScriptMakeAListingMatchOne() {
    play(
        () -> {
          ok(0, COPY.formatted("refresh", ""));
          String task =
              start(
                  "POST /to/_update_by_query?%s {'script': {'source': 'ctx._source.kind += params.s', 'params': {'s': 'x'}}}"
                      .formatted(slowly()));
          ok(1, DELETE_KIND.formatted("k2x"));

          assertThat(end(task).get("version_conflicts").asInt()).isEqualTo(1);
          assertThat(kinds("to")).isEqualTo("k0x k1x k2 k3x k4x");
        });
  }

  @Test
  void itsOwnCopiesAreNotInItsWay() {
    play(
        () -> {
          ok(1, "PUT /from2/_doc/0 {'kind': 'second'}");
          ok(1, "PUT /to/_doc/0 {'kind': 'earlier'}");
          String both = COPY.replace("'from'", "'from*'").formatted(slowly(), "");

          assertThat(end(start(both)).get("version_conflicts").asInt()).isZero();
          assertThat(kinds("to")).isEqualTo("second k1 k2 k3 k4");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norAreThoseThatAnEarlierOneMakesMeanwhile(int router) {
    play(
        () -> {
          for (int id = 0; id < 5; id++) {
            ok(0, "PUT /from2/_doc/%d {'kind': 's%d'}".formatted(id, id));
          }
          String earlier = start(COPY.formatted(slowly(), ""));
          slowness = 2;
          String second = COPY.replace("'from'", "'from2'").formatted(slowly(), "");
          String later = send(router, second).json().get("task").asText();

          assertThat(end(earlier).get("version_conflicts").asInt()).isZero();
          assertThat(end(later).get("version_conflicts").asInt()).isZero();
          assertThat(kinds("to")).isEqualTo("s0 s1 s2 s3 s4");
        });
  }

  private String slowly() {
    return "wait_for_completion=false&conflicts=proceed&scroll_size=1&requests_per_second="
        + 1.0 / (PAUSE_SECONDS * slowness);
  }

  private void restartEachServer() {
    for (ServerProcess server : run.cluster.servers) {
      server.kill();
      run.pass(10);
      server.startIfDown();
      run.pass(20);
    }
  }

  private void play(Runnable events) {
    play(events, 1);
  }

  private void play(Runnable events, int slownessOfTasks) {
    slowness = slownessOfTasks;
    Consumer<BackupScript> script =
        started -> {
          run = started;
          run.ok("PUT", "/to", "{'mappings': {'properties': {'kind': {'type': 'keyword'}}}}");
          for (int id = 0; id < 5; id++) {
            ok(0, "PUT /from/_doc/%d {'kind': 'k%d'}".formatted(id, id));
          }
          run.pass(5);
          events.run();
        };
    new BackupScript(_ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2), script).run();
  }

  private String start(String request) {
    String task = ok(0, request).get("task").asText();
    run.pass(3);
    return task;
  }

  private JsonNode end(String task) {
    run.pass(6 * PAUSE_SECONDS * slowness);
    JsonNode shown = ok(1, "GET /_tasks/" + task);
    assertThat(shown.at("/response/failures").toString()).as("%s", shown).isEqualTo("[]");
    return shown.get("response");
  }

  private String kinds(String index) {
    JsonNode got = ok(1, "POST /" + index + "/_mget {'ids': ['0', '1', '2', '3', '4']}");
    return String.join(
        " ",
        got.get("docs").valueStream().map(each -> each.at("/_source/kind").asText("-")).toList());
  }

  private JsonNode ok(int router, String request) {
    Answer answer = send(router, request);
    assertThat(answer.status()).as("%s: %s", request, answer).isIn(200, 201);
    return answer.json();
  }

  private Answer send(int router, String request) {
    return run.send(router, Caller.LOCAL, request).get();
  }
}
