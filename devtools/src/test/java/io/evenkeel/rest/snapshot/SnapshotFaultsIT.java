package io.evenkeel.rest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.snapshot.Archive;
import io.evenkeel.snapshot.blob.FolderBlobs;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotFaultsIT {
  @Test
  void snapshotsLogsAndRestoresOutlastKilledAndPausedNodes() {
    try (TestCluster cluster = TestCluster.start(3, 2);
        ClusterClient client0 = router(cluster, 0);
        ClusterClient client1 = router(cluster, 1)) {
      LocalCluster nodes = cluster.local();
      var first = new Backups(client0);
      var second = new Backups(client1);
      first.ok("PUT", "/jobs", Backups.DEFINITION);
      first.ok(
          "PUT",
          "/_snapshot/b",
          "{'type': 'fs', 'settings': {'location': 'b', 'log_interval': '2s'}}");
      first.write(0, 30_000, 1);
      Set<JsonNode> stored = first.contents("jobs");

      // The paused server keeps the snapshot from ending before its router is killed.
      nodes.node("server-1").pause();
      first.ok("PUT", "/_snapshot/b/base", "");
      nodes.node("router-0").kill();
      assertThat(
              second.send("POST", "/_snapshot/b/base/_restore", Backups.as("early", "")).reason())
          .contains("unfinished");
      Backups.await(
          () -> !second.ok("GET", "/_snapshot/b/base", "").toString().contains("IN_PROGRESS"));
      nodes.node("server-1").resume();
      nodes.up();

      // The log's router is paused, so the killed leader has shipped none of these writes.
      nodes.node("router-1").pause();
      first.write(29_500, 30_500, 2);
      Set<JsonNode> logged = first.contents("jobs");
      String moment = Backups.moment();
      first.write(29_000, 30_000, 3);
      nodes.node("server-0").kill();
      nodes.node("router-1").resume();
      second.ok(
          "POST",
          "/_snapshot/b/base/_restore?wait_for_completion",
          Backups.as("then", ", 'until': '" + moment + "'"));
      second.assertHolds("then", logged);
      nodes.up();

      first.ok("POST", "/_snapshot/b/base/_restore", Backups.as("copy", ""));
      Backups.await(
          () ->
              first
                      .ok("GET", "/copy/_recovery", "")
                      .at("/copy/shards/0/listings/recovered")
                      .asInt(1)
                  > 0);
      nodes.node("router-0").pause();
      nodes.node("server-2").kill();
      assertThat(second.send("GET", "/copy/_count", "").reason()).contains("is under way");
      Backups.await(() -> second.send("GET", "/copy/_count", "").ok());
      second.assertHolds("copy", stored);

      // The first router wakes with batches in hand, which must not bring these back.
      second.ok("POST", "/copy/_delete_by_query", "{'query': {'match_all': {}}}");
      nodes.node("router-0").resume();
      nodes.up();
      assertThat(first.contents("copy").stream().filter(each -> each.has("_source")).count())
          .isZero();
    }
  }

  @Test
  void aFrozenRepositoryHoldsUpNoOther() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
        ClusterClient client = router(cluster, 0)) {
      var backups = new Backups(client);
      backups.ok("PUT", "/jobs", Backups.DEFINITION);
      for (String name : List.of("frozen", "sound")) {
        backups.ok(
            "PUT",
            "/_snapshot/" + name,
            "{'type': 'fs', 'settings': {'location': '" + name + "', 'log_interval': '1s'}}");
        backups.ok("PUT", "/_snapshot/" + name + "/base?wait_for_completion", "");
      }
      Backups.await(
          () ->
              backups.ok("GET", "/_snapshot/frozen/_log", "").toString().contains("shipped_until"));

      // Every server reads this file in each round, and opening a pipe never ends.
      Path root = cluster.local().settings().dir().resolve("snapshots/frozen");
      Path start = root.resolve(new Archive(new FolderBlobs(root)).ids().getFirst().startFile());
      Path pipe = root.resolve("pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Files.move(pipe, start, StandardCopyOption.ATOMIC_MOVE);
      Backups.await(
          () ->
              backups.ok("GET", "/_cluster/health", "").toString().contains("a round is overdue"));

      backups.write(0, 300, 1);
      backups.ok(
          "POST",
          "/_snapshot/sound/base/_restore?wait_for_completion",
          Backups.as("then", ", 'until': '" + Backups.moment() + "'"));
      backups.assertHolds("then", backups.contents("jobs"));
    }
  }

  private static ClusterClient router(TestCluster cluster, int number) {
    Endpoint all = cluster.local().endpoint();
    return new ClusterClient(all.only(all.urls().get(number)));
  }
}
