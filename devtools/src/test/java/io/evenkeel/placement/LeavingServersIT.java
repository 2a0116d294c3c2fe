package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.ServerCounts;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One of four servers is drained or lost while listings are written. */
class LeavingServersIT {
  private static final List<String> SERVERS =
      List.of("server-0", "server-1", "server-2", "server-3");
  private static final String MAPPING =
      "{\"mappings\": {\"dynamic\": false, \"properties\": {\"tag\": {\"type\": \"keyword\"}}}}";
  private static final String ALL = "{}";
  private static final String LATE = "{\"query\": {\"term\": {\"tag\": \"late\"}}}";
  private static final int EDITORS = 12;

  /** Each sends an id's writes one at a time, so it takes several to leave no gap. */
  private static final int ROUTERS = 4;

  @ParameterizedTest
  @EnumSource(Placement.class)
  void aDrainEndsThoughOneOfItsListingsIsEditedWithoutAPause(Placement placement) {
    try (TestCluster cluster = TestCluster.start(SERVERS.size(), ROUTERS, placement, false)) {
      cluster.send("PUT", "/jobs", MAPPING).orThrow();
      TaggedListings.write(
          cluster, IntStream.range(0, 400).mapToObj(Integer::toString).toList(), "plain");
      String busy = on(cluster, "server-3", "_search", ALL).at("/hits/hits/0/_id").asText();
      var editing = new AtomicBoolean(true);
      var edits = new AtomicLong();

      try (var editors = Executors.newFixedThreadPool(EDITORS)) {
        for (int editor = 0; editor < EDITORS; editor++) {
          editors.execute(
              () -> {
                while (editing.get()) {
                  // It changes no word, and so does not pause to claim room.
                  String listing =
                      "{\"tag\": \"busy\", \"n\": %d}".formatted(edits.incrementAndGet());
                  cluster.send("PUT", "/jobs/_doc/" + busy, listing);
                }
              });
        }
        try {
          cluster.send("POST", "/_evenkeel/drain/server-3", "").orThrow();

          assertThat(Wait.until(Duration.ofMinutes(2), () -> hasLeft(cluster, "server-3")))
              .as("%s", status(cluster).path("problems"))
              .isTrue();
          long before = versionOf(cluster, busy);
          assertThat(Wait.until(Duration.ofMinutes(1), () -> versionOf(cluster, busy) > before))
              .as("the edits go on")
              .isTrue();
        } finally {
          editing.set(false);
        }
      }

      cluster.send("POST", "/jobs/_refresh", "").orThrow();
      JsonNode all = cluster.send("POST", "/jobs/_count", ALL).orThrow().json();
      assertThat(all.path("count").asInt()).isEqualTo(400);
    }
  }

  /**
   * The word is in one group, so two servers have all of it until the replacement can be given
   * some. Nothing is written after that, so it only gets more level once health has been read. It
   * is green from 1.3x, and moves go on until the servers hold about as many listings.
   */
  @Test
  void afterALossHealthIsGreenOnlyOnceAWordThatCameMeanwhileIsLevel() {
    try (TestCluster cluster = TestCluster.start(SERVERS.size(), 1)) {
      cluster.send("PUT", "/jobs", MAPPING).orThrow();
      int groups = status(cluster).at("/groups/total").asInt();
      List<String> ofOneGroup =
          IntStream.iterate(0, number -> number + 1)
              .mapToObj(Integer::toString)
              .filter(id -> Ranges.equal(groups).groupOf(Hashes.of(id)) == 0)
              .limit(330)
              .toList();
      TaggedListings.write(cluster, ofOneGroup.subList(0, 30), "early");
      String lost =
          SERVERS.stream().filter(each -> count(cluster, each, ALL) > 0).findFirst().orElseThrow();
      cluster.local().node(lost).kill();
      assertThat(Wait.until(Duration.ofMinutes(1), () -> stateOf(cluster, lost).equals("down")))
          .isTrue();
      TaggedListings.write(cluster, ofOneGroup.subList(30, 330), "late");

      cluster.send("POST", "/_evenkeel/lost/" + lost, "").orThrow();
      awaitGreen(cluster);

      var living = SERVERS.stream().filter(each -> !each.equals(lost)).toList();
      var late = new ServerCounts(cluster, living, LATE);
      assertThat(late.together()).as("served by the living").isEqualTo(300);
      assertThat(late.inTurn()).as("with a mean of 100").allMatch(each -> each <= 130);
      assertThat(late.sumAtRest()).isEqualTo(300);
    }
  }

