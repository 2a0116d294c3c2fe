package io.evenkeel.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Wait;
import io.evenkeel.store.Tmpfs;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A real cluster on a small disk, which something else keeps filling. */
class FullDiskIT {
  private static final Path DISK = Path.of("target/clusters");
  private static final Path FILLER = DISK.resolve("filler");
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void searchesAndDeletesGoOnAndHealthSaysWhy() throws Exception {
    Process child = Tmpfs.run(Files.createDirectories(DISK), "size=400m", getClass(), List.of());
    String output = child.inputReader().readAllAsString();

    assertThat(child.waitFor()).as(output).isZero();
  }

  /** Runs where the clusters' folder is that disk. */
  public static void main(String[] args) throws IOException {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      for (int id = 0; id < 20; id++) {
        assertThat(put(cluster, id)).isEqualTo(201);
      }
      cluster.send("PUT", "/spare", "").orThrow();
      warnsAndThenRefuses(cluster);
      goesOnWithNoRoomAtAll(cluster);
      readsWithNoReserveEither(cluster);
      restartsWithNoReserve(cluster);
      explainsStoresThatCannotOpen(cluster);

      Files.delete(FILLER);
      cluster.local().awaitRecovery(LONG);
      assertThat(put(cluster, 0)).isEqualTo(201);
      assertThat(count(cluster)).isEqualTo(11);

      Path unconfirmed =
          Files.createDirectory(servers(cluster).getFirst().data().resolve("unconfirmed"));
      Files.createFile(unconfirmed.resolve("some.jsonl"));
      assertThat(health(cluster).toString()).contains("yellow", "data/unconfirmed on server-0.");
    }
  }

  private static void warnsAndThenRefuses(TestCluster cluster) {
    fillTo(86.5);
    assertThat(health(cluster).toString())
        .contains("yellow", "nearly full", "server-2/data/records, 86% used");
    assertThat(put(cluster, 0)).isEqualTo(200);
    cluster.local().up();

    fillTo(96);
    assertThat(Wait.until(LONG, () -> put(cluster, 0) == 429)).isTrue();
    assertThat(health(cluster).path("status").asText()).isEqualTo("red");
    assertThat(health(cluster).toString()).contains("Disk full: server-0", "are refused");
    createsWithoutWaitingForRoom(cluster, "fresh", "");
  }

  /** The client would give up long before that timeout. */
  private static void createsWithoutWaitingForRoom(TestCluster cluster, String name, String body) {
    assertThat(cluster.send("PUT", "/" + name + "?timeout=1h", body).orThrow().text())
        .contains("\"shards_acknowledged\":false");
  }

  private static void goesOnWithNoRoomAtAll(TestCluster cluster) {
    for (int id = 0; id < 10; id++) {
      fillTo(100);
      cluster.send("DELETE", "/jobs/_doc/" + id, "").orThrow();
      assertThat(count(cluster)).isEqualTo(19 - id);
    }
    assertThat(put(cluster, 0)).isEqualTo(429);
    fillTo(100);
    cluster.send("DELETE", "/spare", "").orThrow();
  }

  /** Every server must store each new map, until one such write finds no room. */
  private static void readsWithNoReserveEither(TestCluster cluster) throws IOException {
    for (NodeFolder server : servers(cluster)) {
      Files.delete(server.data().resolve("records").resolve(DiskReserve.NAME));
    }
    String large = "{\"mappings\": {\"_meta\": {\"note\": \"%s\"}}}".formatted("x".repeat(50_000));
    for (int index = 0; index < 4; index++) {
      fillTo(100);
      createsWithoutWaitingForRoom(cluster, "large-" + index, large);
    }
    for (int change = 0; change < 4; change++) {
      String meta = "{\"_meta\": {\"note\": \"%s\"}}".formatted(("" + change).repeat(50_000));
      fillTo(100);
      cluster.send("PUT", "/jobs/_mapping", meta).orThrow();
    }

    // Long enough for the servers to find that their disks are stuck.
    assertThat(
            Wait.until(
                Duration.ofNanos(Timing.STALL).plusSeconds(2),
                () -> {
                  fillTo(100);
                  return count(cluster) != 10
                      || cluster.send("GET", "/jobs/_doc/15", "").status() != 200;
                }))
        .as("a search or a get failed")
        .isFalse();
  }

  private static void restartsWithNoReserve(TestCluster cluster) {
    servers(cluster).forEach(NodeFolder::kill);
    fillTo(100);
    cluster.local().startAll();

    assertThat(
            Wait.until(
                LONG,
                () ->
                    count(cluster) == 10
                        && cluster.send("GET", "/jobs/_doc/15", "").status() == 200))
        .as(() -> health(cluster).toString())
        .isTrue();
    // No exhausted server joins a group, so each has the one copy that it was recovered from.
    assertThat(put(cluster, 0)).isEqualTo(503);
  }

  private static void explainsStoresThatCannotOpen(TestCluster cluster) throws IOException {
    servers(cluster).forEach(NodeFolder::kill);
    Files.delete(FILLER);
    fillTo(99.5);
    List<Path> marks =
        servers(cluster).stream().map(server -> server.data().resolve("records/SYNCED")).toList();
    for (Path mark : marks) {
      Files.delete(mark);
      Files.createDirectory(mark); // This fails every opening.
    }
    cluster.local().startAll();

    assertThat(
            Wait.until(
                LONG, () -> health(cluster).toString().split("cannot open the", -1).length > 3))
        .isTrue();
    assertThat(health(cluster).toString())
        .contains("Running, but", "99% used")
        .doesNotContain("declare-lost");
    assertThat(
            cluster.send("GET", "/_evenkeel/status", "").json().findValuesAsText("disk_free_bytes"))
        .hasSize(3)
        .doesNotContain("null");
    for (Path mark : marks) {
      Files.delete(mark);
    }
  }

  /** Nodes replace small files meanwhile, so a figure that is checked needs a margin. */
  private static void fillTo(double percent) {
    byte[] block = new byte[256 << 10];
    try (OutputStream out = Files.newOutputStream(FILLER, CREATE, APPEND)) {
      while (DiskSpace.of(DISK)
          .has((long) (DiskSpace.of(DISK).sizeBytes() * (100 - percent) / 100))) {
        out.write(block);
      }
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("No space left");
    }
  }

  private static List<NodeFolder> servers(TestCluster cluster) {
    return IntStream.range(0, 3).mapToObj(i -> cluster.local().node("server-" + i)).toList();
  }

  private static int put(TestCluster cluster, int id) {
    return cluster.send("PUT", "/jobs/_doc/" + id + "?refresh", "{\"title\": \"nurse\"}").status();
  }

  private static int count(TestCluster cluster) {
    return cluster.send("GET", "/jobs/_count?q=title:nurse", "").json().path("count").asInt();
  }

  private static JsonNode health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health?filter_path=status,problems", "").json();
  }
}
