package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdminRequestsTest {
  @Test
  void aSpaceAroundANameDeletesNothing() {
    play(
        run -> {
          assertThat(run.send("DELETE", "/jobs%20", "").status()).isEqualTo(400);
          assertThat(run.send("DELETE", "/j*,%20-jobs*", "").status()).isEqualTo(400);
          assertThat(run.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(200);
        });
  }

  @Test
  void aComponentCannotChangeSoThatATemplateOfItBreaks() {
    play(
        run -> {
          String component = "{'template': {'settings': {'analysis.analyzer.%s.tokenizer': '%s'}}}";
          run.ok("PUT", "/_component_template/a", component.formatted("own", "standard"));
          run.ok(
              "PUT",
              "/_index_template/t",
              """
          {'index_patterns': ['new'], 'composed_of': ['a'],
           'template': {'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'own'}}}}}""");

          var refused =
              run.send("PUT", "/_component_template/a", component.formatted("other", "standard"));

          assertThat(refused.status()).isEqualTo(400);
          assertThat(refused.json().at("/error/reason").asText()).contains("[t]", "[own]");
          run.ok("PUT", "/_component_template/a", component.formatted("own", "whitespace"));
          assertThat(run.send("PUT", "/new/_doc/1", "{}").status()).isEqualTo(201);
        });
  }

  @Test
  void tasksAreListedAsTheHighLevelClientAsks() {
    play(
        run ->
            assertThat(
                    run.send(
                            "GET",
                            "/_tasks?wait_for_completion=false&detailed=false&group_by=none",
                            "")
                        .status())
                .isEqualTo(200));
  }
}
