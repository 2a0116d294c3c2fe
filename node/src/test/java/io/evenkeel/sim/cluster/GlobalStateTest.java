package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Lists;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GlobalStateTest {
  private static final List<String> PATHS =
      List.of(
          "/_index_template/months",
          "/_component_template/pay",
          "/_template/old",
          "/_search/pipeline/blend");

  @Test
  void templatesAndPipelinesComeBackAsTheyWere() {
    play(
        run -> {
          defineAndSnapshot(run);
          List<String> before = Lists.map(PATHS, run::get);
          PATHS.forEach(path -> run.ok("DELETE", path, ""));
          run.ok("PUT", "/_template/old", "{'index_patterns': ['wrong-*']}");
          run.ok("POST", "/_snapshot/r/_cleanup", "");
          assertThat(restore(run, "").has("left_out")).isFalse();
          assertThat(Lists.map(PATHS, run::get)).isEqualTo(before);
        });
  }

  @Test
  void liveOnesCanBeLeftAlone() {
    play(
        run -> {
          defineAndSnapshot(run);
          PATHS.forEach(path -> run.ok("DELETE", path, ""));
          run.ok("PUT", "/_template/old", "{'index_patterns': ['newer-*']}");
          restore(run, ", 'include_templates': false");
          assertThat(run.get("/_search/pipeline")).contains("blend");
          assertThat(run.get("/_index_template")).doesNotContain("months");
          assertThat(restore(run, ", 'overwrite': false").path("left_out").toString())
              .contains("/_template/old");
          assertThat(run.get("/_index_template")).contains("months");
          assertThat(run.get("/_template/old")).contains("newer-*");
        });
  }

  @Test
  void aTemplateThatClashesWithALiveOneIsNamed() {
    play(
        run -> {
          defineAndSnapshot(run);
          run.ok("DELETE", "/_index_template/months", "");
          run.ok("PUT", "/_index_template/rival", "{'index_patterns': ['month-*']}");
          assertThat(restore(run, "").path("left_out").path("/_index_template/months").asText())
              .contains("rival");
        });
  }

  @Test
  void aMomentHasThePipelineThatItsIndexNames() {
    play(
        run -> {
          run.begin("1s");
          run.ok(
              "PUT",
              "/_search/pipeline/blend",
              "{'phase_results_processors': [{'normalization-processor': {}}]}");
          run.ok("PUT", "/jobs/_settings", "{'index.search.default_pipeline': 'blend'}");
          run.pass(3);
          run.ok("DELETE", "/jobs", "");
          run.ok("DELETE", "/_search/pipeline/blend", "");
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'include_global_state': true, 'until': 'latest'}");
          assertThat(run.get("/jobs/_settings")).contains("blend");
          assertThat(run.send("GET", "/_search/pipeline/blend", "").status())
              .as("restored pipelines")
              .isEqualTo(200);
        });
  }

  @Test
  void eachMomentOfAnIntervalHasItsOwnTemplates() {
    play(
        run -> {
          run.ok("PUT", "/_template/old", "{'index_patterns': ['old-*']}");
          run.begin("10s");
          run.pass(10);
          long before = run.add(2);
          run.ok("PUT", "/_template/brief", "{'index_patterns': ['brief-*']}");
          run.ok("DELETE", "/_template/old", "");
          long between = run.add(3);
          run.ok("DELETE", "/_template/brief", "");
          run.ok("PUT", "/_template/old", "{'index_patterns': ['old-*']}");
          long after = run.add(4);
          run.pass(12);
          run.ok("POST", "/_snapshot/r/_cleanup", "");
          for (long moment : List.of(between, before, after)) {
            restore(run, ", 'until': " + moment);
            assertThat(run.ok("GET", "/_template", "").has("brief"))
                .as("brief")
                .isEqualTo(moment == between);
            run.ok("DELETE", "/_template/*", "");
          }
          restore(run, ", 'until': " + between);
          assertThat(run.ok("GET", "/_template", "").fieldNames())
              .toIterable()
              .containsExactly("brief");
          run.ok("DELETE", "/_snapshot/r/s", "");
          assertThat(run.blobs().list("global/")).isEmpty();
        });
  }

  @Test
  void aDeletedIndexBringsItsPipelineThoughOthersOutlivedBoth() {
    play(
        run -> {
          run.ok("PUT", "/firms", "");
          run.begin("1s");
          run.ok(
              "PUT",
              "/_search/pipeline/blend",
              "{'phase_results_processors': [{'normalization-processor': {}}]}");
          run.ok("PUT", "/jobs/_settings", "{'index.search.default_pipeline': 'blend'}");
          run.ok("DELETE", "/jobs", "");
          run.ok("DELETE", "/_search/pipeline/blend", "");
          run.pass(3);
          run.ok(
              "POST",
              "/_snapshot/r/s/_restore?wait_for_completion",
              "{'include_global_state': true, 'until': 'latest', 'rename_pattern': '^', 'rename_replacement': 'x'}");
          assertThat(run.get("/_search/pipeline")).contains("blend");
        });
  }

  @Test
  void pinsThatDoNotFitAreLeftOut() {
    play(
        run -> {
          run.ok("PUT", "/jobs/_mapping", "{'properties': {'city': {'type': 'keyword'}}}");
          run.ok("PUT", "/_evenkeel/pinned", "{'words': ['city=old']}");
          defineAndSnapshot(run);
          run.ok("DELETE", "/_evenkeel/pinned", "{'words': ['city=old']}");
          run.ok("DELETE", "/_search/pipeline/blend", "");
          List<String> words = IntStream.range(0, 1000).mapToObj("'city=c%d'"::formatted).toList();
          run.ok("PUT", "/_evenkeel/pinned", "{'words': %s}".formatted(words));
          assertThat(restore(run, "").path("left_out").fieldNames())
              .toIterable()
              .containsExactly("pins");
          assertThat(run.get("/_search/pipeline")).contains("blend");
        });
  }

  private static void defineAndSnapshot(BackupScript run) {
    run.ok(
        "PUT",
        "/_component_template/pay",
        "{'template': {'settings': {'max_result_window': 500}, 'mappings': {'properties': {'pay': {'type': 'double'}}}}}");
    run.ok(
        "PUT", "/_index_template/months", "{'index_patterns': 'month-*', 'composed_of': ['pay']}");
    run.ok("PUT", "/_template/old", "{'index_patterns': ['old-*']}");
    run.ok(
        "PUT",
        "/_search/pipeline/blend",
        "{'phase_results_processors': [{'normalization-processor': {}}]}");
    run.ok("PUT", "/_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
    run.snapshot();
  }

  private static JsonNode restore(BackupScript run, String options) {
    run.ok("DELETE", "/jobs", "");
    return run.ok(
            "POST",
            "/_snapshot/r/s/_restore?wait_for_completion",
            "{'include_global_state': true" + options + "}")
        .path("snapshot");
  }
}
