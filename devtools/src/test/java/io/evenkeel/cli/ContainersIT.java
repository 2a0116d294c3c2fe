package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.PortBlock;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of {@code conf/containers} as processes. Each container gets a loopback address
 * under its name, and only folders and port numbers are replaced.
 */
class ContainersIT {
  private static final Path FILES = Path.of("conf/containers");
  private static final YAMLMapper YAML = new YAMLMapper();

  private record Container(String host, String ip, List<String> command, List<String> probes) {}

  @TempDir Path dir;
  private final List<Process> running = new ArrayList<>();
  private PortBlock ports;
  private List<Container> containers = List.of();

  @BeforeEach
  void claimPorts() throws IOException {
    ports = PortBlock.claim();
  }

  @AfterEach
  void stop() throws IOException {
    kill();
    ports.close();
  }

  @Test
  void composesCommandsFoundOnceAndRestart() throws IOException {
    var services = new ArrayList<Container>();
    YAML.readTree(FILES.resolve("compose.yaml").toFile())
        .path("services")
        .forEachEntry(
            (name, service) ->
                services.add(
                    new Container(
                        name, ip(0, services.size()), texts(service.path("command")), List.of())));
    init(services, "coordinator-%d"::formatted);
    found();
    restart(services);

    kill();
    start("other-disks");
    assertThat(
            Wait.until(
                Duration.ofMinutes(1),
                () ->
                    contentOf(log("other-disks", services.getFirst()).toFile())
                        .contains("has no store, and nor has any other")))
        .isTrue();
  }

  @Test
  void soDoThePodsWhenTheyMoveToOtherNodesAndAddresses() throws IOException {
    init(pods(0), "coordinator-%d.coordinator"::formatted);
    found();
    restart(pods(1));
    for (Container pod : containers) {
      for (String probe : pod.probes) {
        URI url = URI.create(local(probe));
        try (var kubelet =
            new ClusterClient(
                Endpoint.of(List.of(url.resolve("/")), null, settings().authority()))) {
          assertThat(
                  Wait.until(
                      Duration.ofSeconds(30),
                      () -> kubelet.send(Request.get(url.getPath())).status() == 200))
              .as(probe)
              .isTrue();
        }
      }
    }
  }

  /** All coordinators, and the first pod of every other set. */
  private static List<Container> pods(int generation) throws IOException {
    var pods = new ArrayList<Container>();
    Path folder = FILES.resolve("kubernetes");
    for (String file :
        texts(YAML.readTree(folder.resolve("kustomization.yaml").toFile()).path("resources"))) {
      for (JsonNode set :
          YAML.readerFor(JsonNode.class)
              .<JsonNode>readValues(folder.resolve(file).toFile())
              .readAll()) {
        String name = set.at("/metadata/name").asText();
        int count = name.equals("coordinator") ? set.at("/spec/replicas").asInt() : 1;
        for (int i = 0; i < count && set.path("spec").has("template"); i++) {
          pods.add(pod(set.path("spec"), name + "-" + i, ip(generation, pods.size())));
        }
      }
    }
    return pods;
  }

  private static Container pod(JsonNode set, String name, String ip) {
    JsonNode container = set.at("/template/spec/containers/0");
    String command = String.join(" ", texts(container.path("args")));
    for (JsonNode variable : container.path("env")) {
      String value =
          switch (variable.at("/valueFrom/fieldRef/fieldPath").asText()) {
            case "metadata.name" -> name;
            case "status.podIP" -> ip;
            case "spec.nodeName" -> "node-" + ip;
            case "metadata.labels['zone']" -> set.at("/template/metadata/labels/zone").asText();
            default -> throw new AssertionError(variable);
          };
      command = command.replace("$(" + variable.path("name").asText() + ")", value);
    }
    var probes = new ArrayList<String>();
    for (JsonNode probe : container.findValues("httpGet")) {
      JsonNode port =
          container
              .path("ports")
              .valueStream()
              .filter(each -> each.get("name").equals(probe.get("port")))
              .findFirst()
              .orElseThrow();
      probes.add("https://" + ip + ":" + port.path("containerPort") + probe.path("path").asText());
    }
    return new Container(
        name + "." + set.path("serviceName").asText("none"),
        ip,
        List.of(command.split(" ")),
        probes);
  }

  private void init(List<Container> first, IntFunction<String> coordinator) {
    containers = first;
    Launcher.succeed(
        "init",
        "--dir",
        settings().dir(),
        "--tickets",
        dir.resolve("tickets"),
        "--servers=3",
        IntStream.range(0, 2 * first.size())
            .mapToObj(i -> ip(i % 2, i / 2))
            .collect(Collectors.joining(",", "--router-hosts=", "")),
        IntStream.range(0, 3)
            .mapToObj(i -> local(coordinator.apply(i) + ":9300"))
            .collect(Collectors.joining(",", "--coordinators=", "")));
  }

  private void found() throws IOException {
    start("disks");
    whenGreen(Request.put("/jobs/_doc/1", "{}"));
    assertThat(dir.resolve("tickets")).isEmptyDirectory();
  }

  private void restart(List<Container> next) throws IOException {
    kill();
    containers = next;
    start("disks");
    whenGreen(Request.get("/jobs/_doc/1"));
  }

  private void whenGreen(Request request) {
    URI url = URI.create(local("https://" + containers.getLast().ip + ":9200"));
    try (var client =
        new ClusterClient(
            Endpoint.of(
                List.of(url),
                new SettingsAdmin(settings()).credentials("admin"),
                settings().authority()))) {
      assertThat(Wait.until(Duration.ofMinutes(3), () -> isGreen(client))).isTrue();
      client.send(request).orThrow();
    }
  }

  private static boolean isGreen(ClusterClient client) {
    try {
      return client
          .send(Request.get("/_cluster/health"))
          .json()
          .path("status")
          .asText()
          .equals("green");
    } catch (RuntimeException notListeningYet) {
      return false;
    }
  }

  private void start(String disks) throws IOException {
    Path hosts =
        Files.write(
            dir.resolve("hosts"),
            containers.stream().map(each -> each.ip + " " + each.host).toList());
    for (Container each : containers) {
      Path volume = Files.createDirectories(log(disks, each).getParent());
      Stream<String> arguments =
          each.command.stream()
              .map(
                  word ->
                      local(word)
                          .replace("/etc/evenkeel-tickets", dir.resolve("tickets").toString())
                          .replace("/etc/evenkeel", settings().dir().toString())
                          .replace("/var/lib/evenkeel", volume.toString()));
      var builder =
          new ProcessBuilder(Stream.concat(Stream.of("bin/evenkeel"), arguments).toList())
              .redirectErrorStream(true)
              .redirectOutput(log(disks, each).toFile());
      builder.environment().put("EVENKEEL_NO_BUILD", "1");
      builder.environment().put("EVENKEEL_BRIEF", "1");
      builder.environment().put("EVENKEEL_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
      running.add(builder.start());
    }
  }

  private void kill() {
    running.forEach(Process::destroyForcibly);
    running.forEach(process -> process.onExit().join());
    running.clear();
  }

  private String local(String text) {
    return text.replace("9200", "" + ports.port())
        .replace("9300", "" + (ports.port() + 1))
        .replace("9400", "" + (ports.port() + 2));
  }

  private Path log(String disks, Container container) {
    return dir.resolve(disks).resolve(container.host).resolve("log");
  }

  private SettingsFolder settings() {
    return new SettingsFolder(dir.resolve("cluster"));
  }

  private static String ip(int generation, int container) {
    return "127.0.%d.%d".formatted(generation + 1, container + 1);
  }

  private static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
