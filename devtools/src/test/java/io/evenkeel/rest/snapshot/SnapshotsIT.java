package io.evenkeel.rest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.rest.OfficialClient;
import io.evenkeel.snapshot.blob.S3Server;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotsIT {
  private static final String WAIT = "?wait_for_completion=true";

  private final TestCluster cluster = TestCluster.shared();
  private final Backups api = new Backups(cluster.client());
  private final Path settings = cluster.local().settings().dir();
  private Path folder;

  @BeforeEach
  void fill() throws IOException {
    folder = Files.createTempDirectory(Files.createDirectories(settings.resolve("snapshots")), "");
    api.ok("PUT", "/jobs", Backups.DEFINITION);
    api.write(0, 600, 1);
  }

  @AfterEach
  void unregister() {
    Backups.await(() -> api.send("DELETE", "/_snapshot/*", "").ok());
  }

  private void register(String more) {
    api.ok(
        "PUT",
        "/_snapshot/backups",
        "{'type': 'fs', 'settings': {'location': '" + folder.getFileName() + "'" + more + "}}");
  }

  private String command(Object... arguments) {
    return Launcher.succeed(
        Stream.of(List.of("snapshot"), List.of(arguments), List.of("--url", cluster.url()))
            .flatMap(List::stream)
            .toArray());
  }

  @Test
  void theCommandsBringBackListingsVersionsTombstonesDefinitionsAliasesAndPins() {
    api.ok("PUT", "/_evenkeel/pinned", "{'words': ['city=c1']}");
    command("register", folder.getFileName());
    command("create", "first");
    Set<JsonNode> first = api.contents("jobs");
    api.write(590, 620, 2);
    command("create", "second");
    Set<JsonNode> second = api.contents("jobs");
    JsonNode stats =
        api.ok("GET", "/_snapshot/backups/second/_status", "").at("/snapshots/0/stats");
    assertThat(stats.at("/incremental/size_in_bytes").asLong())
        .isBetween(1L, stats.at("/total/size_in_bytes").asLong() / 4);
    assertThat(command("list")).containsPattern("first +SUCCESS(?s).*second +SUCCESS");

    assertThat(command("restore", "first", "--as", "old"))
        .contains("Restored old", "The alias live is in use");
    api.assertHolds("old", first);
    api.assertHolds("live", second);

    command("delete", "first");
    api.ok("DELETE", "/jobs", "");
    api.ok("DELETE", "/_evenkeel/pinned", "{'words': ['city=c1']}");
    command("restore", "second");
    api.assertHolds("live", second);
    assertThat(api.ok("GET", "/_evenkeel/pinned", "").toString()).contains("city=c1");
    api.ok("DELETE", "/_evenkeel/pinned", "{'words': ['city=c1']}");
  }

  @Test
  void theCommandOfAStoppedRestoreFailsAndSparesAnIndexThatTookTheName() {
    api.write(0, 20_000, 2);
    api.ok("PUT", "/other/_doc/1", "{}");
    register("");
    api.ok("PUT", "/_snapshot/backups/first" + WAIT, "");
    for (String indexes : List.of("jobs,other", "jobs")) {
      api.ok("DELETE", "/jobs,other?ignore_unavailable", "");
      var command =
          CompletableFuture.supplyAsync(
              () ->
                  Launcher.run(
                      "snapshot", "restore", "first", "--index", indexes, "--url", cluster.url()));
      Backups.await(
          () -> api.ok("GET", "/_recovery?active_only", "").size() == indexes.split(",").length);
      api.ok("DELETE", "/jobs", "");
      api.ok("PUT", "/jobs/_doc/new", "{}");

      assertThat(command.join().exit()).isNotZero();
      assertThat(command.join().err()).contains("was deleted");
      api.ok("GET", "/jobs/_doc/new", "");
      assertThat(api.ok("GET", "/_recovery", "").fieldNames()).toIterable().containsExactly("jobs");
    }
  }

  @Test
  void aBucketTakesSnapshotsAndItsKeysShowNowhere(@TempDir Path dir) throws IOException {
    String repository =
        "{'type': 's3', 'settings': {'bucket': 'backups', 'base_path': 'a/b', 'log_interval': '1s'}}";
    try (var s3 = new S3Server(dir)) {
      s3.allow(settings, "not-the-" + S3Server.SECRET_KEY);
      var shown = new StringBuilder(api.send("PUT", "/_snapshot/s3", repository).text());
      assertThat(shown).contains("SignatureDoesNotMatch");
      s3.allow(settings, S3Server.SECRET_KEY);
      api.ok("PUT", "/_snapshot/s3", repository);
      api.ok("PUT", "/_snapshot/s3/first" + WAIT, "");
      api.write(500, 700, 2);
      api.ok(
          "POST",
          "/_snapshot/s3/first/_restore" + WAIT,
          Backups.as("copy", ", 'until': '" + Backups.moment() + "'"));
      api.assertHolds("copy", api.contents("jobs"));

      shown.append(api.ok("GET", "/_snapshot", ""));
      Response refusal =
          api.send(
              "PUT",
              "/_snapshot/other",
              "{'type': 's3', 'settings': {'bucket': 'backups', 'secret_key': '"
                  + S3Server.SECRET_KEY
                  + "'}}");
      assertThat(refusal.status()).isEqualTo(400);
      for (NodeFolder node : cluster.local().nodes()) {
        shown.append(Files.readString(node.log()));
      }
      assertThat(shown + refusal.text()).doesNotContain(S3Server.SECRET_KEY, S3Server.ACCESS_KEY);
    }
  }

  @Test
  void aDamagedOrUnfinishedSnapshotIsRefusedByNameAndNoPartOfItIsServed() throws IOException {
    register("");
    api.ok("PUT", "/_snapshot/backups/nightly" + WAIT, "");
    Path blocks = file(".0");
    byte[] bytes = Files.readAllBytes(blocks);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blocks, bytes);
    String restore = "/_snapshot/backups/nightly/_restore";

    assertThat(api.send("POST", restore + WAIT, Backups.as("copy", "")).reason())
        .contains("[backups:nightly]", "checksum", blocks.getFileName().toString());
    assertThat(api.send("GET", "/copy", "").status()).isEqualTo(404);

    api.ok("POST", restore, Backups.as("copy", ""));
    Backups.await(() -> api.ok("GET", "/copy/_recovery", "").toString().contains("FAILED"));
    for (Response refused :
        List.of(
            api.send("GET", "/copy/_search", ""),
            api.send("GET", "/copy/_doc/1", ""),
            api.send("GET", "/copy/_export", ""),
            api.send("PUT", "/copy/_doc/1", "{}"),
            api.send("PUT", "/copy/_alias/a", ""))) {
      assertThat(refused.toString()).startsWith("503").contains("backups:nightly");
    }
    api.ok("POST", "/_refresh", "");
    assertThat(api.ok("GET", "/_count", "").path("count"))
        .isEqualTo(api.ok("GET", "/jobs/_count", "").path("count"));
    assertThat(api.ok("GET", "/_cluster/health", "").toString())
        .contains("yellow", "backups:nightly");
    api.ok("DELETE", "/copy", "");

    Files.delete(blocks);
    assertThat(api.send("POST", restore, Backups.as("copy", "")).reason())
        .contains("[backups:nightly]", "missing");
    Path end = file(".end");
    api.ok("PUT", "/_snapshot/backups/next" + WAIT, "");
    api.ok("POST", "/_snapshot/backups/next/_restore" + WAIT, Backups.as("copy", ""));
    api.assertHolds("copy", api.contents("jobs"));
    Files.delete(end);
    assertThat(api.send("POST", restore, Backups.as("other", "")).reason())
        .contains("[backups:nightly]", "unfinished");
  }

  private Path file(String ending) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(path -> path.toString().endsWith(ending)).findFirst().orElseThrow();
    }
  }

  @Test
  void aWrongDeleteIsUndoneWithoutLosingTheWritesBeforeIt() {
    register(", 'log_interval': '3s'");
    String early = Backups.moment();
    api.ok("PUT", "/_snapshot/backups/base" + WAIT, "");
    api.write(400, 800, 2);
    api.ok("PUT", "/jobs/_doc/new", "{'title': 'nurse', 'pay': 7}");
    Set<JsonNode> before = api.contents("jobs");
    String moment = Backups.moment();
    api.ok("POST", "/jobs/_delete_by_query", "{'query': {'term': {'city': 'c3'}}}");
    api.write(0, 50, 3);
    Set<JsonNode> last = api.contents("jobs");
    api.ok("DELETE", "/jobs", "");

    String restore = "/_snapshot/backups/base/_restore" + WAIT;
    api.ok("POST", restore, "{'until': '" + Backups.moment() + "'}");
    api.assertHolds("live", last);
    command("restore", "base", "--as", "undone", "--until", moment);
    api.assertHolds("undone", before);
    assertThat(api.ok("GET", "/undone/_count?q=pay:7", "").path("count").asInt()).isOne();
    api.ok("POST", restore, Backups.as("newest", ", 'until': 'latest'"));
    api.assertHolds("newest", last);
    assertThat(
            api.send("POST", restore, Backups.as("other", ", 'until': '" + early + "'")).reason())
        .contains("earlier snapshot");
  }

  @Test
  void theOfficialClientReadsEveryReply() throws IOException {
    try (OfficialClient connection = OfficialClient.of(cluster.url())) {
      var client = connection.api().snapshot();
      client.createRepository(
          r ->
              r.name("backups")
                  .type("fs")
                  .settings(s -> s.location(folder.getFileName().toString())));
      assertThat(client.getRepository().result()).containsOnlyKeys("backups");
      assertThat(client.verifyRepository(r -> r.repository("backups")).nodes()).hasSize(5);
      assertThat(
              client
                  .create(r -> r.repository("backups").snapshot("one").waitForCompletion(true))
                  .snapshot()
                  .state())
          .isEqualTo("SUCCESS");
      assertThat(client.get(r -> r.repository("backups").snapshot("o*")).snapshots()).hasSize(1);
      assertThat(
              client
                  .status(r -> r.repository("backups").snapshot("one"))
                  .snapshots()
                  .getFirst()
                  .shardsStats()
                  .done())
          .isEqualTo(24);
      assertThat(
              client
                  .restore(
                      r ->
                          r.repository("backups")
                              .snapshot("one")
                              .renamePattern("jobs")
                              .renameReplacement("a")
                              .waitForCompletion(true))
                  .snapshot()
                  .indices())
          .containsExactly("a");
      assertThat(connection.api().indices().recovery().result()).containsKey("a");
      assertThat(connection.api().cat().snapshots(r -> r.repository("backups")).valueBody())
          .hasSize(1);
      assertThat(client.delete(r -> r.repository("backups").snapshot("one")).acknowledged())
          .isTrue();
      assertThat(client.cleanupRepository(r -> r.repository("backups")).results().deletedBlobs())
          .isZero();
    }
  }

  @Test
  void mistakesAreRefusedAndChangeNothing() {
    register("");
    api.ok("PUT", "/_snapshot/backups/one" + WAIT, "");
    String restore = "/_snapshot/backups/one/_restore";
    for (List<String> each :
        List.of(
            List.of(
                "PUT",
                "/_snapshot/a",
                "{'type': 'fs', 'settings': {'location': '../nodes'}}",
                "400",
                "is not under"),
            List.of("PUT", "/_snapshot/a", "{'type': 'fs'}", "400", "missing location"),
            List.of("PUT", "/_snapshot/a", "{'type': 'tape'}", "400", "does not exist"),
            List.of("PUT", "/_snapshot/none/one", "", "404", "repository_missing_exception"),
            List.of("PUT", "/_snapshot/backups/one", "", "400", "already exists"),
            List.of(
                "PUT", "/_snapshot/backups/..%2Fa", "", "400", "invalid_snapshot_name_exception"),
            List.of(
                "PUT",
                "/_snapshot/backups/two",
                "{'indices': 'none'}",
                "404",
                "index_not_found_exception"),
            List.of("PUT", "/_snapshot/backups/two", "{'indices': ''}", "400", "blank"),
            List.of(
                "DELETE", "/_snapshot/backups/one,two", "", "404", "snapshot_missing_exception"),
            List.of("POST", restore, "", "400", "already exists"),
            List.of("POST", restore, Backups.as("$3", ""), "400", "rename_pattern"),
            List.of(
                "POST", restore, Backups.as("copy", ", 'until': 'noon'"), "400", "must be a time"),
            List.of(
                "POST",
                restore,
                Backups.as("copy", ", 'until': '" + Backups.moment() + "'"),
                "400",
                "ends at the snapshot"))) {
      assertThat(api.send(each.get(0), each.get(1), each.get(2)).toString())
          .as(each.toString())
          .startsWith(each.get(3))
          .contains(each.get(4));
    }
    assertThat(api.send("GET", "/_cat/snapshots/backups?h=id,status", "").text())
        .isEqualTo("one SUCCESS\n");
    assertThat(api.ok("GET", "/_mapping", "").fieldNames()).toIterable().containsExactly("jobs");
  }

  private void snapshotWithAReplacement() {
    register(", 'log_interval': '1s'");
    api.ok("POST", "/_reindex", "{'source': {'index': 'jobs'}, 'dest': {'index': 'next'}}");
    api.ok("PUT", "/_snapshot/backups/first" + WAIT, "");
  }

  private void changeAliases(String actions) {
    api.ok("POST", "/_aliases", "{'actions': [" + actions + "]}");
  }

  private void assertCovers(String alias, String... indexes) {
    assertThat(api.ok("GET", "/_alias/" + alias, "").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(indexes);
  }

  @Test
  void aDeletedIndexLeavesItsAliasToTheOneThatReplacedIt() {
    api.ok("PUT", "/other", "");
    snapshotWithAReplacement();
    Backups.await(() -> api.send("GET", "/_snapshot/backups/_log", "").text().contains("jobs"));
    changeAliases(
        """
        {'add': {'index': 'next', 'alias': 'live'}}, {'remove_index': {'index': 'jobs'}},
        {'add': {'indices': ['next', 'other'], 'alias': 'both'}}
        """);
    String moment = Backups.moment();
    api.ok(
        "POST",
        "/_snapshot/backups/first/_restore" + WAIT,
        """
        {'until': '%s', 'rename_pattern': '$', 'rename_replacement': '-2',
         'rename_alias_pattern': '$', 'rename_alias_replacement': '-2'}
        """
            .formatted(moment));
    assertCovers("live-2", "next-2");
    assertCovers("both-2", "next-2", "other-2");
  }

  @Test
  void anIndexThatTookOverAnAliasDoesNotJoinItsFormerHolder() {
    snapshotWithAReplacement();
    String move =
        "{'remove': {'index': '%s', 'alias': 'live'}}, {'add': {'index': '%s', 'alias': 'live'}}";
    changeAliases(move.formatted("jobs", "next"));
    String more = ", 'indices': 'next', 'until': '" + Backups.moment() + "'";
    api.ok("POST", "/_snapshot/backups/first/_restore" + WAIT, Backups.as("shipped", more));
    changeAliases(move.formatted("next", "jobs"));
    api.ok("POST", "/_snapshot/backups/first/_restore" + WAIT, Backups.as("again", more));
    assertCovers("live", "jobs");
  }

  @Test
  void anAliasWhoseFilterNoLongerFitsStopsNoRestoreOrLoad(@TempDir Path dir) {
    api.ok("PUT", "/jobs/_alias/acme", "{'filter': {'term': {'customer': 'acme'}}}");
    api.ok("PUT", "/jobs/_doc/numbered", "{'customer': 17}");
    JsonNode aliases = api.ok("GET", "/jobs/_alias", "");
    register("");
    command("create", "first");
    Path export = dir.resolve("jobs.jsonl");
    Launcher.succeed("export", export, "--index", "jobs", "--url", cluster.url());

    api.ok("DELETE", "/jobs", "");
    command("restore", "first");
    assertThat(api.ok("GET", "/jobs/_alias", "")).isEqualTo(aliases);
    api.ok("DELETE", "/jobs", "");
    Launcher.succeed("load", export, "--index", "jobs", "--url", cluster.url());
    assertThat(api.ok("GET", "/jobs/_alias", "")).isEqualTo(aliases);
  }
}
