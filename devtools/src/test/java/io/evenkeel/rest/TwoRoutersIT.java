package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.NodeFolder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opensearch.client.opensearch.core.search.TotalHitsRelation;

/** Requests take turns between two routers. The last test kills the rest of the cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TwoRoutersIT {
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(2, 2);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @Order(1)
  void anIndexCreatedThroughOneRouterIsThereForTheOther() {
    for (int round = 0; round < 4; round++) {
      String index = "/jobs" + round;
      cluster.deleteIndex();
      assertThat(cluster.send("PUT", index, "").orThrow().json().get("acknowledged").asBoolean())
          .isTrue();
      assertThat(cluster.send("GET", index + "/_count", "").orThrow().json().get("count").asInt())
          .isZero();
      cluster.send("PUT", index + "/_doc/1", "{\"n\":" + round + "}").orThrow();
      assertThat(cluster.send("GET", index + "/_source/1", "").text())
          .isEqualTo("{\"n\":" + round + "}");
    }
  }

  @Test
  @Order(1)
  void anAliasSwitchedThroughOneRouterHoldsForTheOther() {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs-v1", "{\"aliases\": {\"Old\": {}}}").orThrow();
    String add = "{\"add\": {\"index\": \"jobs-v1\", \"alias\": \"%s\"}}";
    String swap =
        "{\"actions\": [{\"remove\": {\"index\": \"*\", \"alias\": \"Old\"}}, " + add + "]}";

    assertThat(cluster.send("POST", "/_aliases", swap.formatted("_bad")).status()).isEqualTo(400);
    assertThat(cluster.send("PUT", "/Old/_doc/1", "{}").text()).contains("\"_index\":\"jobs-v1\"");
    cluster.send("POST", "/_aliases", swap.formatted("jobs")).orThrow();
    assertThat(cluster.send("GET", "/Old/_count", "").status()).isEqualTo(404);

    String bulk =
        """
        {"index": {"_index": "jobs", "_id": "1"}}
        {"n": 1}
        {"index": {"_index": "jobs-v1", "_id": "1"}}
        {"n": 2}
        {"update": {"_index": "jobs", "_id": "1"}}
        {"doc": {"n": 3}}
        """;
    cluster.client().send(Request.ndjson("/_bulk?refresh", bulk)).orThrow();
    for (String read : List.of("/jobs/_doc/1", "/jobs/_search?version=true")) {
      assertThat(cluster.send("GET", read, "").text())
          .contains("\"_index\":\"jobs-v1\"", "\"_version\":4", "{\"n\":3}");
    }
    assertThat(cluster.send("DELETE", "/jobs", "").text()).contains("matches an alias");
    assertThat(cluster.send("PUT", "/jobs", "").text()).contains("already exists as alias");
  }

  @Test
  @Order(1)
  void aFrozenRouterDropsTheRequestsWhoseClientsHungUp() throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/kept", "{}").orThrow();
    cluster.send("PUT", "/fairs", "").orThrow();
    NodeFolder router = cluster.local().node("router-0");
    router.pause();
    try {
      sendAndHangUp("DELETE /fairs");
      sendAndHangUp("DELETE /jobs/_doc/kept");
      sendAndHangUp("POST /jobs/_delete_by_query?q=*");
      Wait.sleep(Duration.ofSeconds(1));
    } finally {
      router.resume();
    }
    Wait.sleep(Duration.ofSeconds(2));

    assertThat(cluster.send("GET", "/jobs/_doc/kept", "").status()).isEqualTo(200);
    assertThat(cluster.send("GET", "/fairs", "").status()).isEqualTo(200);
  }

  @Test
  @Order(1)
  void aRouterThatWasPausedHasTheChangesThatTheOtherAcknowledged() throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1?refresh", "{\"n\": 1}").orThrow();
    NodeFolder paused = cluster.local().node("router-0");
    Endpoint both = cluster.local().endpoint();
    for (int round = 0; round < 8; round++) {
      try (var other = new ClusterClient(both.only(both.urls().get(1)));
          var counting = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort());
          var sorting = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
        paused.pause();
        try {
          other
              .send(
                  Request.of(
                      "PUT",
                      "/jobs/_alias/board",
                      "{\"filter\": {\"term\": {\"n\": %d}}}".formatted(round % 2)))
              .orThrow();
          other
              .send(
                  Request.of(
                      "PUT",
                      "/jobs/_mapping",
                      "{\"properties\": {\"f%d\": {\"type\": \"long\"}}}".formatted(round)))
              .orThrow();
          String head = "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
          counting
              .getOutputStream()
              .write(head.formatted("/_cat/count/board?h=count").getBytes(UTF_8));
          sorting
              .getOutputStream()
              .write(head.formatted("/jobs/_search?sort=f" + round).getBytes(UTF_8));
        } finally {
          paused.resume();
        }

        assertThat(new String(counting.getInputStream().readAllBytes(), UTF_8).strip())
            .endsWith("\n" + round % 2);
        assertThat(new String(sorting.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 200");
      }
    }
  }

  /** As behind a proxy that keeps the connection of a client which has given up. */
  @Test
  @Order(1)
  void aWriteThatWasHeldUpDoesNotUndoADelete() throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String head =
          """
          PUT /jobs/_doc/1 HTTP/1.1\r
          Host: localhost\r
          Content-Type: application/json\r
          Content-Length: 2\r
          Expect: 100-continue\r
          Connection: close\r
          \r
          """;
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(reply.readLine()).contains("100 Continue");
      Wait.sleep(Duration.ofSeconds(1));
      cluster.send("DELETE", "/jobs/_doc/1", "").orThrow();
      socket.getOutputStream().write("{}".getBytes(UTF_8));

      // Its body may be from a client that had seen the delete, so it is not superseded either.
      assertThat(reply.readAllAsString()).contains("HTTP/1.1 429", "a later request");
    }
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(404);
  }

  @Test
  @Order(1)
  void aStreamedBulksLineIsNotSupersededByAWriteThatItsClientHadSeen() throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
    String line = "{\"index\": {\"_id\": \"1\"}}\n{}\n";
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String head =
          "POST /jobs/_bulk HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
              .formatted(line.length());
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(reply.readLine()).contains("100 Continue");
      Wait.sleep(Duration.ofMillis(200));
      cluster.send("DELETE", "/jobs/_doc/1", "").orThrow();
      socket.getOutputStream().write(line.getBytes(UTF_8));

      assertThat(reply.readAllAsString()).contains("\"status\":429", "a later request");
    }
  }

  @ParameterizedTest
  @Order(1)
  @CsvSource({
    "DELETE /jobs/_doc/1, a later request",
    "POST /jobs/_delete_by_query?q=*, was given up"
  })
  void norDoesOneThatWaitedInAFrozenRoutersSocket(String request, String refusal)
      throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
    NodeFolder router = cluster.local().node("router-0");
    try (var held = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      router.pause();
      try {
        sendLast(held, request);
        Wait.sleep(Duration.ofSeconds(1));
        try (var other =
            new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort() + 1)) {
          sendLast(other, "POST /jobs/_update_by_query");
          assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
              .contains("\"updated\":1");
        }
      } finally {
        router.resume();
      }

      assertThat(new String(held.getInputStream().readAllBytes(), UTF_8)).contains(refusal);
    }
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(200);
  }

  @Test
  @Order(1)
  void norDoesABulkThatWasTooLargeForThatSocket() throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{\"text\": \"first\"}").orThrow();
    String bulk =
        "{\"index\": {\"_id\": \"1\"}}\n{}\n"
            + ("{\"index\": {}}\n{\"text\": \"" + "nurse ".repeat(200) + "\"}\n").repeat(1000);
    String request =
        "POST /jobs/_bulk HTTP/1.1\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(bulk.length(), bulk);
    NodeFolder router = cluster.local().node("router-0");
    try (var held = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      router.pause();
      try {
        Thread.ofPlatform()
            .start(
                new FutureTask<>(
                    () -> {
                      held.getOutputStream().write(request.getBytes(UTF_8));
                      return held;
                    }));
        Wait.sleep(Duration.ofSeconds(3));
        try (var other =
            new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort() + 1)) {
          sendLast(other, "DELETE /jobs/_doc/1");
          assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
              .contains("\"deleted\"");
        }
      } finally {
        router.resume();
      }

      assertThat(new String(held.getInputStream().readAllBytes(), UTF_8))
          .contains("a later request");
    }
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(404);
  }

  /**
   * A TLS client's first bytes wait in the same way, and its request only follows them. But one
   * that comes after the connection has idled is new.
   */
  @ParameterizedTest
  @Order(1)
  @CsvSource({"200, a later request", "3000, deleted"})
  void norDoesOneWhoseHeadCouldEndOnlyAfterTheFreeze(int idleMillis, String reply)
      throws IOException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
    NodeFolder router = cluster.local().node("router-0");
    try (var held = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      router.pause();
      try {
        held.getOutputStream().write("DELETE".getBytes(UTF_8));
        Wait.sleep(Duration.ofSeconds(5));
        try (var other =
            new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort() + 1)) {
          sendLast(other, "POST /jobs/_update_by_query");
          assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
              .contains("\"updated\":1");
        }
      } finally {
        router.resume();
      }
      try (var probe = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
        sendLast(probe, "GET /");
        assertThat(probe.getInputStream().readAllBytes()).as("it is awake").isNotEmpty();
      }
      Wait.sleep(Duration.ofMillis(idleMillis));
      sendLast(held, " /jobs/_doc/1");

      assertThat(new String(held.getInputStream().readAllBytes(), UTF_8)).contains(reply);
    }
  }

  private static void sendLast(Socket socket, String methodAndPath) throws IOException {
    String head = methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(UTF_8));
  }

  private static void sendAndHangUp(String methodAndPath) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url().getPort())) {
      String head = methodAndPath + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
    }
  }

  @Test
  @Order(2)
  void healthIsYellowUntilEveryCoordinatorVotes() {
    String green = "/_cluster/health?wait_for_status=green&timeout=";
    cluster.local().node("coordinator-1").kill();
    assertThat(cluster.send("GET", green + "1s", "").text())
        .contains("yellow", "coordinator-1 is not voting");

    cluster.local().start("coordinator-1");
    assertThat(cluster.send("GET", green + "50s", "").orThrow().text())
        .doesNotContain("coordinator-1 is not voting");
  }

  @Test
  @Order(2)
  void healthIsNotGreenOnceAServerHasDied() {
    String green = "/_cluster/health?wait_for_status=green&timeout=";
    cluster.send("GET", green + "50s", "").orThrow();
    cluster.local().node("server-1").kill();
    String health = cluster.send("GET", green + "0s", "").text();
    String table = cluster.send("GET", "/_cat/health", "").text();

    cluster.local().start("server-1");
    for (int router = 0; router < 2; router++) {
      cluster.send("GET", green + "50s", "").orThrow();
    }
    assertThat(health).contains("server-1").doesNotContain("green");
    assertThat(table).doesNotContain("green");
  }

  @Test
  @Order(3)
  void aMappingOrANameIsRefusedOnlyIfTheMapIsKnownToBeCurrent() {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1", "{\"n\":1}").orThrow();
    String misfit = "{\"n\":\"many\"}";
    assertThat(cluster.send("PUT", "/jobs/_doc/2", misfit).status()).isEqualTo(400);
    assertThat(cluster.send("PUT", "/jobs/_doc/2", misfit).status()).isEqualTo(400);

    cluster.local().nodes().stream()
        .filter(node -> node.name().startsWith("coordinator"))
        .forEach(node -> node.kill());

    assertThat(cluster.send("PUT", "/jobs/_doc/2", "{\"n\":2}").status()).isEqualTo(201);
    // The servers vouch for the map while all of them answer.
    assertThat(cluster.send("PUT", "/jobs/_doc/2", misfit).status()).isEqualTo(400);
    assertThat(cluster.send("GET", "/fairs/_search", "").status()).isEqualTo(404);
    cluster.send("GET", "/jobs/_search?scroll=1m&sort=n", "").orThrow();
    cluster.send("GET", "/jobs/_export", "").orThrow();

    cluster.local().node("server-1").kill();
    assertThat(cluster.send("PUT", "/jobs/_doc/2", misfit).status()).isEqualTo(503);
    for (String read : List.of("/fairs/_doc/1", "/fairs*/_search", "/fairs", "/_alias/fairs")) {
      assertThat(cluster.send("GET", read, "").status()).as(read).isEqualTo(503);
    }
    assertThat(cluster.send("DELETE", "/fairs/_doc/1", "").status()).isEqualTo(503);
    assertThat(cluster.send("DELETE", "/fairs", "").status()).isEqualTo(503);

    cluster.local().startAll();
    for (int router = 0; router < 2; router++) {
      cluster.send("GET", "/_cluster/health?wait_for_status=green&timeout=50s", "").orThrow();
    }
  }

  @Test
  @Order(4)
  void aCursorOnTheScorePagesOnTheWeightsOfItsFirstPage() {
    cluster.deleteIndex();
    add(0, 40, id -> "night" + " nurse".repeat(1 + id % 8));
    String search =
        """
        {"query": {"bool": {"must": {"match": {"title": "nurse"}},
                            "filter": {"range": {"n": {"lt": 40}}}}},
         "sort": ["_score", "_id"], %s}""";
    List<JsonNode> whole = hits(search.formatted("\"size\": 40"));

    var paged = new ArrayList<>(hits(search.formatted("\"size\": 10")));
    for (int page = 1; page < 4; page++) {
      add(100 * page, 100, _ -> "day porter");
      paged.addAll(hits(search.formatted("\"search_after\": " + paged.getLast().get("sort"))));
    }

    assertThat(whole).hasSize(40);
    assertThat(paged).isEqualTo(whole);
    assertThat(hits(search.formatted("\"size\": 1")).getFirst().get("_score"))
        .as("the score in a new search")
        .isNotEqualTo(whole.getFirst().get("_score"));
  }

  /** Returns once both routers have statistics that count the new listings. */
  private static void add(int firstId, int count, IntFunction<String> title) {
    var bulk = new StringBuilder();
    for (int id = firstId; id < firstId + count; id++) {
      bulk.append("{\"index\": {\"_id\": \"%d\"}}\n".formatted(id));
      bulk.append("{\"n\": %d, \"title\": \"%s\"}\n".formatted(id, title.apply(id)));
    }
    cluster.client().send(Request.ndjson("/jobs/_bulk", bulk.toString())).orThrow();
    for (int router = 0; router < 2; router++) {
      cluster.send("POST", "/jobs/_refresh", "").orThrow();
    }
  }

  private static List<JsonNode> hits(String search) {
    JsonNode answer = cluster.send("POST", "/jobs/_search", search).orThrow().json();
    return answer.at("/hits/hits").valueStream().toList();
  }

  @Test
  @Order(5)
  void aRouterLeftAloneSaysWhatItCannotKnow() throws IOException, InterruptedException {
    cluster.deleteIndex();
    cluster.send("PUT", "/jobs/_doc/1?refresh", "{}").orThrow();
    cluster.local().nodes().stream()
        .filter(node -> !node.name().startsWith("router"))
        .forEach(node -> node.kill());
    var get = cluster.client().sendAsync(Request.get("/jobs/_doc/1"));
    var write = cluster.client().sendAsync(Request.put("/jobs/_doc/2", "{}"));

    try (var client = OfficialClient.of(cluster.url())) {
      var found = client.api().search(s -> s.index("jobs").timeout("100ms"), Void.class);
      assertThat(found.timedOut()).isTrue();
      assertThat(found.hits().total().relation()).isEqualTo(TotalHitsRelation.Gte);
      assertThat(found.shards().failures())
          .extracting(failure -> failure.node())
          .containsExactlyInAnyOrder("server-0", "server-1");
    }
    var unanswered = cluster.send("GET", "/jobs/_search", "");
    assertThat(unanswered.status()).isEqualTo(503);
    assertThat(unanswered.reason()).contains("server-0", "server-1");
    assertThat(cluster.send("GET", "/jobs/_count?allow_partial_search_results=false", "").status())
        .isEqualTo(503);
    assertThat(
            cluster
                .send("POST", "/jobs/_delete_by_query", "{\"query\":{\"match_all\":{}}}")
                .status())
        .isEqualTo(503);
    assertThat(get.join().status()).isEqualTo(503);
    assertThat(write.join().status()).isIn(503, 500);
    assertThat(healthOnceDoubted())
        .contains("No majority of the coordinators")
        .doesNotContain("green");
  }

  private static String healthOnceDoubted() throws InterruptedException {
    String health = "green";
    for (int tries = 0; tries < 150 && !health.contains("No majority"); tries++) {
      Thread.sleep(Duration.ofMillis(200));
      health = cluster.send("GET", "/_cluster/health", "").text();
    }
    return health;
  }
}
