package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** A cluster that is loaded afresh for each test. Requests take turns between two routers. */
abstract class SixtyListings {
  static final int LISTINGS = 60;
  static final String SLOWLY = "?wait_for_completion=false&scroll_size=5&requests_per_second=";
  private static final int ROUTERS = 2;
  static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(3, ROUTERS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void load() {
    cluster.deleteIndex();
    send(
        "PUT",
        "/jobs",
        "{'mappings': {'dynamic': false, 'properties': {'n': {'type': 'long'}, 'title': {'type': 'text'}}}}");
    String bulk =
        IntStream.range(0, LISTINGS)
            .mapToObj(
                i ->
                    "{'index': {'_id': '%d'}}\n{'n': %d, 'city': 'Oslo', 'title': 'night%s'}\n"
                        .formatted(i, i % 3, " nurse".repeat(1 + i % 4)))
            .collect(Collectors.joining());
    cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", bulk.replace('\'', '"'))).orThrow();
  }

  static void assertEndedWholeOrSaidWhy(JsonNode task, String count, int all) {
    if (!task.toString().contains("given a field")) {
      assertThat(task.at("/response/" + count).asInt()).isEqualTo(all);
    }
  }

  static List<String> restOfScroll(String id) {
    var found = new ArrayList<String>();
    JsonNode page = send("GET", "/_search/scroll/" + id, "");
    while (!page.at("/hits/hits").isEmpty()) {
      found.addAll(page.findValuesAsText("_id"));
      page = send("GET", "/_search/scroll/" + page.get("_scroll_id").asText(), "");
    }
    return found;
  }

  static boolean listsATask() {
    return !send("GET", "/_tasks?nodes=_all", "").findValues("action").isEmpty();
  }

  static double bestScore(String search) {
    return send("POST", "/jobs/_search", search).at("/hits/max_score").asDouble();
  }

  /** What a hit is sorted by first. */
  static String rank(JsonNode hit) {
    return hit.path("sort").size()
        + " "
        + hit.at("/sort/0")
        + (hit.has("sort") ? "" : hit.get("_score"));
  }

  static void awaitDeleted(String task, int deleted) {
    assertThat(
            Wait.until(
                Duration.ofSeconds(30),
                () ->
                    send("GET", "/_tasks/" + task, "").at("/task/status/deleted").asInt()
                        == deleted))
        .isTrue();
  }

  static JsonNode finished(String task) {
    return send("GET", "/_tasks/" + task + "?wait_for_completion=true", "");
  }

  static long count(String query) {
    return send("GET", "/jobs/_count?q=" + Request.escape(query), "").get("count").asLong();
  }

  static JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
