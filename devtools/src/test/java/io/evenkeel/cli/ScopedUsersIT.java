package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.http.Credentials;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        acme.send(Request.post("/_bulk", "{\"delete\": {\"_index\": \"b\", \"_id\": \"1\"}}\n"));
        acme.send(Request.post("/g/_mget", "{\"ids\": [\"1\"]}"));
        acme.send(Request.post("/_msearch", "{\"index\": \"s\"}\n{}\n"));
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
          .containsPattern("\"refused\".*127.0.0.1.*DELETE /jobs/_doc/2")
          .containsPattern("\"refused\".*127.0.0.1.*POST /_bulk.*use \\[b]")
          .containsPattern("\"refused\".*127.0.0.1.*POST /g/_mget.*use \\[g]")
          .containsPattern("\"refused\".*127.0.0.1.*POST /_msearch.*use \\[s]")
          .containsPattern("\"began\",\"user\":\"acme\".*_delete_by_query.*match_all")
          .containsPattern("\"refused\",\"user\":\"-\".*\"status\":401");
    }
  }

  @Test
  void aUserWhoseFilterShowsNoListingLoadsWithSameFeed(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1, ClusterConfig.Placement.TWO_CHOICE, true)) {
      SettingsFolder settings = cluster.local().settings();
      cluster
          .send("PUT", "/jobs/_doc/1?refresh=true", "{\"id\": \"1\", \"by\": \"birch\"}")
          .orThrow();
      String filter = "--filter={\"prefix\": {\"_id\": \"acme:\"}}";
      Launcher.succeed(
          "user", "add", "acme", "--role=write", "--indexes=jobs", filter, "--dir", settings.dir());
      Path credentials = cluster.local().admin().credentials("acme");
      try (var acme =
          new ClusterClient(
              Endpoint.of(List.of(cluster.url()), credentials, settings.authority()))) {
        awaitStatus(acme, 200);
      }
      Path feed = Files.writeString(folder.resolve("feed"), "id,by\nacme:1,acme\n");

      Launcher.succeed(
          "load",
          feed,
          "--index=jobs",
          "--same-feed",
          "--url=" + cluster.url(),
          "--ca=" + settings.authority(),
          "--credentials=" + credentials);

      cluster.send("GET", "/jobs/_doc/acme:1", "").orThrow();
    }
  }

  @Test
  void aTaskEndsWithItsPasswordOrItsScopeAndWithNoOthers() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1, ClusterConfig.Placement.TWO_CHOICE, true)) {
      SettingsFolder settings = cluster.local().settings();
      var tasks = new HashMap<String, String>();
      for (String user : List.of("removed", "narrowed", "retired", "rotated")) {
        for (int id = 0; id < 3; id++) {
          cluster.send("PUT", "/" + user + "/_doc/" + id, "{}").orThrow();
        }
        Launcher.succeed(
            "user",
            "add",
            user,
            "--role",
            "write",
            "--indexes",
            user + "*",
            "--dir",
            settings.dir());
        var endpoint =
            Endpoint.of(
                List.of(cluster.url()),
                cluster.local().admin().credentials(user),
                settings.authority());
        try (var client = new ClusterClient(endpoint)) {
          awaitStatus(client, 200);
          String url =
              "/"
                  + user
                  + "/_delete_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001";
          var slowly = Request.post(url, "{\"query\": {\"match_all\": {}}}");
          tasks.put(user, "/_tasks/" + client.send(slowly).json().get("task").asText());
        }
      }

      Launcher.succeed("user", "rotate", "rotated", "--dir", settings.dir());
      Launcher.succeed("user", "rotate", "retired", "--dir", settings.dir());
      Launcher.succeed("user", "retire", "retired", "--dir", settings.dir());
      Launcher.succeed("user", "remove", "removed", "--dir", settings.dir());
      Path scoped = Credentials.scopedBeside(settings.users());
      Files.writeString(scoped, Files.readString(scoped).replace("narrowed*", "narrowed-*"));

      for (String user : List.of("removed", "narrowed", "retired")) {
        JsonNode task = cluster.send("GET", tasks.get(user) + "?wait_for_completion", "").json();
        assertThat(task.at("/response/failures/0/cause/type").asText())
            .as("%s", task)
            .isEqualTo("security_exception");
        cluster.send("GET", "/" + user + "/_doc/1", "").orThrow();
      }
      assertThat(cluster.send("GET", tasks.get("rotated"), "").json().get("completed"))
          .hasToString("false");
      Path log = cluster.local().node("router-0").log();
      var ended = Pattern.compile("\"ended\",\"user\":\"removed\".*\"task\":.*\"status\":[45]");
      assertThat(Wait.until(Duration.ofSeconds(20), () -> ended.matcher(read(log)).find()))
          .isTrue();
      assertThat(read(log))
          .containsPattern("\"refused\",\"user\":\"removed\".*127.0.0.1.*_delete_by_query")
          .containsPattern("\"accepted\",\"user\":\"rotated\".*\"task\":")
          .doesNotContain("\"ended\",\"user\":\"rotated\"");

      Files.writeString(scoped, read(scoped).replaceFirst("rotated\\*", "rotated-*"));
      assertThat(
              Wait.until(
                  Duration.ofSeconds(20),
                  () ->
                      cluster
                          .send("GET", "/_cluster/health", "")
                          .json()
                          .toString()
                          .contains("rotated is shut out")))
          .isTrue();
      assertThat(Launcher.run("user", "retire", "rotated", "--dir", settings.dir()).exit()).isOne();
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void awaitStatus(ClusterClient client, int status) {
    assertThat(
            Wait.until(
                Duration.ofSeconds(20), () -> client.send(Request.get("/")).status() == status))
        .isTrue();
  }
}
