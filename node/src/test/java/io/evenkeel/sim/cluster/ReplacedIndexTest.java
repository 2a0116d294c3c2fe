package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a snapshot gives once a new index, which was not restored, has taken one of its names. */
class ReplacedIndexTest {
  private static final String REFUSAL = "another index had its name";

  @ParameterizedTest
  @ValueSource(strings = {"1s", "1m"})
  void onlyTheMomentsOfADeletedSuccessorAreRefused(String interval) {
    play(
        run -> {
          run.begin(interval);
          long before = run.add(2);
          long during = replaceAndDelete(run);
          assertThat(run.restore(during).toString()).contains(REFUSAL);
          run.pass(1);
          long after = run.cluster.whole.time.millis();
          for (Object until : new Object[] {after, before, "latest"}) {
            assertThat(run.restoredUntil(until)).isEqualTo(2);
            run.ok("DELETE", "/copy", "");
          }
        });
  }

  @Test
  void theRepositoryRemembersASuccessorThatTheServersHaveForgotten() {
    play(
        run -> {
          run.register("1s");
          run.ok("PUT", REPOSITORY + "/s?wait_for_completion", "{'include_global_state': false}");
          run.ok("DELETE", "/jobs", "");
          run.pass(3);
          run.add(2);
          long during = replaceAndDelete(run);
          run.pass(3);
          for (int i = 0; i < 10; i++) {
            String large = "{'mappings': {'_meta': {'note': '%s'}}}".formatted("x".repeat(500_000));
            run.ok("PUT", "/other", large);
            run.ok("DELETE", "/other", "");
          }
          assertThat(run.restore(during).toString()).contains(REFUSAL);
        });
  }

  @Test
  void latestDoesNotPassOverAnIndexThatHasTheName() {
    play(
        run -> {
          run.ok("PUT", "/firms", "");
          run.begin("1s");
          run.ok("DELETE", "/jobs", "");
          run.add(2);
          run.pass(3);
          String restore = REPOSITORY + "/s/_restore?wait_for_completion";
          String body =
              "{'indices': '%s', 'rename_pattern': '^', 'rename_replacement': 'x', 'until': 'latest'}";
          assertThat(run.send("POST", restore, body.formatted("*")).toString()).contains(REFUSAL);
          assertThat(run.send("POST", restore, body.formatted("jobs")).toString())
              .contains(REFUSAL);
          run.ok("POST", restore, body.formatted("firms"));
        });
  }

  @Test
  void theMomentThatTheRefusalAdvisesHasEveryWriteOfTheOldIndex() {
    play(
        run -> {
          run.begin("1s");
          run.add(2);
          run.ok("DELETE", "/jobs", "");
          run.add(3);
          String from = run.restore("latest").toString().replaceAll(".* name from (\\S+Z).*", "$1");
          assertThat(run.restoredUntil(Instant.parse(from).minusMillis(1))).isEqualTo(2);
        });
  }

  /** Returns a moment at which the new index had the name. */
  private static long replaceAndDelete(BackupScript run) {
    run.ok("DELETE", "/jobs", "");
    long moment = run.add(3);
    run.ok("DELETE", "/jobs", "");
    return moment;
  }
}
