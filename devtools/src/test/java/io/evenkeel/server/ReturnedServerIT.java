package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every copy is declared lost, the groups go on empty, and then one of the old disks returns. */
class ReturnedServerIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final List<String> LOST = List.of("server-0", "server-1");
  private static final List<String> NEW = List.of("server-2", "server-3");

  @Test
  void itSetsAsideWhatOnlyItHasAndHealthSaysSo() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      String bulk =
          IntStream.range(0, 50)
              .mapToObj("{\"index\": {\"_id\": \"%d\"}}\n{\"n\": 1}\n"::formatted)
              .collect(Collectors.joining());
      cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", bulk)).orThrow();
      replaceAllServers(cluster);
      cluster.send("PUT", "/jobs/_doc/0", "{\"n\": 2}").orThrow();
      assertThat(cluster.send("DELETE", "/jobs/_doc/1", "").status()).isEqualTo(404);

      cluster.local().start("server-0");

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*"))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(2, 50)
                  .mapToObj("{\"_id\":\"%d\",\"_version\":1,\"_source\":{\"n\": 1}}"::formatted)
                  .toList());
    }
  }

  @Test
  void soItDoesWithDeletesAndWithEditsThatAnOlderBackupHides() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      Runnable loadBackup =
          () ->
              List.of("deleted", "edited", "same", "fed?version=1&version_type=external")
                  .forEach(id -> cluster.send("PUT", "/jobs/_doc/" + id, "{}").orThrow());
      loadBackup.run();
      cluster.send("DELETE", "/jobs/_doc/deleted", "").orThrow();
      cluster.send("DELETE", "/jobs/_doc/expired?version=7&version_type=external", "");
      cluster.send("PUT", "/jobs/_doc/edited", "{\"n\":2}").orThrow();
      cluster.send("PUT", "/jobs/_doc/fed?version=2&version_type=external", "{\"n\":2}").orThrow();
      replaceAllServers(cluster);
      loadBackup.run();

      cluster.local().start("server-0");

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*\\d\\.jsonl"))
          .containsExactlyInAnyOrder(
              "{\"_id\":\"fed\",\"_version\":2,\"version_type\":\"external\",\"_source\":{\"n\":2}}",
              "{\"_id\":\"expired\",\"_version\":7,\"version_type\":\"external\",\"_deleted\":true}");
      assertThat(lines(cluster, ".*-contested\\.jsonl"))
          .containsExactly("{\"_id\":\"edited\",\"_version\":2,\"_source\":{\"n\":2}}");
      List<String> deletes = lines(cluster, ".*-deletes\\.ndjson");
      assertThat(deletes).hasSize(1);
      cluster.client().send(Request.ndjson("/jobs/_bulk", deletes.getFirst() + "\n")).orThrow();
      assertThat(cluster.send("GET", "/jobs/_doc/deleted", "").status()).isEqualTo(404);
    }
  }

  @Test
  void soItDoesWithChangesAtAnEqualVersion() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      String path = "/jobs/_doc/ID?version=5&version_type=external_gte";
      Runnable loadBackup =
          () ->
              List.of("deleted", "edited", "same")
                  .forEach(id -> cluster.send("PUT", path.replace("ID", id), "{}").orThrow());
      loadBackup.run();
      cluster.send("DELETE", path.replace("ID", "deleted"), "").orThrow();
      cluster.send("PUT", path.replace("ID", "edited"), "{\"n\":2}").orThrow();
      replaceAllServers(cluster);
      loadBackup.run();

      cluster.local().start("server-0");

      awaitWordOfFiles(cluster);
      List<String> bulk = lines(cluster, ".*-contested-.*\\.ndjson");
      assertThat(bulk).hasSize(3);
      cluster
          .client()
          .send(Request.ndjson("/jobs/_bulk", String.join("\n", bulk) + "\n"))
          .orThrow();
      assertThat(cluster.send("GET", "/jobs/_doc/deleted", "").status()).isEqualTo(404);
      assertThat(cluster.send("GET", "/jobs/_doc/edited", "").text()).contains("{\"n\":2}");
    }
  }

  @Test
  void oneThatRanOnAfterItWasDeclaredLostNeedsNoRestart() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs/_doc/a", "{}").orThrow();
      LOST.forEach(name -> cluster.local().node(name).pause());
      declareLostAndReplace(cluster);

      LOST.forEach(name -> cluster.local().node(name).resume());

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*\\.jsonl"))
          .containsExactly("{\"_id\":\"a\",\"_version\":1,\"_source\":{}}");
    }
  }

  /**
   * A pause stands for a partition, behind which the two could have taken the write at any time.
   */
  @Test
  void andSetsAsideWhateverDiffersSinceItsWriteMayBeTheLater() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.send("PUT", "/jobs/_doc/a", "{}").orThrow();
      LOST.forEach(name -> cluster.local().node(name).pause());
      declareLostAndReplace(cluster);
      cluster.send("PUT", "/jobs/_doc/a", "{\"n\":2}").orThrow();

      LOST.forEach(name -> cluster.local().node(name).resume());

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*-contested\\.jsonl"))
          .containsExactly("{\"_id\":\"a\",\"_version\":1,\"_source\":{}}");
    }
  }

  @Test
  void soDoesOneThatWasKilledBeforeItLearnedOfIt() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      List.of("a", "b").forEach(id -> cluster.send("PUT", "/jobs/_doc/" + id, "{}").orThrow());
      LOST.forEach(name -> cluster.local().node(name).pause());
      declareLostAndReplace(cluster);
      cluster.send("PUT", "/jobs/_doc/a", "{\"n\":2}").orThrow();
      LOST.forEach(name -> cluster.local().node(name).kill());

      cluster.local().start("server-0");

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*-contested\\.jsonl"))
          .containsExactly("{\"_id\":\"a\",\"_version\":1,\"_source\":{}}");
    }
  }

  @Test
  void oneThatReturnsInAnOutageComparesAfterIt() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      List.of("a", "b").forEach(id -> cluster.send("PUT", "/jobs/_doc/" + id, "{}").orThrow());
      replaceAllServers(cluster);
      assertThat(cluster.send("DELETE", "/jobs/_doc/b", "").status()).isEqualTo(404);
      NEW.forEach(name -> cluster.local().node(name).stop());

      cluster.local().start("server-0");
      assertThat(
              Wait.until(
                  LONG, () -> cluster.send("GET", "/_cat/nodes", "").text().contains("server-0")))
          .isTrue();
      NEW.forEach(cluster.local()::start);

      awaitWordOfFiles(cluster);
      assertThat(lines(cluster, ".*"))
          .containsExactly("{\"_id\":\"a\",\"_version\":1,\"_source\":{}}");
    }
  }

  private static void awaitWordOfFiles(TestCluster cluster) {
    assertThat(Wait.until(LONG, () -> health(cluster).contains("data/unconfirmed on server-0")))
        .as("health names the listings")
        .isTrue();
  }

  private static List<String> lines(TestCluster cluster, String names) throws IOException {
    var lines = new ArrayList<String>();
    try (var files = Files.list(cluster.local().node("server-0").data().resolve("unconfirmed"))) {
      for (Path file : files.filter(each -> each.toString().matches(names)).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  private static void replaceAllServers(TestCluster cluster) {
    LOST.forEach(name -> cluster.local().node(name).stop());
    declareLostAndReplace(cluster);
  }

  private static void declareLostAndReplace(TestCluster cluster) {
    for (String name : LOST) {
      assertThat(Wait.until(LONG, () -> cluster.send("POST", "/_evenkeel/lost/" + name, "").ok()))
          .isTrue();
    }
    cluster.local().grow(4, 1);
    NEW.forEach(cluster.local()::start);
    cluster.local().awaitHealth("yellow", LONG);
  }

  private static String health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health", "").text();
  }
}
