package io.evenkeel.vitals;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An operator looks for the cause of slow searches, and then of refused writes. */
class VitalsIT {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String PATTERN = "{\"query\":{\"wildcard\":{\"title\":\"*urs*\"}}}";

  @Test
  void theSlowServerTheSlowSearchAndRefusedWritesAllShow() throws Exception {
    try (var cluster = TestCluster.start(4, 2)) {
      cluster.send("PUT", "/jobs/_doc/1?refresh", "{\"title\":\"nurse\"}").orThrow();
      findTheSlowSearch(cluster);
      findEachNodesRelease(cluster);
      findTheStutteringServer(cluster);

      for (String node : new String[] {"coordinator-0", "coordinator-1", "server-3"}) {
        cluster.local().node(node).kill();
      }
      String red = "evenkeel_health{status=\"red\"} 1.0";
      // The client asks the two routers in turn, and each finds out by itself.
      Wait.until(
          LIMIT,
          () -> Stream.of(metrics(cluster), metrics(cluster)).allMatch(text -> text.contains(red)));
      assertThat(metrics(cluster)).contains(red, "evenkeel_server_up{server=\"server-3\"} 0.0");
    }
  }

  private static void findTheSlowSearch(TestCluster cluster) throws Exception {
    NodeFolder router = cluster.local().node("router-1");
    router.kill();
    Files.writeString(router.jvmOptions(), "-Devenkeel.slowSearchMillis=0");
    cluster.local().up();

    Wait.until(
        LIMIT,
        () -> {
          cluster.send("POST", "/jobs/_search", PATTERN);
          cluster.send("POST", "/jobs/_search", PATTERN);
          return status(cluster).contains("*urs*") && read(router).contains("*urs*");
        });
    assertThat(status(cluster)).containsPattern("costly .*urs");
    assertThat(read(router)).containsPattern("Slow search.*\"costly\":true.*wildcard");
  }

  private static void findEachNodesRelease(TestCluster cluster) {
    String release =
        cluster.send("GET", "/", "").orThrow().json().at("/version/build_hash").asText();
    List<String> nine = Collections.nCopies(3 + 4 + 2, release);
    Supplier<List<String>> shown =
        () -> cluster.send("GET", "/_evenkeel/status", "").json().findValuesAsText("release");
    Wait.until(LIMIT, () -> shown.get().equals(nine));
    assertThat(shown.get()).isEqualTo(nine);
    assertThat(status(cluster)).contains("Release: " + release + "; feature level");
  }

  private static void findTheStutteringServer(TestCluster cluster) throws Exception {
    var searching = new AtomicBoolean(true);
    Thread client =
        Thread.startVirtualThread(
            () -> {
              while (searching.get()) {
                cluster.send("GET", "/jobs/_search?q=title:nurse", "");
              }
            });
    for (int i = 0; i < 16; i++) {
      cluster.local().node("server-2").pause();
      Thread.sleep(400);
      cluster.local().node("server-2").resume();
      Thread.sleep(100);
    }
    JsonNode status = cluster.send("GET", "/_evenkeel/status", "").orThrow().json();
    searching.set(false);
    client.join();

    for (String figure : new String[] {"stalled_share", "covered_per_s"}) {
      assertThat(
              status
                  .path("servers")
                  .valueStream()
                  .max(Comparator.comparingDouble(server -> server.path(figure).asDouble())))
          .as(figure + " in " + status)
          .hasValueSatisfying(
              worst -> assertThat(worst.get("name").asText()).isEqualTo("server-2"));
    }
    assertThat(status.path("history").valueStream().toList().getLast().get("routers").asInt())
        .isEqualTo(2);
    assertThat(metrics(cluster))
        .contains("evenkeel_server_cpu_us_per_search{", "jvm_memory_used_bytes{", "disk_bytes{");
  }

  private static String status(TestCluster cluster) {
    return Launcher.run("status", "--url", cluster.url()).out();
  }

  private static String metrics(TestCluster cluster) {
    return cluster.send("GET", "/metrics", "").orThrow().text();
  }

  private static String read(NodeFolder node) {
    return org.assertj.core.util.Files.contentOf(node.log().toFile(), "UTF-8");
  }
}
