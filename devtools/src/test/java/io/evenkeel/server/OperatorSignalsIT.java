package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.net.FreeAddresses;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readiness, health and counts, on whose word an operator stops the next machine. */
class OperatorSignalsIT {
  private static final Duration LONG = Duration.ofMinutes(2);

  @Test
  void aServerIsReadyOnlyWhileItsGroupsHearIt(@TempDir Path data) throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1);
        var addresses = new FreeAddresses()) {
      var node = new NodeConfig("extra", data, addresses.next(), "127.0.0.1", "m", "z", null);
      try (Server server = Server.start(cluster.local().settings().cluster(), node)) {
        assertThat(Wait.until(LONG, server::isReady)).isTrue();
        cluster.local().awaitRecovery(LONG);
        assertThat(Wait.until(LONG, () -> copies(cluster) == 3 && server.isReady())).isTrue();

        cluster.local().nodes().forEach(NodeFolder::pause);
        try {
          assertThat(Wait.until(Duration.ofMinutes(1), () -> !server.isReady()))
              .as("it stops being ready")
              .isTrue();
        } finally {
          cluster.local().nodes().forEach(NodeFolder::resume);
        }
        assertThat(Wait.until(LONG, server::isReady)).isTrue();
      }
    }
  }

  @Test
  void aFrozenServerIsReplacedAndRetiredAndDeclaredLostAndThenJoinsAgainByItself() {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      load(cluster, 2);
      assertThat(cluster.send("POST", "/_evenkeel/lost/server-3", "").text())
          .contains("is running");
      cluster.local().node("server-3").pause();

      assertThat(
              Wait.until(
                  LONG.multipliedBy(2),
                  () -> health(cluster).toString().contains("Retired: server-3")))
          .isTrue();
      assertThat(health(cluster).path("status").asText()).isEqualTo("yellow");
      assertThat(copies(cluster)).isEqualTo(3);
      assertThat(servers(cluster))
          .filteredOn(server -> server.path("retired").asBoolean())
          .map(server -> server.path("name").asText() + " " + server.path("state").asText())
          .containsExactly("server-3 down");
      assertThat(Launcher.succeed("status", "--url", cluster.url())).contains("the servers serve");
      assertThat(cluster.send("GET", "/metrics", "").text())
          .contains("\nevenkeel_worst_word_ratio ", "\nevenkeel_listings ");

      cluster.local().awaitHealth("green", LONG);
      assertThat(servers(cluster)).hasSize(3);

      cluster.local().node("server-3").resume();
      assertThat(Wait.until(LONG, () -> servers(cluster).size() == 4)).isTrue();
      cluster.local().awaitRecovery(LONG);
    }
  }

  @Test
  void aServerThatWasDrainedWhileFrozenStaysOut() {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      cluster.local().node("server-3").pause();
      assertThat(Wait.until(LONG, () -> health(cluster).toString().contains("Down: server-3")))
          .isTrue();
      assertThat(Wait.until(LONG, () -> cluster.send("POST", "/_evenkeel/drain/server-3", "").ok()))
          .isTrue();
      // As the end of its retirement would, but sooner.
      assertThat(Wait.until(LONG, () -> cluster.send("POST", "/_evenkeel/lost/server-3", "").ok()))
          .isTrue();
      assertThat(Wait.until(LONG, () -> servers(cluster).size() == 3)).isTrue();

      cluster.local().node("server-3").resume();

      assertThat(Wait.until(Duration.ofSeconds(30), () -> servers(cluster).size() == 4))
          .as("it is back")
          .isFalse();
    }
  }

  private static JsonNode servers(TestCluster cluster) {
    return cluster.send("GET", "/_evenkeel/status", "").json().path("servers");
  }

  @Test
  void theCountOfListingsNeverLacksALostServersShare() {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      load(cluster, 2);
      killAndAwaitDown(cluster, "server-3");
      cluster.send("POST", "/_evenkeel/lost/server-3", "").orThrow();

      assertThat(
              Wait.until(
                  LONG,
                  () -> {
                    String metrics = cluster.send("GET", "/metrics", "").text();
                    var total =
                        metrics
                            .lines()
                            .filter(each -> each.startsWith("evenkeel_listings "))
                            .toList();
                    // Servers are counted in turn, so a few listings on the move may be missed.
                    assertThat(total)
                        .allMatch(line -> Double.parseDouble(line.split(" ", -1)[1]) > 1_650);
                    return total.contains("evenkeel_listings 2000.0");
                  }))
          .isTrue();
    }
  }

  @Test
  void aRouterRehearsesOnAnIndexWithASmallResultWindow() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs", "{\"settings\": {\"max_result_window\": 50}}").orThrow();
      load(cluster, 40);

      assertThat(logOfAColdRouterUntilGreen(cluster)).contains("Rehearsed");
    }
  }

  @Test
  void smallServersAreWarmedUpToo() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs", "{}").orThrow();
      load(cluster, 4);

      assertThat(logOfAColdRouterUntilGreen(cluster))
          .as("the log at the first green")
          .contains("Rehearsed");
    }
  }

  private static String logOfAColdRouterUntilGreen(TestCluster cluster) throws IOException {
    NodeFolder router = cluster.local().node("router-0");
    router.stop();
    Files.writeString(router.jvmOptions(), "-Devenkeel.rehearsalMillis=100\n");
    cluster.local().start(router.name());

    assertThat(Wait.until(LONG, () -> health(cluster).path("status").asText().equals("green")))
        .as(() -> health(cluster).toString())
        .isTrue();
    return Files.readString(router.log());
  }

  private static void load(TestCluster cluster, int thousands) {
    String bulk = "{\"index\": {}}\n{}\n".repeat(1_000);
    for (int i = 0; i < thousands; i++) {
      JsonNode reply = cluster.client().send(Request.ndjson("/jobs/_bulk", bulk)).orThrow().json();
      assertThat(reply.path("errors").asBoolean()).isFalse();
    }
    cluster.send("POST", "/jobs/_refresh", "").orThrow();
  }

  private static void killAndAwaitDown(TestCluster cluster, String server) {
    cluster.local().node(server).kill();
    assertThat(Wait.until(LONG, () -> health(cluster).toString().contains("Down: " + server)))
        .isTrue();
  }

  /** How many members a group has in sync, on average and rounded down. */
  private static int copies(TestCluster cluster) {
    JsonNode health = health(cluster);
    return health.path("active_shards").asInt() / health.path("active_primary_shards").asInt();
  }

  private static JsonNode health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health", "").json();
  }
}
