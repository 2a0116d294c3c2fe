package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import io.evenkeel.local.Wait;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.testing.TestCluster;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only one server's listings have a value, and a redefinition makes it a word. */
class RedefinedWordIT {
  private static final int SERVERS = 4;
  private static final double PROMISE = 1.3;

  private final TestCluster cluster = TestCluster.shared();

  @BeforeEach
  void redefine() {
    cluster.send("PUT", "/jobs", "{\"mappings\": {\"dynamic\": false}}").orThrow();
    write(IntStream.range(0, 800).mapToObj(Integer::toString).toList(), "{}");
    JsonNode hits = on(0, "_search", "{\"size\": 800}").at("/hits/hits");
    write(hits.findValuesAsText("_id"), "{\"tag\": \"late\"}");
    String mapped = "{\"mappings\": {\"properties\": {\"tag\": {\"type\": \"keyword\"}}}}";
    cluster.send("POST", "/jobs/_redefine", mapped).orThrow();
  }

  @Test
  @KnownBug(value = "unlevel-after-a-redefinition", sometimes = true)
  void itIsLevelFromTheSwitch() {
    assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
  }

  /** Nothing is written, so the word only gets more level after health has been read. */
  @Test
  void healthIsGreenOnlyOnceItIsLevelOrNamed() {
    Request green = Request.get("/_cluster/health?wait_for_status=green&timeout=60s");

    JsonNode health = cluster.client().send(green).orThrow().json();

    if (!health.path("unlevelable_words").toString().contains("tag=late")) {
      assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
    }
  }

  @Test
  void theBalanceReportHasItFromTheSwitch() {
    JsonNode[] report = new JsonNode[1];
    Wait.until(
        Duration.ofMinutes(1),
        () -> {
          Response reply = cluster.send("GET", "/_evenkeel/balance", "");
          report[0] = reply.json();
          return reply.ok() && report[0].path("missing").isEmpty();
        });

    assertThat(report[0].at("/worst/word").asText()).isEqualTo("tag=late");
  }

  @Test
  void itIsLevelledOrNamedThoughNothingIsWritten() {
    assertThat(Wait.until(Duration.ofMinutes(2), () -> ratio() <= PROMISE || isNamed())).isTrue();
  }

  private boolean isNamed() {
    JsonNode health = cluster.send("GET", "/_cluster/health", "").json();
    return health.path("unlevelable_words").toString().contains("tag=late");
  }

  private double ratio() {
    String query = "{\"query\": {\"term\": {\"tag\": \"late\"}}}";
    IntSummaryStatistics counts =
        IntStream.range(0, SERVERS)
            .map(server -> on(server, "_count", query).path("count").asInt())
            .summaryStatistics();
    return counts.getMax() / counts.getAverage();
  }

  private JsonNode on(int server, String endpoint, String body) {
    String path = "/jobs/%s?preference=_only_nodes:server-%d".formatted(endpoint, server);
    return cluster.send("POST", path, body).orThrow().json();
  }

  private void write(List<String> ids, String listing) {
    String lines =
        ids.stream()
            .map(id -> "{\"index\": {\"_id\": \"%s\"}}\n%s\n".formatted(id, listing))
            .collect(Collectors.joining());
    cluster.client().send(Request.ndjson("/jobs/_bulk?refresh=true", lines)).orThrow();
  }
}
