package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever a cluster has taken can be restored and redefined, however near a limit it is. */
class RestoresAtLimitsTest {
  private static final String RESTORE = REPOSITORY + "/s/_restore?wait_for_completion";
  private static final String TOO_LONG = "at most 1048576 characters";

  @Test
  void aDefinitionNearItsLimitIsRestoredWithItsAliases() {
    play(
        run -> {
          run.ok("PUT", "/jobs/_mapping", meta(1_040_000));
          run.ok(
              "POST",
              "/_aliases",
              IntStream.range(0, 400)
                  .mapToObj("{'add': {'index': 'jobs', 'alias': 'board-%d'}}"::formatted)
                  .collect(joining(",", "{'actions': [", "]}")));
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");

          run.ok("POST", RESTORE, "");

          assertThat(run.ok("GET", "/board-399/_count", "").path("count").asInt()).isEqualTo(1);
          assertThat(run.send("PUT", "/jobs/_mapping", meta(1_045_000)).toString())
              .contains(TOO_LONG);
        });
  }

  @Test
  void eachEditionMayReachTheLimit() {
    play(
        run -> {
          run.ok("PUT", "/jobs/_mapping", meta(1_048_000));
          assertThat(run.ok("POST", "/jobs/_redefine", "{}").toString()).contains("switched");
          String longer = "{'mappings': %s}".formatted(meta(1_049_000));
          assertThat(run.send("POST", "/jobs/_redefine", longer).toString()).contains(TOO_LONG);
        });
  }

  private static String meta(int chars) {
    return "{'_meta': {'note': '%s'}}".formatted("x".repeat(chars));
  }
}
