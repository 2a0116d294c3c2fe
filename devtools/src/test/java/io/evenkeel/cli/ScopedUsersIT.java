package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScopedUsersIT {
  @Test
  void aScopeGoesFromTheCommandToTheRouterAndItsAuditLog() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1, ClusterConfig.Placement.TWO_CHOICE, true)) {
      SettingsFolder settings = cluster.local().settings();
      Path dir = settings.dir();
      cluster.send("PUT", "/jobs", "{}").orThrow();
      cluster.send("PUT", "/jobs/_doc/1", "{\"by\": \"acme\", \"bid\": 3}").orThrow();
      cluster.send("PUT", "/jobs/_doc/2?refresh=true", "{\"by\": \"birch\"}").orThrow();
      String unscoped = Files.readString(settings.users());
      assertThat(
              Launcher.run("user", "add", "x", "--role", "admin", "--indexes", "jobs", "--dir", dir)
                  .exit())
          .isOne();
      Launcher.succeed(
          "user",
          "add",
          "acme",
          "--role",
          "write",
          "--indexes",
          "jobs",
          "--hide",
          "bid",
          "--filter",
          "{\"term\": {\"by\": \"acme\"}}",
          "--dir",
          dir);
      Launcher.succeed("user", "rotate", "acme", "--dir", dir);
      Launcher.succeed("user", "retire", "acme", "--dir", dir);
      assertThat(settings.users()).as("what earlier releases read").hasContent(unscoped);

      var endpoint =
          Endpoint.of(
              List.of(cluster.url()),
              cluster.local().admin().credentials("acme"),
              settings.authority());
      try (var acme = new ClusterClient(endpoint)) {
        awaitStatus(acme, 200);
        assertThat(acme.send(Request.get("/jobs/_search")).json().findValues("_source"))
            .hasToString("[{\"by\":\"acme\"}]");
        assertThat(acme.send(Request.get("/metrics")).status()).isEqualTo(403);
        assertThat(acme.send(Request.delete("/jobs/_doc/2")).status()).isEqualTo(403);
        acme.send(Request.post("/jobs/_delete_by_query", "{\"query\": {\"match_all\": {}}}"))
            .orThrow();
        cluster.send("GET", "/jobs/_doc/2", "").orThrow();
        Launcher.succeed("user", "remove", "acme", "--dir", dir);
        awaitStatus(acme, 401);
      }
      assertThat(Files.readString(cluster.local().node("router-0").log()))
          .containsPattern("\"ended\",\"user\":\"admin\".*PUT /jobs\",\"status\":200")
          .containsPattern("\"refused\",\"user\":\"acme\".*127.0.0.1.*GET /metrics")
          .containsPattern("\"refused\",\"user\":\"acme\".*the id \\[2]")
          .containsPattern("\"began\",\"user\":\"acme\".*_delete_by_query.*match_all")
          .containsPattern("\"refused\",\"user\":\"-\".*\"status\":401");
    }
  }

  private static void awaitStatus(ClusterClient client, int status) {
    assertThat(
            Wait.until(
                Duration.ofSeconds(20), () -> client.send(Request.get("/")).status() == status))
        .isTrue();
  }
}
