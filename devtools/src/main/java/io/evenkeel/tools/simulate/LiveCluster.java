package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** What the live scenarios ask a cluster about itself. */
record LiveCluster(ClusterClient client) {
  private static final int AUDIT_TRIES = 10;
  private static final int QUIET_PATIENCE_SECONDS = 60;
  private static final int MOST_WORDS = 10_000;

  JsonNode get(String path) {
    return client.send(Request.get(path)).orThrow().json();
  }

  JsonNode balance() {
    return get("/_evenkeel/balance?size=1");
  }

  JsonNode word(String word) {
    return get("/_evenkeel/balance?word=" + Request.escape(word));
  }

  JsonNode status() {
    return get("/_evenkeel/status");
  }

  /** The names of the servers in one state, oldest first. */
  static List<String> servers(JsonNode status, String state) {
    return status
        .path("servers")
        .valueStream()
        .filter(server -> server.path("state").asText().equalsIgnoreCase(state))
        .map(server -> server.path("name").asText())
        .toList();
  }

  /** How many listings there are, or the most possible if the answer is not whole. */
  long listings() {
    JsonNode answer = client.send(Request.get(LiveListings.INDEX + "/_count")).json();
    return answer.at("/_shards/failed").asInt(1) > 0
        ? Long.MAX_VALUE
        : answer.path("count").asLong();
  }

  /** The highest number of a listing, or 0 if there is none. */
  long highestNumber() {
    var last = Map.of("size", 1, "sort", List.of(Map.of("number", "desc")));
    return client
        .send(Request.post(LiveListings.INDEX + "/_search", last))
        .json()
        .at("/hits/hits/0/_id")
        .asLong();
  }

  void refresh() {
    client.send(Request.post(LiveListings.INDEX + "/_refresh"));
  }

  /**
   * Compares every server's count with its real index, for the two least level words, the most
   * level and one between. They differ while a move is on its way, so a word gets several tries.
   */
  String audit() {
    refresh();
    boolean atRest = awaitNoMoves();
    List<String> tracked =
        get("/_evenkeel/balance?size=" + MOST_WORDS).path("words").findValuesAsText("word").stream()
            .filter(word -> !word.contains("="))
            .toList();
    if (tracked.size() < 2) {
      return "nothing to audit";
    }
    List<String> differing =
        Stream.of(0, 1, tracked.size() / 2, tracked.size() - 1)
            .map(tracked::get)
            .filter(word -> !agreesSoon(word))
            .toList();
    if (differing.isEmpty()) {
      return "audit agrees";
    }
    return "AUDIT DIFFERS for " + differing + (atRest ? "" : ", but listings were still moving");
  }

  /** Returns whether moves stopped before its patience ran out. */
  boolean awaitNoMoves() {
    long before = -1;
    for (int second = 0; second < QUIET_PATIENCE_SECONDS; second += 2) {
      long moved = balance().path("moved").asLong();
      if (moved == before) {
        return true;
      }
      before = moved;
      LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
    }
    return false;
  }

  private boolean agreesSoon(String word) {
    for (int tries = 0; tries < AUDIT_TRIES; tries++) {
      if (word(word).path("counts").propertyStream().toList().parallelStream()
          .allMatch(count -> agrees(word, count))) {
        return true;
      }
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
    return false;
  }

  private boolean agrees(String word, Map.Entry<String, JsonNode> count) {
    String only = "/_count?preference=_only_nodes:" + Request.escape(count.getKey());
    var query = Map.of("query", Map.of("term", Map.of("text", word)));
    JsonNode found = client.send(Request.post(LiveListings.INDEX + only, query)).json();
    return found.path("count").asInt(-1) == count.getValue().asInt();
  }
}