  /**
   * The word is in one server's groups, which a fifth shares none of. The other four can each have
   * a quarter of it. So it starts near 1.25x, and no spread over three of four servers is under
   * 1.33x.
   */
  @Test
  void aWordWhoseGroupsADrainLeavesTooFewServersIsLevelFromItsStart() {
    try (TestCluster cluster = TestCluster.start(5, 1)) {
      cluster.send("PUT", "/jobs", MAPPING).orThrow();
      int groups = status(cluster).at("/groups/total").asInt();
      ToIntFunction<String> groupOf = id -> Ranges.equal(groups).groupOf(Hashes.of(id));
      TaggedListings.write(
          cluster, IntStream.range(0, 3000).mapToObj(Integer::toString).toList(), "plain");
      cluster.send("POST", "/jobs/_refresh", "").orThrow();
      Function<String, Set<Integer>> groupsOn =
          server ->
              on(cluster, server, "_search", "{\"size\": 1000}").findValuesAsText("_id").stream()
                  .map(groupOf::applyAsInt)
                  .collect(Collectors.toCollection(HashSet::new));
      var late = new ArrayList<String>();
      for (int server = 0; server < 5; server++) {
        Set<Integer> shared = groupsOn.apply("server-" + server);
        shared.retainAll(groupsOn.apply("server-0"));
        IntStream.range(10_000 * (server + 1), 10_000 * (server + 2))
            .mapToObj(Integer::toString)
            .filter(id -> shared.contains(groupOf.applyAsInt(id)))
            .limit(100)
            .forEach(late::add);
      }
      assertThat(late).as("100 for each of four servers").hasSize(400);
      TaggedListings.write(cluster, late, "late");
      cluster.send("POST", "/jobs/_refresh", "").orThrow();
      assertThat(unlevelable(cluster)).as("before the drain").doesNotContain("tag=late");
      List<String> all = IntStream.range(0, 5).mapToObj(id -> "server-" + id).toList();
      assertThat(new ServerCounts(cluster, all, LATE).inTurn())
          .as("with a mean of 80")
          .allMatch(each -> each <= 104);
      List<String> others = List.of("server-1", "server-2", "server-3", "server-4");
      String drained =
          Collections.max(others, Comparator.comparingInt(each -> count(cluster, each, LATE)));

      cluster.send("POST", "/_evenkeel/drain/" + drained, "").orThrow();

      var rest =
          new ServerCounts(
              cluster, all.stream().filter(each -> !each.equals(drained)).toList(), LATE);
      JsonNode report = cluster.send("GET", "/_evenkeel/balance", "").orThrow().json();
      assertThat(report.at("/worst/ratio").asDouble()).as("%s", report).isBetween(1.0, 1.3);
      assertThat(Wait.until(Duration.ofMinutes(2), () -> hasLeft(cluster, drained))).isTrue();
      awaitGreen(cluster);
      assertThat(rest.inTurn()).as("with a mean of 100").allMatch(each -> each <= 130);
      assertThat(rest.sumAtRest()).isEqualTo(400);
    }
  }

  private static void awaitGreen(TestCluster cluster) {
    Request green = Request.get("/_cluster/health?wait_for_status=green&timeout=5s");
    assertThat(
            Wait.until(
                Duration.ofMinutes(2),
                () -> cluster.client().send(green).json().path("status").asText().equals("green")))
        .isTrue();
  }

  private static String unlevelable(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health", "").json().path("unlevelable_words").toString();
  }

  private static JsonNode status(TestCluster cluster) {
    return cluster.send("GET", "/_evenkeel/status", "").orThrow().json();
  }

  private static boolean hasLeft(TestCluster cluster, String server) {
    return stateOf(cluster, server).equals("gone");
  }

  private static String stateOf(TestCluster cluster, String server) {
    return status(cluster)
        .path("servers")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(server))
        .map(each -> each.path("state").asText())
        .findAny()
        .orElse("gone");
  }

  private static long versionOf(TestCluster cluster, String id) {
    return cluster.send("GET", "/jobs/_doc/" + id, "").json().path("_version").asLong();
  }

  private static int count(TestCluster cluster, String server, String query) {
    return on(cluster, server, "_count", query).path("count").asInt();
  }

  private static JsonNode on(TestCluster cluster, String server, String endpoint, String body) {
    String path = "/jobs/%s?preference=_only_nodes:%s".formatted(endpoint, server);
    return cluster.send("POST", path, body).orThrow().json();
  }
}
