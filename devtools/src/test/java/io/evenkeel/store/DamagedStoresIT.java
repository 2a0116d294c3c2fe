package io.evenkeel.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Real servers whose record stores were harmed while they were stopped. */
class DamagedStoresIT {
  private static final int BULK = 200;

  /** The most that an {@code _mget} takes. */
  private static final int IDS_PER_GET = 10_000;

  private static final Duration LONG = Duration.ofMinutes(2);

  @AutoClose private final TestCluster cluster = TestCluster.start(3, 1);
  private final LocalCluster local = cluster.local();
  private int loaded;

  @Test
  void aServerThatLacksALogFileTakesNewCopies() throws IOException {
    NodeFolder server = local.node("server-0");
    while (logsOf(server).size() < 2) {
      load(" ".repeat(20_000));
    }
    load("");
    server.stop();
    Files.delete(logsOf(server).getFirst());
    local.up();

    assertThat(server.data().resolve("records.damaged-1")).isDirectory();
    assertAllAreFound();
  }

  @Test
  void aDamagedLogVouchesForNothing() throws IOException, InterruptedException {
    load("");
    local.node("server-2").kill();
    IntStream.range(0, 10).forEach(_ -> load(""));
    NodeFolder damaged = local.node("server-0");
    NodeFolder emptied = local.node("server-1");
    List.of(damaged, emptied).forEach(NodeFolder::kill);
    Path log = logsOf(damaged).getLast();
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length / 2] ^= 1;
    Files.write(log, bytes);
    Path backup = Files.move(emptied.data(), emptied.dir().resolve("backup"));
    local.startAll();

    for (int i = 0;
        i < 300 && !Files.readString(damaged.log()).contains("came back without");
        i++) {
      Thread.sleep(100);
    }
    assertThat(cluster.send("GET", "/_cluster/health", "").json().path("status").asText())
        .isEqualTo("red");
    assertThat(cluster.send("GET", "/jobs/_doc/2000", "").status()).isEqualTo(503);

