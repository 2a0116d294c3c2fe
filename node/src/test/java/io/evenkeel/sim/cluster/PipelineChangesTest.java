package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Wrapper;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineChangesTest {
  private static final String PIPELINE =
      "PUT /_search/pipeline/p {'phase_results_processors': [{'normalization-processor': {'combination': {'technique': 'arithmetic_mean', 'parameters': {'weights': %s}}}}]}";
  private static final String SEARCH =
      "POST /a/_search?search_pipeline=p {'query': {'hybrid': {'queries': [{'match': {'title': 'cook'}}, {'match': {'title': 'vet'}}]}}}";

  @Test
  void aRouterThatHasNotHeardOfAnAcknowledgedChangeRanksByIt() {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            run -> {
              run.ok(Caller.LOCAL, "PUT /a/_doc/cook {'title': 'cook'}");
              run.ok(Caller.LOCAL, "PUT /a/_doc/vet {'title': 'vet'}");
              run.ok(Caller.LOCAL, PIPELINE.formatted("[0.9, 0.1]"));
              run.pass(5);
              assertThat(ranking(run)).containsExactly("cook", "vet");

              Address late = run.cluster.routers.get(1).address;
              run.world.filter((_, to, _) -> to.equals(late));
              run.ok(Caller.LOCAL, PIPELINE.formatted("[0.1, 0.9]"));
              run.world.filter((_, to, message) -> to.equals(late) && isOfTheMap(message));
              run.world.after(Duration.ofMillis(300), () -> run.world.filter((_, _, _) -> false));

              assertThat(ranking(run)).containsExactly("vet", "cook");
            })
        .run();
  }

  private static boolean isOfTheMap(Object message) {
    Object content = message instanceof Wrapper wrapper ? wrapper.content() : message;
    return content.getClass().getPackageName().matches("io\\.evenkeel\\.(map|coordinator)");
  }

  private static List<String> ranking(BackupScript run) {
    return run.send(1, Caller.LOCAL, SEARCH).get().json().findValuesAsText("_id");
  }
}
