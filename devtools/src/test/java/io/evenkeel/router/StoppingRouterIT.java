package io.evenkeel.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoppingRouterIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void aWriteInHandIsFinishedWhenAllNodesAreStopped() {
    try (var cluster = TestCluster.start(3, 1)) {
      for (int id = 0; id < 5; id++) {
        cluster.send("PUT", "/jobs/_doc/" + id + "?refresh", "{}").orThrow();
      }
      assertThat(status(cluster, "ready")).isEqualTo(200);
      String slowly = "/jobs/_update_by_query?scroll_size=1&requests_per_second=1";
      var update =
          CompletableFuture.supplyAsync(
              () -> cluster.send("POST", slowly, ""), Thread::startVirtualThread);
      assertThat(
              Wait.until(
                  PATIENCE,
                  () ->
                      cluster
                          .send("GET", "/jobs/_search?version=true", "")
                          .text()
                          .contains("\"_version\":2")))
          .isTrue();

      var stopped =
          CompletableFuture.runAsync(
              () -> NodeFolder.stop(cluster.local().nodes()), Thread::startVirtualThread);

      assertThat(Wait.until(PATIENCE, () -> status(cluster, "ready") == 503)).isTrue();
      assertThat(status(cluster, "live")).isEqualTo(200);
      assertThat(update.join().orThrow().json().path("updated").asInt()).isEqualTo(5);
      stopped.join();
    }
  }

  private static int status(TestCluster cluster, String probe) {
    return cluster.send("GET", "/_evenkeel/" + probe, "").status();
  }
}
