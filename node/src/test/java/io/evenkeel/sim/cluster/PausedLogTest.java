package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Definitions that change after a snapshot, while no log runs. */
class PausedLogTest {
  private static final String UNLOGGED = "{'type': 'fs', 'settings': {'location': 'r'}}";
  private static final String RESTORE = REPOSITORY + "/s/_restore?wait_for_completion";

  enum Pause {
    NOT_YET_ON,
    TURNED_OFF,
    UNREGISTERED
  }

  @ParameterizedTest
  @EnumSource
  void eachMomentHasItsOwnDefinitions(Pause pause) {
    play(
        run -> {
          run.ok("PUT", "/jobs/_alias/early", "");
          run.ok("PUT", "/_index_template/gone", "{'index_patterns': ['feed-*']}");
          run.ok("PUT", REPOSITORY, UNLOGGED);
          run.snapshot();
          if (pause != Pause.NOT_YET_ON) {
            run.register("1s");
            run.pass(3);
            run.ok("PUT", REPOSITORY, UNLOGGED);
          }
          if (pause == Pause.UNREGISTERED) {
            run.ok("DELETE", REPOSITORY, "");
          }
          run.pass(2);
          long moment = run.cluster.whole.time.millis();
          run.pass(2);
          run.ok("PUT", "/jobs/_alias/late", "");
          run.ok("DELETE", "/_index_template/gone", "");
          run.register("1s");
          run.pass(4);

          run.ok("DELETE", "/jobs", "");
          run.ok("POST", RESTORE, "{'until': %d}".formatted(moment));
          assertThat(run.get("/jobs/_alias")).contains("early").doesNotContain("late");
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", RESTORE, "{'until': 'latest', 'include_global_state': true}");
          assertThat(run.get("/jobs/_alias")).contains("early", "late");
          assertThat(run.get("/_index_template")).doesNotContain("gone");
        });
  }
}
