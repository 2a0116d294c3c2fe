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
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of {@code conf/containers} as processes. Each container gets a loopback address
 * under its name, and only folders and port numbers are replaced. A {@link SecretApi} stands in for
 * Kubernetes.
 */
class ContainersIT {
  private static final Path FILES = Path.of("conf/containers");
  private static final String NAMESPACE = "evenkeel";
  private static final Pattern PORTS = Pattern.compile("\\b9([2-5])00\\b");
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
                        name,
                        ip(0, services.size()),
                        texts(service.path("command")).stream().map(this::local).toList(),
                        List.of())));
    init(services, "coordinator-%d"::formatted);
    found();
    assertThat(dir.resolve("tickets")).isEmptyDirectory();
    restart(services);
    assertEmptyDisksWait();
  }

  /** The pods' mount of the secret lags, and so still has the tickets that they have used. */
  @Test
  void podsOnEmptyDisksFoundNoSecondClusterWhileTheTicketsLast() throws Exception {
    try (SecretApi api = api()) {
      init(pods(0, api), "coordinator-%d.coordinator"::formatted);
      api.create(dir.resolve("tickets"));
      Path mounted = Files.createDirectory(dir.resolve("mounted"));
      copyFiles(dir.resolve("tickets"), mounted);
      found();
      copyFiles(mounted, dir.resolve("tickets"));
      assertEmptyDisksWait();
    }
  }

  @Test
  void soDoThePodsWhenTheyMoveToOtherNodesAndAddresses() throws Exception {
    List<Container> moved;
    try (SecretApi api = api()) {
      init(pods(0, api), "coordinator-%d.coordinator"::formatted);
      api.create(dir.resolve("tickets"));
      found();
      assertThat(api.data()).isEmpty();
      moved = pods(1, api);
    }
    restart(moved); // The API is down.
    try (var forwarded = new Socket(InetAddress.getLoopbackAddress(), ports.port())) {
      assertThat(forwarded.isConnected()).as("the router, as port-forward dials it").isTrue();
    }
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

  private void assertEmptyDisksWait() throws IOException {
    kill();
    start("other-disks");
    assertThat(
            Wait.until(
                Duration.ofMinutes(1),
                () ->
                    contentOf(log("other-disks", containers.getFirst()).toFile())
                        .contains("has no store, and nor has any other")))
        .as("empty disks wait")
        .isTrue();
  }

  /** It serves the secret that the coordinators mount, and that their account may patch. */
  private SecretApi api() throws IOException, GeneralSecurityException {
    var kinds = new HashMap<String, JsonNode>();
    objects("coordinators.yaml").forEach(each -> kinds.put(each.path("kind").asText(), each));
    JsonNode pod = kinds.get("StatefulSet").at("/spec/template/spec");
    JsonNode binding = kinds.get("RoleBinding");
    JsonNode rule = kinds.get("Role").at("/rules/0");
    String secret = rule.at("/resourceNames/0").asText();
    assertThat(binding.at("/subjects/0/name"))
        .isEqualTo(pod.path("serviceAccountName"))
        .isEqualTo(kinds.get("ServiceAccount").at("/metadata/name"));
    assertThat(binding.at("/roleRef/name")).isEqualTo(kinds.get("Role").at("/metadata/name"));
    assertThat(texts(rule.path("verbs"))).containsExactly("patch");
    assertThat(pod.findValuesAsText("secretName")).contains(secret);
    return new SecretApi(
        "/api/v1/namespaces/" + NAMESPACE + "/secrets/" + secret, dir.resolve("account"));
  }

  private static List<JsonNode> objects(String file) throws IOException {
    return YAML.readerFor(JsonNode.class)
        .<JsonNode>readValues(FILES.resolve("kubernetes").resolve(file).toFile())
        .readAll();
  }

  /** Leaves out folders, as a secret does. */
  private static void copyFiles(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, to.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** All coordinators, and the first pod of every other set. */
  private List<Container> pods(int generation, SecretApi api) throws IOException {
    var pods = new ArrayList<Container>();
    for (String file : texts(objects("kustomization.yaml").getFirst().path("resources"))) {
      for (JsonNode set : objects(file)) {
        String name = set.at("/metadata/name").asText();
        int count = name.equals("coordinator") ? set.at("/spec/replicas").asInt() : 1;
        for (int i = 0; i < count && set.path("spec").has("template"); i++) {
          pods.add(pod(set.path("spec"), name + "-" + i, ip(generation, pods.size()), api));
        }
      }
    }
    return pods;
  }

  private Container pod(JsonNode set, String name, String ip, SecretApi api) {
    JsonNode container = set.at("/template/spec/containers/0");
    String args = String.join(" ", texts(container.path("args")));
    // A pod that listens on every address cannot share its port for nodes with the others here.
    String command =
        local(args.contains("--bind=0.0.0.0") ? args.replace(":9300", ":9500") : args)
            .replace("$(KUBERNETES_SERVICE_HOST)", SecretApi.HOST)
            .replace("$(KUBERNETES_SERVICE_PORT)", "" + api.port());
    for (JsonNode variable : container.path("env")) {
      String value =
          switch (variable.at("/valueFrom/fieldRef/fieldPath").asText()) {
            case "metadata.name" -> name;
            case "metadata.namespace" -> NAMESPACE;
            case "status.podIP" -> ip;
            case "spec.nodeName" -> "node-" + ip;
            case "metadata.labels['zone']" -> set.at("/template/metadata/labels/zone").asText();
            case "" -> variable.required("value").asText();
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

  private void init(List<Container> first, IntFunction<String> coordinator) throws IOException {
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
    copyFiles(settings().dir(), Files.createDirectory(dir.resolve("settings")));
  }

  private void found() throws IOException {
    start("disks");
    whenGreen(Request.put("/jobs/_doc/1", "{}"));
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
                      word.replace(
                              "/var/run/secrets/kubernetes.io/serviceaccount",
                              dir.resolve("account").toString())
                          .replace("/etc/evenkeel-tickets", dir.resolve("tickets").toString())
                          .replace("/etc/evenkeel", dir.resolve("settings").toString())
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
    return PORTS
        .matcher(text)
        .replaceAll(port -> "" + (ports.port() + Integer.parseInt(port.group(1)) - 2));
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
