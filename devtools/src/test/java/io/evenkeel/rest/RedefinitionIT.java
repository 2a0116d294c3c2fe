package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of definition on a live index. Requests take turns between two routers. */
class RedefinitionIT {
  private static final int LISTINGS = 300;
  private static final String ADD_A_SYNONYM =
      "{'settings': {'analysis': {'filter': {'same': {'type': 'synonym', 'synonyms': ['nurse, rn']}}}}}";
  private static final String PAY_AS_NUMBER =
      "{'mappings': {'properties': {'pay': {'type': 'integer'}}}}";
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(3, 2);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void load() {
    cluster.local().up();
    cluster.deleteIndex();
    send(
        "PUT",
        "/jobs",
        """
        {'settings': {'analysis': {
           'filter': {'same': {'type': 'synonym', 'synonyms': ['chef, cook']}},
           'analyzer': {'titles': {'tokenizer': 'standard', 'filter': ['same']}}}},
         'mappings': {'properties': {
           'title': {'type': 'text', 'analyzer': 'titles', 'search_analyzer': 'standard'}, 'pay': {'type': 'keyword'}}}}
        """);
    String bulk =
        IntStream.range(0, LISTINGS)
            .mapToObj(
                i ->
                    "{'index': {'_id': '%d'}}\n{'title': 'night nurse', 'pay': '%d'}\n"
                        .formatted(i, i))
            .collect(Collectors.joining());
    cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", bulk.replace('\'', '"'))).orThrow();
  }

  @Test
  void searchesSwitchAtOnceWhileWritesGoOnAndTheRootIsKilled() {
    var done = new AtomicBoolean();
    var written = CompletableFuture.supplyAsync(() -> writeUntil(done), Thread::startVirtualThread);
    String task =
        send("POST", "/jobs/_redefine?wait_for_completion=false", ADD_A_SYNONYM)
            .get("task")
            .asText();
    killTheRoot();

    List<Integer> totals = new ArrayList<>();
    var ended = CompletableFuture.supplyAsync(() -> finished(task), Thread::startVirtualThread);
    while (!ended.isDone()) {
      totals.add(count("title:rn AND title:night"));
    }
    totals.add(count("title:rn AND title:night"));
    done.set(true);
    int added = written.join();

    assertThat(ended.join().at("/response/result").asText()).isEqualTo("switched");
    assertThat(totals).isSorted().containsOnly(0, LISTINGS);
    cluster.local().up();
    send("POST", "/jobs/_refresh", "");
    assertThat(count("title:rn")).isEqualTo(LISTINGS + added);
    // In one search, because the root's return may change the statistics between two.
    JsonNode hits =
        send("GET", "/jobs/_search?q=(%2Btitle:rn+%2B_id:0)+(%2Btitle:nurse+%2B_id:1)", "")
            .at("/hits/hits");
    assertThat(hits).hasSize(2);
    assertThat(hits.at("/0/_score"))
        .as("the new word weighs as its synonym does")
        .isEqualTo(hits.at("/1/_score"));
  }

  @Test
  void theRootsDeathChangesNoScoreAtEitherRouter() {
    for (int i = 0; i < 30; i++) {
      send("PUT", "/few/_doc/" + i, "{'title': 'nurse%s'}".formatted(" day".repeat(i)));
    }
    send("POST", "/few/_refresh", "");
    send("POST", "/few/_refresh", "");
    Supplier<JsonNode> best =
        () -> send("GET", "/few/_search?q=title:nurse", "").at("/hits/max_score");
    JsonNode before = best.get();

    killTheRoot();

    assertThat(Wait.until(Duration.ofSeconds(12), () -> !best.get().equals(before))).isFalse();
  }

  private static void killTheRoot() {
    cluster
        .local()
        .node(send("GET", "/_evenkeel/status", "").at("/servers/0/name").asText())
        .kill();
  }

  /** Adds listings, and returns how many. A write that meets the killed server is sent again. */
  private static int writeUntil(AtomicBoolean done) {
    int added = 0;
    while (!done.get()) {
      added +=
          cluster.send("PUT", "/jobs/_doc/new-" + added, "{\"title\": \"day nurse\"}").status()
                  < 300
              ? 1
              : 0;
    }
    return added;
  }

