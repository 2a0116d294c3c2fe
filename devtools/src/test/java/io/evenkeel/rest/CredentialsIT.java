package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A router with the files that {@code init} makes. */
class CredentialsIT {
  private static final List<Request> READS =
      List.of(
          Request.get("/"),
          Request.get("/jobs/_search"),
          Request.get("/jobs/_export"),
          Request.get("/metrics"),
          Request.get("/_evenkeel/status"));
  private static final List<Request> WRITES =
      List.of(
          Request.put("/jobs/_doc/1", "{}"),
          Request.post("/jobs/_update/1", "{\"doc\":{}}"),
          Request.ndjson("/_bulk", "{\"delete\":{\"_index\":\"jobs\",\"_id\":\"2\"}}\n"),
          Request.delete("/jobs/_doc/1"),
          Request.post("/jobs/_delete_by_query", "{\"query\":{\"match_none\":{}}}"));
  private static final List<Request> ADMINISTRATION =
      List.of(
          Request.get("/_evenkeel/slow"),
          Request.delete("/jobs"),
          Request.ndjson("/jobs/_restore", "{\"index\":{}}\n{}\n"),
          Request.put("/jobs/_mapping", "{}"),
          Request.post("/_evenkeel/drain/server-0"),
          Request.post("/_evenkeel/lost/server-0"),
          Request.post("/_evenkeel/accept_rollback"),
          Request.put("/_evenkeel/pinned", "{\"words\":[\"nurse\"]}"));

  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(2, 1, Placement.TWO_CHOICE, true);
    cluster.send("PUT", "/jobs", "").orThrow();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void nothingIsAnsweredWithoutTheRightPassword() throws IOException {
    String readersPassword = login("read").substring("read:".length());
    for (String login : new String[] {null, "admin:", "admin:" + readersPassword}) {
      assertThat(statuses(login, READS)).containsOnly(401);
      assertThat(statuses(login, WRITES)).containsOnly(401);
      assertThat(statuses(login, ADMINISTRATION)).containsOnly(401);
    }
  }

  @Test
  void aReaderOnlyReads() throws IOException {
    assertThat(statuses(login("read"), READS)).containsOnly(200);
    assertThat(statuses(login("read"), WRITES)).containsOnly(403);
    assertThat(statuses(login("read"), ADMINISTRATION)).containsOnly(403);
  }

  @Test
  void aWriterCannotManageTheIndexOrTheCluster() throws IOException {
    assertThat(statuses(login("write"), WRITES)).containsOnly(200, 201);
    assertThat(statuses(login("write"), ADMINISTRATION)).containsOnly(403);
  }

  @Test
  void aWriterCannotCancelTheAdminsTask() throws IOException {
    cluster.send("PUT", "/fairs", "").orThrow();
    cluster.local().node("server-1").kill(); // The redefinition waits for it.
    try {
      String task =
          cluster
              .send("POST", "/fairs/_redefine?wait_for_completion=false", "")
              .orThrow()
              .json()
              .get("task")
              .asText();
      List<Request> cancels =
          List.of(Request.post("/_tasks/" + task + "/_cancel"), Request.post("/_tasks/_cancel"));

      assertThat(statuses(login("write"), cancels)).containsExactly(403, 200);
      assertThat(cluster.send("GET", "/_tasks/" + task, "").text()).contains("\"cancelled\":false");
    } finally {
      cluster.local().up();
    }
  }

  @Test
  void plainHttpGetsNoAnswer() {
    try (var client =
        new ClusterClient(
            Endpoint.of(List.of(URI.create("http://" + cluster.url().getAuthority()))))) {
      assertThatThrownBy(() -> client.send(Request.get("/"))).isInstanceOf(RuntimeException.class);
    }
  }

  private static String login(String role) throws IOException {
    return Files.readString(cluster.local().admin().credentials(role)).strip();
  }

  private static List<Integer> statuses(String login, List<Request> requests) {
    try (var client =
        new ClusterClient(
            new Endpoint(List.of(cluster.url()), login, cluster.local().settings().authority()))) {
      return requests.stream().map(request -> client.send(request).status()).toList();
    }
  }
}
