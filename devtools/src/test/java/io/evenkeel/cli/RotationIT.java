package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.NodeFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationIT {
  @Test
  void anAuthorityAndPasswordsAreReplacedWithNoFailedRequest(@TempDir Path old) throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1, ClusterConfig.Placement.TWO_CHOICE, true)) {
      SettingsFolder settings = cluster.local().settings();
      Path dir = settings.dir();
      Path oldAuthority = Files.copy(settings.authority(), old.resolve("ca.pem"));
      cluster.send("PUT", "/jobs/_doc/0", "{\"title\": \"nurse\"}").orThrow();
      assertThat(Launcher.run("certify", "--dir", dir, "--authority", "drop").exit()).isOne();
      step(cluster, "add", 1);
      assertThat(Launcher.run("certify", "--dir", dir, "--authority", "drop").err())
          .contains("switch");

      var stop = new AtomicBoolean();
      try (var client = new ClusterClient(cluster.local().endpoint())) {
        var traffic =
            CompletableFuture.runAsync(
                () -> {
                  for (int id = 0; !stop.get(); id++) {
                    client
                        .send(Request.put("/jobs/_doc/" + id % 50, "{\"title\": \"nurse\"}"))
                        .orThrow();
                    client
                        .send(Request.get("/jobs/_search?allow_partial_search_results=false"))
                        .orThrow();
                  }
                });
        step(cluster, "switch", 2);
        step(cluster, "drop", 3);
        // A node that starts now has only the new files.
        cluster.local().node("server-0").stop();
        cluster.local().up();
        stop.set(true);
        traffic.join();
      }
      assertThat(Files.readString(cluster.local().node("server-0").log()))
          .containsPattern("Handed over [1-9]");
      try (var stale =
          new ClusterClient(
              Endpoint.of(
                  List.of(cluster.url()),
                  cluster.local().admin().credentials("admin"),
                  oldAuthority))) {
        assertThatThrownBy(() -> stale.send(Request.get("/")))
            .hasMessageContaining("No trusted TLS");
      }

      Launcher.succeed("user", "add", "ada", "--role", "read", "--dir", dir);
      try (ClusterClient first = as("ada", cluster)) {
        awaitStatus(first, 200);
        assertThat(first.send(Request.delete("/jobs/_doc/0")).status()).isEqualTo(403);
        Launcher.succeed("user", "rotate", "ada", "--dir", dir);
        try (ClusterClient second = as("ada", cluster);
            ClusterClient admin = as("admin", cluster)) {
          awaitStatus(second, 200);
          first.send(Request.get("/")).orThrow();
          Launcher.succeed("user", "retire", "ada", "--dir", dir);
          awaitStatus(first, 401);
          second.send(Request.get("/")).orThrow();
          Request open = Request.post("/jobs/_search/point_in_time?keep_alive=1d");
          String pit = second.send(open).orThrow().json().path("pit_id").asText();
          Request inPit =
              Request.of("POST", "/_search", "{\"pit\": {\"id\": \"%s\"}}".formatted(pit));
          admin.send(inPit).orThrow();
          Launcher.succeed("user", "remove", "ada", "--dir", dir);
          awaitStatus(second, 401);
          assertThat(Wait.until(Duration.ofSeconds(30), () -> admin.send(inPit).status() == 404))
              .as("a removed user's point in time ends")
              .isTrue();
        }
      }
      assertThat(Launcher.run("user", "remove", "admin", "--dir", dir).err())
          .contains("last admin");
    }
  }

  private static void step(TestCluster cluster, String step, int number) {
    Launcher.succeed("certify", "--dir", cluster.local().settings().dir(), "--authority", step);
    for (NodeFolder node : cluster.local().nodes()) {
      assertThat(
              Wait.until(
                  Duration.ofSeconds(30),
                  () ->
                      contentOf(node.log().toFile())
                              .lines()
                              .filter(line -> line.matches(".* Reloaded \\[.*node.key.*"))
                              .count()
                          >= number))
          .as(node.name())
          .isTrue();
    }
  }

  private static ClusterClient as(String user, TestCluster cluster) {
    SettingsFolder settings = cluster.local().settings();
    return new ClusterClient(
        Endpoint.of(
            List.of(cluster.url()),
            cluster.local().admin().credentials(user),
            settings.authority()));
  }

  /** On a connection that stays open. */
  private static void awaitStatus(ClusterClient client, int status) {
    assertThat(
            Wait.until(
                Duration.ofSeconds(20), () -> client.send(Request.get("/")).status() == status))
        .isTrue();
  }
}
