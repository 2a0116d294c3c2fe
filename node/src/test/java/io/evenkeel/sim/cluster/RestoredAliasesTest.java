package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static io.evenkeel.sim.cluster.SnapshotRun.REPOSITORY;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredAliasesTest {
  private static final String RESTORE = REPOSITORY + "/s/_restore?wait_for_completion";

  @Test
  void manyIndexesThatShareManyAliasesAreRestored() {
    play(
        run -> {
          String aliases =
              IntStream.range(0, 100).mapToObj("'board-%d': {}"::formatted).collect(joining(","));
          for (int month = 0; month < 24; month++) {
            run.ok("PUT", "/" + "m".repeat(200) + month, "{'aliases': {%s}}".formatted(aliases));
          }
          run.begin("1m");
          run.ok("DELETE", "/m*/_alias/board-*", "");
          run.ok("POST", RESTORE, "{'rename_pattern': '^', 'rename_replacement': 'x'}");
          assertThat(run.ok("GET", "/xm*/_alias", "").findValues("aliases"))
              .hasSize(24)
              .allMatch(own -> own.size() == 100);
        });
  }

  @Test
  void anIndexJoinsOnlyThoseThatSharedItsAliasInTheSnapshot() {
    play(
        run -> {
          run.ok("PUT", "/jobs/_alias/both", "");
          run.ok("PUT", "/firms", "{'aliases': {'both': {}}}");
          run.begin("1m");
          String body = "{'indices': '%s', 'rename_pattern': '^', 'rename_replacement': '%s'%s}";
          run.ok("POST", RESTORE, body.formatted("jobs", "twin-", ""));
          run.ok("DELETE", "/jobs", "");
          run.ok("POST", RESTORE, body.formatted("jobs", "new-", ""));
          assertThat(run.ok("GET", "/_alias/both", "").fieldNames())
              .toIterable()
              .containsExactlyInAnyOrder("firms", "new-jobs");

          String renamed = ", 'rename_alias_pattern': 'both', 'rename_alias_replacement': 'pair'";
          run.ok("POST", RESTORE, body.formatted("jobs", "x", renamed));
          run.ok("POST", RESTORE, body.formatted("firms", "x", renamed));
          assertThat(run.ok("GET", "/_alias/pair", "").fieldNames())
              .toIterable()
              .containsExactlyInAnyOrder("xfirms", "xjobs");
        });
  }

  @Test
  void anAliasStaysAwayIfARestoredIndexTakesItsName() {
    play(
        run -> {
          run.ok("PUT", "/firms-1", "{'aliases': {'firms': {}, 'all': {}}}");
          run.ok("PUT", "/firms-2", "{'aliases': {'firms': {}, 'all': {}}}");
          run.begin("1m");
          run.ok("DELETE", "/firms-1,firms-2", "");
          String body = "{'indices': 'firms-*', 'rename_pattern': '-1', 'rename_replacement': ''}";
          run.ok("POST", RESTORE, body);
          assertThat(run.ok("GET", "/firms,firms-2/_alias", "").findValues("aliases"))
              .hasSize(2)
              .allMatch(own -> own.has("all") && !own.has("firms"));
        });
  }

  @Test
  void anIndexThatTookNoWritesThroughItsAliasStillTakesNone() {
    play(
        run -> {
          run.ok("PUT", "/active", "{'aliases': {'firms': {'is_write_index': true}}}");
          run.ok("PUT", "/archive", "{'aliases': {'firms': {'is_write_index': false}}}");
          var before = run.ok("GET", "/_alias/firms", "");
          run.begin("1m");
          run.ok("DELETE", "/archive", "");
          run.ok("POST", RESTORE, "{'indices': 'archive'}");
          assertThat(run.ok("GET", "/_alias/firms", "")).isEqualTo(before);
        });
  }
}
