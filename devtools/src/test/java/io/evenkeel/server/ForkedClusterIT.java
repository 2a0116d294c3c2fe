package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two sides take writes in turn, each unaware of the other, and an operator keeps the second. */
class ForkedClusterIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final List<String> FIRST_COORDINATORS = List.of("coordinator-1", "coordinator-2");
  private static final List<String> FIRST_SERVERS = List.of("server-0", "server-1");

  @Test
  void healthNamesTheForkAndTheSideThatIsGivenUpSetsItsWritesAside() {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      List.of("same", "edited").forEach(id -> write(cluster, "/jobs/_doc/" + id, "both"));
      Stream.of("coordinator-0", "server-2").forEach(name -> cluster.local().node(name).stop());
      write(cluster, "/jobs/_doc/edited", "first");
      write(cluster, "/first/_doc/own", "first");

      Stream.of(FIRST_COORDINATORS, FIRST_SERVERS, List.of("router-0"))
          .flatMap(List::stream)
          .forEach(name -> cluster.local().node(name).stop());
      List.of("coordinator-0", "server-2", "router-0").forEach(cluster.local()::start);
      FIRST_COORDINATORS.forEach(name -> declareLost(cluster, name));
      declareLost(cluster, "server-1");
      FIRST_COORDINATORS.forEach(cluster.local()::start);
      assertThat(
              Wait.until(
                  LONG,
                  () ->
                      cluster
                          .send("PUT", "/_index_template/second", "{\"index_patterns\":[\"x*\"]}")
                          .ok()))
          .isTrue();
      cluster.local().start("server-0");

      awaitHealth(cluster, "has another history than that of server-0");
      assertThat(cluster.send("GET", "/first", "").status()).isEqualTo(404);
      declareLost(cluster, "server-0");

      assertThat(Wait.until(LONG, () -> setAside(cluster, "index-.*").size() == 2)).isTrue();
      assertThat(setAside(cluster, "index-.*"))
          .containsExactlyInAnyOrder(
              "{\"_id\":\"edited\",\"_version\":2,\"_source\":{\"by\":\"first\"}}",
              "{\"_id\":\"own\",\"_version\":1,\"_source\":{\"by\":\"first\"}}");
      assertThat(setAside(cluster, "catalog-.*")).anyMatch(line -> line.contains("\"first\""));
      awaitHealth(cluster, "data/unconfirmed on server-0");
      write(cluster, "/jobs/_doc/next", "second");
      assertThat(cluster.send("GET", "/jobs/_doc/edited", "").text()).contains("both");
    }
  }

  private static void write(TestCluster cluster, String path, String by) {
    String source = "{\"by\":\"" + by + "\"}";
    assertThat(Wait.until(LONG, () -> cluster.send("PUT", path, source).ok())).as(path).isTrue();
  }

  private static void declareLost(TestCluster cluster, String name) {
    assertThat(Wait.until(LONG, () -> cluster.send("POST", "/_evenkeel/lost/" + name, "").ok()))
        .as(name)
        .isTrue();
  }

  private static void awaitHealth(TestCluster cluster, String problem) {
    assertThat(
            Wait.until(
                LONG, () -> cluster.send("GET", "/_cluster/health", "").text().contains(problem)))
        .as(problem)
        .isTrue();
  }

  /** The lines of server 0's files of those names. */
  private static List<String> setAside(TestCluster cluster, String names) {
    Path folder = cluster.local().node("server-0").data().resolve("unconfirmed");
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      var lines = new ArrayList<String>();
      for (Path file : files.toList()) {
        if (file.getFileName().toString().matches(names + "\\.jsonl?")) {
          lines.addAll(Files.readAllLines(file));
        }
      }
      return lines;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
