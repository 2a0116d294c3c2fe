package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real coordinators that lose their disks, as a client and an operator see it. */
class CoordinatorsIT {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  @Test
  void theMapOutlivesOldAndLostDisks() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      LocalCluster local = cluster.local();
      byte[] old = Files.readAllBytes(storeOf(local, 0));
      cluster.send("PUT", "/jobs/_doc/1", "{\"title\": \"nurse\"}").orThrow();

      local.killAll();
      Files.write(storeOf(local, 0), old);
      local.up();
      awaitWorking(cluster, 3);
      assertThat(cluster.send("GET", "/jobs/_doc/1", "").text()).contains("nurse");

      loseDisk(local, 1);
      loseDisk(local, 2);
      cluster.send("PUT", "/jobs/_doc/2", "{\"title\": \"welder\"}").orThrow();
      cluster.send("POST", "/_evenkeel/lost/coordinator-1", "").orThrow();
      cluster.send("POST", "/_evenkeel/lost/coordinator-2", "").orThrow();
      List.of("coordinator-1", "coordinator-2").forEach(local::start);
      awaitWorking(cluster, 3);

      cluster
          .send("PUT", "/jobs/_mapping", "{\"properties\": {\"pay\": {\"type\": \"long\"}}}")
          .orThrow();
      assertThat(cluster.send("GET", "/jobs/_mapping", "").text()).contains("title", "pay");
    }
  }

  @Test
  void aServerThatAnOldMapTookInJoinsAsANewOneOnceItsLossIsKnownAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      LocalCluster local = cluster.local();
      cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
      var old = new ArrayList<byte[]>();
      for (int i = 0; i < 3; i++) {
        old.add(Files.readAllBytes(storeOf(local, i)));
      }
      local.node("server-0").kill();
      assertThat(Wait.until(LIMIT, () -> cluster.send("PUT", "/jobs/_doc/2", "{}").ok())).isTrue();
      cluster.send("POST", "/_evenkeel/lost/server-0", "").orThrow();
      cluster.send("PUT", "/later", "").orThrow();
      local.killAll();
      for (int i = 0; i < 3; i++) {
        Files.write(storeOf(local, i), old.get(i));
        local.start(RaftMember.name(i));
      }
      List.of("router-0", "server-0").forEach(local::start);
      assertThat(Wait.until(LIMIT, () -> health(cluster).contains("Down: server-"))).isTrue();

      List.of("server-1", "server-2").forEach(local::start);

      local.awaitRecovery(LIMIT);
      assertThat(cluster.send("GET", "/jobs/_doc/2", "").status()).isEqualTo(200);
    }
  }

  private static String health(TestCluster cluster) {
    return cluster.send("GET", "/_cluster/health", "").text();
  }

  private static Path storeOf(LocalCluster local, int coordinator) {
    return local.node(RaftMember.name(coordinator)).data().resolve("map.log");
  }

  private static void loseDisk(LocalCluster local, int coordinator) throws IOException {
    local.node(RaftMember.name(coordinator)).kill();
    Files.delete(storeOf(local, coordinator));
  }

  private static void awaitWorking(TestCluster cluster, int count) throws InterruptedException {
    long endNanos = System.nanoTime() + LIMIT.toNanos();
    while (true) {
      var coordinators = cluster.send("GET", "/_evenkeel/status", "").json().path("coordinators");
      if (coordinators.valueStream().filter(each -> each.path("working").asBoolean()).count()
          == count) {
        return;
      }
      assertThat(System.nanoTime() - endNanos).as(coordinators.toString()).isNegative();
      Thread.sleep(200);
    }
  }
}
