package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Answer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BackupsBesideClientsTest {
  @Test
  void aWriteDuringARestoreDoesNotTakeTheNameOfItsAlias() {
    play(
        run -> {
          run.ok("PUT", "/jobs/_alias/board", "");
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          Supplier<Answer> restore =
              run.sendUntil(
                  SnapshotRun.call("POST", "/_snapshot/r/s/_restore?wait_for_completion", ""),
                  () -> !run.cluster.map().indexes().isEmpty());
          assertThat(run.send("PUT", "/board/_doc/2", "{}").status()).isEqualTo(503);
          assertThat(run.send("DELETE", "/board/_doc/1", "").status()).isEqualTo(503);
          assertThat(restore.get().status()).isEqualTo(200);
          assertThat(run.get("/jobs/_alias")).contains("board");
        });
  }

  @Test
  void anIndexThatIsDeletedDuringASnapshotLeavesTheOthersInIt() {
    play(
        run -> {
          run.ok("PUT", "/old", "");
          run.register("1s");
          run.pass(3);
          var deletion = SnapshotRun.call("DELETE", "/old", "");
          Supplier<Answer> snapshot =
              run.sendUntil(
                  SnapshotRun.call("PUT", "/_snapshot/r/s?wait_for_completion", ""),
                  () -> run.jobs() == 2);
          run.client.send(deletion, _ -> {}, () -> {});
          Answer answer = snapshot.get();
          assertThat(answer.json().at("/snapshot/state").asText())
              .as("%s", answer)
              .isEqualTo("PARTIAL");
          assertThat(answer.json().at("/snapshot/indices"))
              .map(JsonNode::asText)
              .containsExactly("jobs");
          assertThat(answer.json().at("/snapshot/failures/0/index").asText()).isEqualTo("old");
          assertThat(run.restoredUntil(run.add(2))).isEqualTo(2);
        });
  }
}