    emptied.kill();
    IOUtils.rm(emptied.data());
    Files.move(backup, emptied.data());
    local.startAll();
    local.awaitHealth("yellow", Duration.ofMinutes(2));
    assertAllAreFound();
  }

  @Test
  void damageToEveryStoreCostsNoListingThatAnyFileHas() throws IOException {
    List<NodeFolder> servers =
        IntStream.range(0, 3).mapToObj(i -> local.node("server-" + i)).toList();
    load(" ".repeat(300));
    servers.forEach(NodeFolder::kill);
    local.up();
    IntStream.range(0, 10).forEach(_ -> load(""));
    servers.forEach(NodeFolder::pause);
    servers.forEach(NodeFolder::kill);
    for (int i = 0; i < servers.size(); i++) {
      Path log = logsOf(servers.get(i)).getLast();
      byte[] bytes = Files.readAllBytes(log);
      bytes[bytes.length / 5 * (i + 1)] ^= 1;
      Files.write(log, bytes);
    }
    Files.delete(servers.getLast().data().resolve("records/CURRENT"));
    local.startAll();

    assertThat(Wait.until(LONG, () -> servers.stream().allMatch(DamagedStoresIT::hasPooled)))
        .isTrue();
    for (NodeFolder server : servers) {
      server.stop();
      String lost = "/_evenkeel/lost/" + server.name();
      assertThat(Wait.until(LONG, () -> cluster.send("POST", lost, "").status() == 200)).isTrue();
      local.start(server.name());
    }

    local.awaitRecovery(LONG);
    assertAllAreFound();
    assertThat(cluster.send("GET", "/jobs/_count?q=nurse", "").json().path("count").asInt())
        .isEqualTo(loaded);
  }

  @Test
  void storesThatAreAllPutBackWaitForTheOperatorAfterAFullStop() throws Exception {
    List<NodeFolder> servers =
        IntStream.range(0, 3).mapToObj(i -> local.node("server-" + i)).toList();
    load("");
    servers.forEach(NodeFolder::kill);
    for (NodeFolder server : servers) {
      Path backup = Files.createDirectory(server.dir().resolve("backup"));
      for (Path file : new RocksFolder(server.data().resolve("records")).files()) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
    local.up();
    assertThat(cluster.send("POST", "/_evenkeel/accept_rollback", "").status()).isEqualTo(400);
    load("");
    Thread.sleep(4_000); // The coordinators ask once a second.
    local.down();
    for (NodeFolder server : servers) {
      IOUtils.rm(server.data().resolve("records"));
      Files.move(server.dir().resolve("backup"), server.data().resolve("records"));
    }
    local.startAll();

    assertThat(
            Wait.until(
                LONG,
                () ->
                    servers.stream()
                        .anyMatch(
                            each -> contentOf(each.log().toFile()).contains("accept-rollback"))))
        .isTrue();
    local.awaitHealth("red", LONG);
    assertThat(
            Wait.until(
                LONG,
                () ->
                    cluster
                        .send("GET", "/_cluster/health", "")
                        .json()
                        .toString()
                        .contains("24 of the groups has gone back")))
        .isTrue();
    assertThat(cluster.send("GET", "/jobs/_doc/" + BULK, "").status()).isEqualTo(503);

    cluster.send("POST", "/_evenkeel/accept_rollback", "").orThrow();
    local.awaitRecovery(LONG);
    loaded = BULK;
    assertAllAreFound();
    assertThat(cluster.send("GET", "/jobs/_count", "").json().path("count").asInt())
        .isEqualTo(BULK);
  }

  @Test
  void aServerThatCannotOpenItsStoreAtFirstKeepsTrying() throws IOException {
    NodeFolder server = local.node("server-0");
    load("");
    server.stop();
    Path mark = server.data().resolve("records").resolve(SyncMark.NAME);
    Files.delete(mark);
    Files.createDirectory(mark); // Like a full disk, this fails every opening for now.

    local.start("server-0");
    Files.delete(mark);

    local.up();
    assertThat(server.log()).content().contains("cannot start");
    assertAllAreFound();
  }

  @Test
  void aDamagedStoreThatCannotBeReadBackIsDeletedOnceTwoOthersHaveItAll() throws IOException {
    NodeFolder server = local.node("server-0");
    load("");
    server.stop();
    local.node("server-1").pause();
    Path aside =
        Files.move(server.data().resolve("records"), server.data().resolve("records.damaged-1"));
    // Like a disk with no room for a second store, this keeps every rescue from ending.
    Files.createDirectories(aside.resolve("UNRESCUED/stuck"));

    local.start("server-0");
    assertThat(Wait.until(LONG, () -> contentOf(server.log().toFile()).contains("is kept")))
        .isTrue();
    assertThat(aside).isDirectory();
    local.node("server-1").resume();

    local.awaitRecovery(LONG);
    assertThat(aside).doesNotExist();
    assertAllAreFound();
  }

  /** Whether each group that the server rescued has taken what the other servers have of it. */
  private static boolean hasPooled(NodeFolder server) {
    List<String> lines = contentOf(server.log().toFile()).lines().toList();
    long pooled = lines.stream().filter(line -> line.contains("has taken all")).count();
    return pooled > 0
        && pooled >= lines.stream().filter(line -> line.contains("the damaged store")).count();
  }

  private void load(String padding) {
    String lines =
        IntStream.range(loaded, loaded + BULK)
            .mapToObj(
                id ->
                    "{'index': {'_id': '%d'}}\n{'title': 'nurse'%s}\n"
                        .formatted(id, padding)
                        .replace('\'', '"'))
            .collect(joining());
    var reply = cluster.client().send(Request.ndjson("/jobs/_bulk", lines)).orThrow().json();
    assertThat(reply.path("errors").asBoolean()).isFalse();
    loaded += BULK;
  }

  private void assertAllAreFound() {
    for (int from = 0; from < loaded; from += IDS_PER_GET) {
      assertAreFound(from, Math.min(loaded, from + IDS_PER_GET));
    }
  }

  private void assertAreFound(int from, int to) {
    String ids = IntStream.range(from, to).mapToObj(id -> "\"" + id + "\"").collect(joining(","));
    var reply =
        cluster.send("POST", "/jobs/_mget?_source=false", "{\"ids\": [" + ids + "]}").json();
    assertThat(reply.findValuesAsText("found")).hasSize(to - from).containsOnly("true");
  }

  private static List<Path> logsOf(NodeFolder server) throws IOException {
    try (Stream<Path> files = Files.list(server.data().resolve("records"))) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }
}