  @Test
  void aListingThatCannotBeReadFailsItUntilThatIsMended() {
    send("PUT", "/jobs/_doc/odd?refresh", "{'pay': 'plenty'}");

    JsonNode refusal =
        cluster.send("POST", "/jobs/_redefine", PAY_AS_NUMBER.replace('\'', '"')).json();

    assertThat(refusal.at("/error/reason").asText()).contains("[odd]", "[pay] of type [integer]");
    assertThat(count("pay:plenty")).isOne();
    send("PUT", "/jobs/_doc/odd", "{'pay': '1000'}");
    String byPay = send("POST", "/jobs/_search?scroll=1m&sort=pay", "").get("_scroll_id").asText();
    String byId = send("POST", "/jobs/_search?scroll=1m&sort=_doc", "").get("_scroll_id").asText();
    String ofSome =
        send("POST", "/jobs/_search?scroll=1m&sort=_doc&q=_exists_:pay", "")
            .get("_scroll_id")
            .asText();
    assertThat(send("POST", "/jobs/_redefine", PAY_AS_NUMBER).get("indexed").asInt())
        .isEqualTo(LISTINGS + 1);
    assertThat(count("pay:[290 TO 1000]")).isEqualTo(11);
    assertThat(cluster.send("GET", "/_search/scroll/" + byPay, "").status()).isEqualTo(404);
    assertThat(cluster.send("GET", "/_search/scroll/" + ofSome, "").json().toString())
        .contains("redefined");
    assertThat(send("GET", "/_search/scroll/" + byId, "").at("/hits/hits")).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"enabled", "dynamic"})
  void anObjectThatIsOpenedGainsTheFieldsOfStoredListings(String option) {
    String extra = "{'properties': {'extra': {'type': 'object', '" + option + "': %s}}}";
    send("PUT", "/jobs/_mapping", extra.formatted(false));
    for (int i = 0; i < 20; i++) {
      send("PUT", "/jobs/_doc/" + i, "{'extra': {'shift': 'late', 'n%d': 7}}".formatted(i % 4));
    }

    send("POST", "/jobs/_redefine", "{'mappings': " + extra.formatted(true) + "}");

    assertThat(count("extra.shift:late")).isEqualTo(20);
    assertThat(count("extra.n3:[5 TO 10]")).isEqualTo(5);
  }

  @Test
  void restatingAnAddedFieldAppliesItToStoredListings() {
    String pay = "{'properties': {'pay': {'type': 'keyword', 'fields': {'n': {'type': 'long'}}}}}";
    send("PUT", "/jobs/_mapping", pay);

    send("POST", "/jobs/_redefine", "{'mappings': " + pay + "}");

    assertThat(count("pay.n:[0 TO 9]")).isEqualTo(10);
  }

  @Test
  void theOfficialClientReadsTheTaskOfOneThatHasEnded() throws IOException {
    String task =
        send("POST", "/jobs/_redefine?wait_for_completion=false", PAY_AS_NUMBER)
            .get("task")
            .asText();
    assertThat(finished(task).at("/response/indexed").asInt()).isEqualTo(LISTINGS);

    try (var client = OfficialClient.of(cluster.url())) {
      assertThat(client.api().tasks().get(get -> get.taskId(task)).response().total())
          .isEqualTo(LISTINGS);
    }
  }

  @Test
  void oneThatWaitsForServersIsListedAndCanBeCancelled() {
    List.of("server-1", "server-2").forEach(name -> cluster.local().node(name).kill());
    String task =
        send("POST", "/jobs/_redefine?wait_for_completion=false", PAY_AS_NUMBER)
            .get("task")
            .asText();

    assertThat(send("GET", "/_tasks?detailed", "").toString())
        .contains(task, "redefine [jobs]", "indexed");
    assertThat(cluster.send("POST", "/jobs/_redefine", "").status()).isEqualTo(409);
    send("POST", "/_tasks/" + task + "/_cancel", "");

    assertThat(finished(task).at("/response/result").asText()).isEqualTo("cancelled");
    cluster.local().up();
    send("PUT", "/jobs/_doc/odd?refresh", "{'pay': 'plenty'}");
    assertThat(count("pay:plenty")).isOne();
  }

  private static JsonNode finished(String task) {
    return send("GET", "/_tasks/" + task + "?wait_for_completion&timeout=50s", "");
  }

  private static int count(String query) {
    return send(
            "POST",
            "/jobs/_search?allow_partial_search_results=false",
            "{'size': 1, 'query': {'query_string': {'query': '" + query + "'}}}")
        .at("/hits/total/value")
        .asInt();
  }

  private static JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
