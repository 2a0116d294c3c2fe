package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys as the manual says, with two folders standing in for two machines. */
class MachinesIT {
  @TempDir Path dir;

  @AfterEach
  void stopEverything() {
    for (Path machine : List.of(dir.resolve("a"), dir.resolve("b"))) {
      if (Files.exists(machine.resolve("nodes"))) {
        NodeFolder.allUnder(machine).forEach(NodeFolder::kill);
      }
    }
  }

  @Test
  void initAndOneStartPerMachineGiveASecureCluster() throws IOException {
    try (PortBlock ports = PortBlock.claim()) {
      var settings = new SettingsFolder(dir.resolve("settings"));
      var layout = new NodeLayout(1, 1, ports.port());
      String coordinators =
          IntStream.range(0, 3)
              .mapToObj(i -> "127.0.0.1:" + layout.coordinatorPort(i))
              .collect(Collectors.joining(","));
      Launcher.succeed(
          "init",
          "--dir",
          settings.dir(),
          "--coordinators",
          coordinators,
          "--servers=2",
          "--router-hosts=localhost");
      int metrics = ports.port() + 20;
      String[] second = {"--host=localhost", "--port=" + (ports.port() + 1), "--routers=1"};
      start(
          "a",
          "--new-cluster",
          "--host=127.0.0.1",
          "--port=" + ports.port(),
          "--routers=1",
          "--metrics-port=" + metrics);
      start("b", second);
      URI url = URI.create("https://localhost:" + ports.port());
      var admin =
          Endpoint.of(
              List.of(url), new SettingsAdmin(settings).credentials("admin"), settings.authority());
      try (var client = new ClusterClient(admin)) {
        client.send(Request.get("/_cluster/health?wait_for_status=green&timeout=55s")).orThrow();
        client.send(Request.put("/jobs/_doc/1?refresh=true", "{\"title\":\"Nurse\"}")).orThrow();
      }

      String trust = "--ca=" + settings.authority();
      String reader = "--credentials=" + new SettingsAdmin(settings).credentials("read");
      assertThat(Launcher.succeed("search", "nurse", "--url", url, trust, reader))
          .contains("1 matches");
      assertThat(Launcher.succeed("status", "--url", url, trust, reader))
          .contains("green", "server-a-0", "server-b-0");
      assertThat(Launcher.run("pin", "nurse", "--url", url, trust, reader).err()).contains("403");
      assertThat(Launcher.run("status", "--url", url, trust).err()).contains("--credentials");
      assertThat(Launcher.run("status", "--url", url, reader).err()).contains("--ca");
      for (int port : List.of(metrics, metrics + 3)) { // The first coordinator's and the server's.
        try (var node = new ClusterClient(admin.only(URI.create("https://localhost:" + port)))) {
          assertThat(node.send(Request.get("/metrics")).orThrow().text()).contains("jvm_");
        }
        try (var anyone =
            new ClusterClient(
                Endpoint.of(
                    List.of(URI.create("https://localhost:" + port)),
                    null,
                    settings.authority()))) {
          assertThat(
                  Wait.until(
                      Duration.ofSeconds(10),
                      () -> anyone.send(Request.get("/_evenkeel/ready")).ok()))
              .isTrue();
          assertThat(anyone.send(Request.get("/metrics")).status()).isEqualTo(401);
        }
      }

      Launcher.succeed("stop", "server-b-0", "--dir", dir.resolve("b"));
      assertThat(NodeFolder.of(dir.resolve("b"), "router-b-0").isRunning()).isTrue();
      Launcher.succeed("down", "--dir", dir.resolve("b"));
      assertThat(start("b", second)).contains("server-b-0 stays stopped", "started): router-b-0");
      assertThat(start("b", second[0], second[1], "--resume=server-b-0"))
          .contains("(1 just started): server-b-0");
      assertThat(Launcher.run("stop", "server-9", "--dir", dir.resolve("b")).err())
          .contains("only router-b-0 server-b-0");
      assertThat(Launcher.succeed("down", "--dir", dir.resolve("a"))).contains("Stopped 5 nodes");
    }
  }

  private String start(String machine, String... options) {
    var arguments = new ArrayList<Object>(List.of("start", "--machine", machine));
    arguments.addAll(List.of("--config", dir.resolve("settings"), "--dir", dir.resolve(machine)));
    arguments.addAll(List.of(options));
    return Launcher.succeed(arguments.toArray());
  }
}
