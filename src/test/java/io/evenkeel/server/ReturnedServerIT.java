package io.evenkeel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every copy is declared lost, the groups go on empty, and then one of the old disks returns. */
class ReturnedServerIT {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final List<String> LOST = List.of("server-0", "server-1");

  @Test
  void itSetsAsideWhatOnlyItHasAndHealthSaysSo() throws IOException {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      String bulk =
          IntStream.range(0, 50)
              .mapToObj("{\"index\": {\"_id\": \"%d\"}}\n{\"n\": 1}\n"::formatted)
              .collect(Collectors.joining());
      cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", bulk)).orThrow();
      replaceAllServers(cluster);
      cluster.send("PUT", "/jobs/_doc/0", "{\"n\": 2}").orThrow();
      assertThat(cluster.send("DELETE", "/jobs/_doc/1", "").status()).isEqualTo(404);

      cluster.local().start("server-0");

      assertThat(Wait.until(LONG, () -> health(cluster).contains("data/unconfirmed on server-0")))
          .as("health names the listings")
          .isTrue();
      var lines = new ArrayList<String>();
      try (var files = Files.list(cluster.local().node("server-0").data().resolve("unconfirmed"))) {
        for (Path file : files.toList()) {
          lines.addAll(Files.readAllLines(file));
        }
      }
      assertThat(lines)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(2, 50)
                  .mapToObj("{\"_id\":\"%d\",\"_version\":1,\"_source\":{\"n\": 1}}"::formatted)
                  .toList());
    }
  }

  private static void replaceAllServers(TestCluster cluster) {
    LOST.forEach(name -> cluster.local().node(name).stop());
    for (String name : LOST) {
      assertThat(Wait.until(LONG, () -> cluster.send("POST", "/_evenkeel/lost/" + name, "").ok()))
          .isTrue();
    }
    cluster.local().grow(4, 1);
    List.of("server-2", "server-3").forEach(cluster.local()::start);
    cluster.local().awaitHealth("yellow", LONG);
  }

  private static String health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health", "").text();
  }
}
