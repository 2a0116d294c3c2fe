package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.sim.HashOrder;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.blob.Repository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeletedIndexLogTest {
  /** The newest round of the log when the index is deleted. */
  enum LastRound {
    NONE,
    OWN,
    OF_ANOTHER_CLUSTER
  }

  @ParameterizedTest
  @EnumSource
  void lastWritesAreShippedByARouterThatNeverSawTheIndex(LastRound last) {
    new Deletion(last).run();
  }

  private static final class Deletion extends SeededRun {
    private final ApiClient client = new ApiClient(cluster);
    private final LastRound last;

    Deletion(LastRound last) {
      super(1, _ -> {}, WholeNodes::new);
      HashOrder.follow(world);
      this.last = last;
    }

    @Override
    void play() {
      cluster.awaitRest(RECOVERY_LIMIT);
      ok("PUT", "/jobs/_doc/1", "{}");
      ok(
          "PUT",
          "/_snapshot/r",
          "{'type': 'fs', 'settings': {'location': 'r', 'log_interval': '10s'}}");
      ok("PUT", "/_snapshot/r/s?wait_for_completion", "");
      var log =
          new Log(cluster.whole.storage().open(new Repository("r", "fs", Map.of("location", "r"))));
      int rounds = last == LastRound.NONE ? 0 : 1;
      cluster.await(() -> log.rounds().size() == rounds, RECOVERY_LIMIT, () -> "no round");
      ok("PUT", "/jobs/_doc/2", "{}");
      long moment = cluster.whole.time.millis();
      ok("DELETE", "/jobs", "");
      cluster.routers.forEach(RouterProcess::kill);
      assertThat(log.rounds()).hasSize(rounds);
      if (last == LastRound.OF_ANOTHER_CLUSTER) {
        log.append(moment, new Log.Round(List.of()));
      }
      cluster.routers.forEach(RouterProcess::startIfDown);
      world.runFor(Duration.ofSeconds(2));

      ok("POST", "/_snapshot/r/s/_restore?wait_for_completion", "{'until': %d}".formatted(moment));
      assertThat(ok("GET", "/jobs/_count", "").path("count").asInt()).isEqualTo(2);
    }

    @Override
    void recreateIndex() {}

    private JsonNode ok(String method, String url, String body) {
      var answers = new ArrayList<Answer>();
      client.send(new Call(method, url, body.replace('\'', '"')), answers::add, () -> {});
      cluster.await(() -> !answers.isEmpty(), RECOVERY_LIMIT, () -> url + " has no reply");
      assertThat(answers.getFirst().status()).as("%s", answers).isLessThan(300);
      return answers.getFirst().json();
    }
  }
}
