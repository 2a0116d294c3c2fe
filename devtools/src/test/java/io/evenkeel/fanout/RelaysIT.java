package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.Lifetime;
import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four real servers and two routers, told to behave as a large cluster does. */
class RelaysIT {
  private static final int LISTINGS = 60;
  private static final Map<String, String> AS_IF_LARGE =
      Map.of("EVENKEEL_JAVA_OPTS", "-Devenkeel.directOwners=1 -Devenkeel.networkThreads=2");

  @Test
  void listingsAreWrittenRefreshedAndFoundThroughRelays(@TempDir Path dir) throws IOException {
    try (PortBlock ports = PortBlock.claim()) {
      var up =
          Launcher.runWith(
              AS_IF_LARGE,
              "up",
              "--dir",
              dir,
              "--servers=4",
              "--routers=2",
              "--port",
              ports.port());
      assertThat(up.exit()).as(up.err()).isZero();
      try (var client = new ClusterClient(LocalCluster.open(dir, Lifetime.BRIEF).endpoint())) {
        for (int id = 0; id < LISTINGS; id++) {
          client.send(Request.put("/jobs/_doc/" + id, "{\"title\":\"Nurse\"}")).orThrow();
        }
        client.send(Request.of("POST", "/jobs/_refresh", "")).orThrow();

        var found = client.send(Request.get("/jobs/_search?size=100")).orThrow().json();
        assertThat(found.at("/_shards/failed").asInt(-1)).isZero();
        assertThat(found.at("/hits/hits").findValuesAsText("title"))
            .hasSize(LISTINGS)
            .containsOnly("Nurse");
      }
    } finally {
      NodeFolder.allUnder(dir).forEach(NodeFolder::kill);
    }
  }
}
