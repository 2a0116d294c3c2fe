package io.evenkeel.rest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A drill runs on copies of a stopped cluster's disks, with its repository. */
class CopiedClusterIT {
  @Test
  void theCommandRestoresTheDrillsWritesOnlyIfItIsAskedFor() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      LocalCluster nodes = cluster.local();
      var api = new Backups(cluster.client());
      api.ok("PUT", "/jobs", Backups.DEFINITION);
      api.ok(
          "PUT",
          "/_snapshot/backups",
          "{'type': 'fs', 'settings': {'location': 'b', 'log_interval': '1s'}}");
      api.ok("PUT", "/_snapshot/backups/base?wait_for_completion", "");
      api.write(0, 100, 1);
      Set<JsonNode> originals = api.contents("jobs");

      nodes.down();
      for (NodeFolder node : withData(nodes)) {
        var copy = new ProcessBuilder("cp", "-a", node.data().toString(), aside(node).toString());
        assertThat(copy.start().waitFor()).isZero();
      }
      nodes.up();
      api.write(50, 150, 2);
      Set<JsonNode> drills = api.contents("jobs");
      String moment = Backups.moment();
      assertThat(restore(cluster, "--as", "shipped", "--until", moment).exit()).isZero();

      nodes.down();
      for (NodeFolder node : withData(nodes)) {
        Files.move(node.data(), node.dir().resolve("drill"));
        Files.move(aside(node), node.data());
      }
      nodes.startAll(); // It is green for a few seconds at most, until it has read the log.
      assertThat(
              Wait.until(
                  Duration.ofMinutes(3),
                  () ->
                      api.send("GET", "/_cluster/health", "")
                          .json()
                          .toString()
                          .contains("lack writes that it shipped")))
          .as("health names the drill's writes")
          .isTrue();

      for (String until : new String[] {moment, "latest"}) {
        Launcher.Outcome refused = restore(cluster, "--as", "then", "--until", until);
        assertThat(refused.exit()).isNotZero();
        assertThat(refused.err()).contains("two histories", "--given-up");
      }
      assertThat(restore(cluster, "--as", "then", "--until", moment, "--given-up").exit()).isZero();
      api.assertHolds("then", drills);
      assertThat(restore(cluster, "--as", "now", "--until", Backups.moment()).exit()).isZero();
      api.assertHolds("now", originals);
    }
  }

  private static Iterable<NodeFolder> withData(LocalCluster nodes) {
    return nodes.nodes().stream().filter(node -> Files.exists(node.data())).toList();
  }

  private static Path aside(NodeFolder node) {
    return node.dir().resolve("original");
  }

  private static Launcher.Outcome restore(TestCluster cluster, Object... options) {
    return Launcher.run(
        Stream.concat(
                Stream.of("snapshot", "restore", "base", "--url", cluster.url()),
                Stream.of(options))
            .toArray());
  }
}
