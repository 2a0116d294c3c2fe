package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.transport.httpclient5.ResponseException;

/** Requests that are made while servers hang. */
class FrozenServersIT {
  private static final int WRITES = 10;
  private static final int OLD_LISTINGS = 2000;

  /** Two of three hang. The official client has its default retries. */
  @Test
  void aRefusalMeansThatNothingWasAppliedAndNothingIsAppliedTwice() throws IOException {
    try (var cluster = TestCluster.start(3, 2);
        var client = OfficialClient.of(cluster.local().endpoint().urls().toArray(URI[]::new))) {
      String old = "{\"index\": {}}\n{\"n\": -1}\n".repeat(OLD_LISTINGS);
      for (int router = 0; router < 2; router++) {
        cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", old)).orThrow();
      }
      var sweep =
          cluster
              .client()
              .sendAsync(Request.post("/jobs/_delete_by_query?scroll_size=1", having(-1)));
      assertThat(Wait.until(Duration.ofSeconds(30), () -> count(cluster, -1) < 2 * OLD_LISTINGS))
          .isTrue();

      List<NodeFolder> frozen =
          List.of(cluster.local().node("server-1"), cluster.local().node("server-2"));
      frozen.forEach(NodeFolder::pause);
      List<CompletableFuture<Integer>> writes =
          IntStream.range(0, WRITES)
              .mapToObj(
                  n ->
                      CompletableFuture.supplyAsync(
                          () -> write(client, n), Thread::startVirtualThread))
              .toList();
      // A client that retried would now be waiting on its second router.
      CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new))
          .completeOnTimeout(null, 24, TimeUnit.SECONDS)
          .join();
      Response swept = sweep.join();
      frozen.forEach(NodeFolder::resume);
      List<Integer> statuses = writes.stream().map(CompletableFuture::join).toList();
      cluster.local().awaitRecovery(Duration.ofSeconds(90));
      cluster.send("POST", "/jobs/_refresh", "").orThrow();

      assertThat(statuses).contains(500).isSubsetOf(500, 503);
      for (int n = 0; n < WRITES; n++) {
        assertThat(count(cluster, n)).isBetween(0L, statuses.get(n) == 500 ? 1L : 0L);
      }
      JsonNode report = swept.json();
      assertThat(swept.status()).isEqualTo(500);
      assertThat(report.at("/error/type").asText()).isEqualTo("partially_applied_exception");
      assertThat(2 * OLD_LISTINGS - count(cluster, -1) - report.get("deleted").asLong())
          .as("deletes that the reply gave as unknown")
          .isBetween(0L, (long) report.get("failures").size());
    }
  }

  @Test
  void aReindexThatWaitsStaysWithItsDestinationWhenTheAliasMoves() {
    try (var cluster = TestCluster.start(3, 1)) {
      cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
      cluster.send("PUT", "/first", "{\"aliases\": {\"copy\": {}}}").orThrow();
      cluster.send("PUT", "/second", "").orThrow();
      String copy = "{\"source\": {\"index\": \"jobs\"}, \"dest\": {\"index\": \"copy\"}}";
      String move =
          """
          {"actions": [{"remove": {"index": "first", "alias": "copy"}},
                       {"add": {"index": "second", "alias": "copy"}}]}""";
      JsonNode status = cluster.send("GET", "/_evenkeel/status", "").orThrow().json();
      // The first server lists the tasks.
      NodeFolder frozen = cluster.local().node(status.at("/servers/2/name").asText());

      frozen.pause();
      JsonNode begun =
          cluster.send("POST", "/_reindex?wait_for_completion=false", copy).orThrow().json();
      cluster.send("POST", "/_aliases", move).orThrow();
      frozen.resume();
      cluster.local().awaitRecovery(Duration.ofSeconds(90));

      String task = "/_tasks/" + begun.get("task").asText() + "?wait_for_completion";
      JsonNode ended = cluster.send("GET", task, "").orThrow().json();
      assertThat(cluster.send("GET", "/second/_doc/1", "").status()).isEqualTo(404);
      if (ended.at("/response/created").asInt() > 0) {
        assertThat(cluster.send("GET", "/first/_doc/1", "").status()).isEqualTo(200);
      }
    }
  }

  /** Every other listing gets its id from the cluster. */
  @Test
  void aSearchOrCountThatNoServerAnswersIsA503() {
    try (var cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs/_doc/1?refresh", "{}").orThrow();
      cluster.send("PUT", "/other/_doc/1?refresh", "{}").orThrow();
      List.of("server-1", "server-0").forEach(name -> cluster.local().node(name).kill());

      for (String path : List.of("/jobs/_search", "/jobs/_count", "/jobs,other/_search")) {
        Response reply = cluster.send("GET", path, "");
        assertThat(reply.status()).as(path).isEqualTo(503);
        assertThat(reply.reason()).startsWith("all shards failed").contains("server-1", "server-0");
      }
    }
  }

  private static int write(OfficialClient client, int n) {
    try {
      String id = n % 2 == 0 ? null : "id" + n;
      client.api().index(write -> write.index("jobs").id(id).document(Map.of("n", n)));
      return 201;
    } catch (OpenSearchException e) {
      return e.status();
    } catch (IOException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof ResponseException refusal) {
          return refusal.status();
        }
      }
      throw new AssertionError(e);
    }
  }

  private static String having(int n) {
    return "{\"query\": {\"term\": {\"n\": " + n + "}}}";
  }

  private static long count(TestCluster cluster, int n) {
    String path = "/jobs/_count?allow_partial_search_results=false";
    return cluster.send("POST", path, having(n)).orThrow().json().get("count").asLong();
  }
}
