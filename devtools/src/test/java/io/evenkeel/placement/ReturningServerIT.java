package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.ServerCounts;
import io.evenkeel.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReturningServerIT {
  private static final List<String> SERVERS =
      List.of("server-0", "server-1", "server-2", "server-3");
  private static final String MAPPING =
      "{\"mappings\": {\"properties\": {\"tag\": {\"type\": \"keyword\"}}}}";
  private static final String NURSES = "{\"query\": {\"term\": {\"tag\": \"nurse\"}}}";
  private static final int LISTINGS = 1_200;

  /** The other three have all of the word, so one has at least 1.33x the mean of four. */
  @Test
  void aWordThatCameWhileItWasAwayIsLevelBeforeItTakesItsSharesOver() {
    try (TestCluster cluster = TestCluster.start(SERVERS.size(), 1)) {
      cluster.send("PUT", "/jobs", MAPPING).orThrow();
      cluster.local().node("server-3").kill();
      assertThat(Wait.until(Duration.ofMinutes(1), () -> isDown(cluster, "server-3"))).isTrue();
      TaggedListings.write(
          cluster, IntStream.range(0, LISTINGS).mapToObj(Integer::toString).toList(), "nurse");

      var started = CompletableFuture.runAsync(() -> cluster.local().start("server-3"));
      long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      while (!hasTakenOver(status(cluster))) {
        assertThat(System.nanoTime() - deadline).as("time left to join").isNegative();
      }
      JsonNode nurses = cluster.send("GET", "/_evenkeel/balance?word=nurse", "").orThrow().json();

      assertThat(nurses.path("counts").valueStream().map(JsonNode::asInt))
          .hasSize(SERVERS.size())
          .allMatch(count -> count <= 1.3 * LISTINGS / SERVERS.size());
      started.join();
      cluster.local().awaitHealth("green", Duration.ofMinutes(2));
      assertThat(new ServerCounts(cluster, SERVERS, NURSES).sumAtRest()).isEqualTo(LISTINGS);
    }
  }

  private static JsonNode status(TestCluster cluster) {
    return cluster.send("GET", "/_evenkeel/status", "").orThrow().json();
  }

  private static boolean hasTakenOver(JsonNode status) {
    return status.requiredAt("/groups/whole").equals(status.requiredAt("/groups/total"))
        && status
            .path("servers")
            .valueStream()
            .noneMatch(server -> server.required("returning").asBoolean());
  }

  private static boolean isDown(TestCluster cluster, String name) {
    return status(cluster)
        .path("servers")
        .valueStream()
        .filter(server -> server.path("name").asText().equals(name))
        .anyMatch(server -> server.path("state").asText().equals("down"));
  }
}
