package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.ServerCounts;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only one server's listings have a value, and a redefinition makes it a word. */
class RedefinedWordIT {
  private static final int SERVERS = 4;
  private static final double PROMISE = 1.3;

  private static final String TAGGED = "{\"tag\": \"late\"}";

  private final TestCluster cluster = TestCluster.shared();
  private final ServerCounts tagged =
      new ServerCounts(
          cluster,
          IntStream.range(0, SERVERS).mapToObj(number -> "server-" + number).toList(),
          "{\"query\": {\"term\": {\"tag\": \"late\"}}}");

  /** Its listings can reach every server, since it is a member of every group. */
  private int serverOfAllGroups() {
    return serverBy(Comparator.naturalOrder());
  }

  /** It shares no group with the other server of its zone, so its listings can reach only three. */
  private int serverOfHalfTheGroups() {
    return serverBy(Comparator.reverseOrder());
  }

  private int serverBy(Comparator<Integer> groups) {
    JsonNode servers =
        cluster.send("GET", "/_evenkeel/status", "").orThrow().json().path("servers");
    return IntStream.range(0, SERVERS)
        .boxed()
        .max(Comparator.comparing(number -> groupsOf(servers, "server-" + number), groups))
        .orElseThrow();
  }

  private static int groupsOf(JsonNode servers, String name) {
    return servers
        .valueStream()
        .filter(each -> each.path("name").asText().equals(name))
        .findAny()
        .orElseThrow()
        .path("groups")
        .asInt();
  }

  private void redefine(int server) {
    cluster.send("PUT", "/jobs", "{\"mappings\": {\"dynamic\": false}}").orThrow();
    write(IntStream.range(0, 800).mapToObj(Integer::toString).toList(), "{}");
    JsonNode hits = on(server, "_search", "{\"size\": 800}").at("/hits/hits");
    write(hits.findValuesAsText("_id"), TAGGED);
    mapTheTag();
  }

  private void mapTheTag() {
    String mapped = "{\"mappings\": {\"properties\": {\"tag\": {\"type\": \"keyword\"}}}}";
    cluster.send("POST", "/jobs/_redefine", mapped).orThrow();
  }

  @Test
  void itIsLevelFromTheSwitch() {
    redefine(serverOfAllGroups());

    assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
  }

  /** A router's analysis is by the old edition, so the new one's words must be found apart. */
  @Test
  void itIsLevelFromTheSwitchThoughWritesKeepAddingItToOneServer() {
    int server = serverOfAllGroups();
    cluster.send("PUT", "/jobs", "{\"mappings\": {\"dynamic\": false}}").orThrow();
    write(IntStream.range(0, 4_000).mapToObj(Integer::toString).toList(), "{}");
    List<String> ids = on(server, "_search", "{\"size\": 2000}").findValuesAsText("_id");
    write(ids.subList(0, 200), TAGGED);

    var switched = CompletableFuture.runAsync(this::mapTheTag);
    for (int next = 200; !switched.isDone() && next + 5 < ids.size(); next += 5) {
      write(ids.subList(next, next + 5), TAGGED);
    }
    switched.join();

    assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
  }

  /** Nothing is written, so the word only gets more level after health has been read. */
  @Test
  void healthIsGreenOnlyOnceItIsLevel() {
    redefine(serverOfAllGroups());

    awaitGreen();

    assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
  }

  @Test
  void ifItsGroupsReachTooFewServersTheirMembersChangeBeforeTheSwitch() {
    redefine(serverOfHalfTheGroups());

    assertThat(ratio()).isLessThanOrEqualTo(PROMISE);
  }

  @Test
  void theBalanceReportHasItFromTheSwitch() {
    redefine(serverOfHalfTheGroups());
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
  void itIsLevelledThoughNothingIsWrittenOrAsked() {
    redefine(serverOfAllGroups());

    assertThat(Wait.until(Duration.ofMinutes(2), () -> ratio() <= PROMISE)).isTrue();
  }

  private JsonNode awaitGreen() {
    Request green = Request.get("/_cluster/health?wait_for_status=green&timeout=60s");
    return cluster.client().send(green).orThrow().json();
  }

  private double ratio() {
    return (double) most() * SERVERS / tagged.together();
  }

  private int most() {
    return Collections.max(tagged.inTurn());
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
