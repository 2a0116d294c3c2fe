package io.evenkeel.tools.local;

import static io.evenkeel.tools.local.ReleaseFixture.LISTINGS;
import static io.evenkeel.tools.local.ReleaseFixture.id;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.Lifetime;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.coordinator.OlderMaps;
import io.evenkeel.map.Command;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Outcome;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.ReleaseFixture.Fate;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** If this fails after a change of format, teach the code the old one. Never remake a zip file. */
class EarlierReleasesIT {
  @TempDir Path dir;
  private ClusterClient client;

  static List<Path> releases() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("devtools/src/test/resources/releases"))) {
      return files.sorted().toList();
    }
  }

  static Stream<Path> releasesWithRepositories() {
    return Stream.of("2e4dda70.zip", "7b49efde.zip", "be0724e9.zip")
        .map(name -> Path.of("devtools/src/test/resources/releases", name));
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aFolderThatAnEarlierReleaseWroteOpensWhole(Path release) throws IOException {
    withFolder(
        release,
        cluster -> {
          cluster.up();

          assertEveryListingIsAsItWasLeft();
          assertSearchesFindThem();
          assertVersionsGoOn();
          assertThat(send("GET", "/_evenkeel/pinned", "").json().toString()).contains("welder");
          for (NodeFolder node : cluster.nodes()) {
            assertThat(node.log()).content().doesNotContain("damaged");
          }
        });
  }

  @ParameterizedTest
  @MethodSource("releasesWithRepositories")
  void itsFilteredAliasesTemplatesAndPipelinesStillApply(Path release) throws IOException {
    withFolder(
        release,
        cluster -> {
          cluster.up();

          long inOslo =
              IntStream.range(0, LISTINGS).filter(n -> n % 2 == 0 && Fate.of(n).isLive()).count();
          assertThat(send("GET", "/oslo/_count", "").json().path("count").asLong())
              .isEqualTo(inOslo);
          assertThat(send("GET", "/_search/pipeline/blend", "").status()).isEqualTo(200);
          send("PUT", "/daily-1", "").orThrow();
          JsonNode daily = send("GET", "/days", "").orThrow().json();
          assertThat(daily.at("/daily-1/mappings/properties/pay/type").asText()).isEqualTo("short");
        });
  }

  @ParameterizedTest
  @MethodSource("releasesWithRepositories")
  void itsRepositoryRestoresAndTakesFurtherSnapshots(Path release) throws IOException {
    withFolder(
        release,
        cluster -> {
          cluster.up();
          send("PUT", "/_snapshot/backups/third?wait_for_completion=true", "").orThrow();

          assertRestoresEverything("first", "{\"until\": \"latest\"}");
          assertRestoresEverything("second", "{}");
          assertRestoresEverything("third", "{}");
          assertVersionsGoOn();
        });
  }

  private void assertRestoresEverything(String snapshot, String options) throws IOException {
    send("DELETE", "/jobs", "").orThrow();
    String restore = "/_snapshot/backups/" + snapshot + "/_restore?wait_for_completion=true";
    send("POST", restore, options).orThrow();
    send("POST", "/jobs/_refresh", "").orThrow();

    assertEveryListingIsAsItWasLeft();
    assertSearchesFindThem();
  }

  @Test
  void anOlderMapAtTheFirstStartErasesNothing() throws IOException {
    withFolder(
        Path.of("devtools/src/test/resources/releases/d0e3946.zip"),
        cluster -> {
          var newest = new HashMap<Path, byte[]>();
          for (int i = 0; i < LocalCluster.COORDINATORS; i++) {
            Path log = cluster.node("coordinator-" + i).data().resolve("map.log");
            newest.put(log, Files.readAllBytes(log));
            OlderMaps.rollBack(log.getParent());
          }
          cluster.startAll();
          makeTheMapClimb(cluster);
          File serversLog = cluster.node("server-0").log().toFile();
          assertThat(
                  Wait.until(
                      Duration.ofSeconds(90),
                      () -> contentOf(serversLog).contains("is older than this store")))
              .isTrue();
          cluster.killAll();

          for (var log : newest.entrySet()) {
            Files.write(log.getKey(), log.getValue());
          }
          cluster.up();
          assertEveryListingIsAsItWasLeft();
        });
  }

  /**
   * That release took a definition with 51 filters and four listings, and then ended at every start
   * with a full stack. The folder is without its search index.
   */
  @Test
  void aFolderThatIsPastTheLimitsOfAnalysisStartsAndItsExportRestores() throws IOException {
    withFolder(
        Path.of("devtools/src/test/resources/d0e3946-past-limits.zip"),
        cluster -> {
          cluster.up();
          assertListingsPastTheLimitsAreIn("jobs");

          Path export = dir.resolve("jobs.jsonl.gz");
          String url = "--url=" + cluster.endpoint().urls().getFirst();
          Launcher.succeed("export", export, url, "--index=jobs");
          Launcher.succeed("load", export, url, "--index=copy");
          assertListingsPastTheLimitsAreIn("copy");
        });
  }

  /** A server that is slow to index these is named until it has. */
  private void assertListingsPastTheLimitsAreIn(String index) {
    String search = "/" + index + "/_search?allow_partial_search_results=false&_source=false&q=";
    assertThat(
            Wait.until(
                Duration.ofSeconds(90),
                () -> send("GET", search + "city:Leeds", "").json().findValues("_id").size() == 4))
        .isTrue();
    for (String field : List.of("tags", "mail", "long")) {
      assertThat(send("GET", search + field + ":nurse", "").json().findValuesAsText("_id"))
          .containsExactly(field);
    }
  }

  /**
   * An old map's version soon passes any that a store has seen. No request of a router makes a map
   * climb that no server has confirmed, so this sends commands as a node of its own.
   */
  private void makeTheMapClimb(LocalCluster cluster) throws IOException {
    ClusterConfig config = cluster.settings().cluster();
    var address = new Address("127.0.0.1", cluster.layout().routerPort(1));
    var node = new NodeConfig("climber", dir, address, address.host(), "machine", "zone", null);
    try (NettyNetwork network = NettyNetwork.open(config, node);
        var loop = new ThreadLoop("climber")) {
      var coordinators =
          new RemoteCoordinators(
              config, MapFollower.start(config, loop, network), loop, new Calls(network, loop));
      var pins = new AtomicInteger();
      BooleanSupplier climbed =
          () -> {
            var pin = new Command.PinWords(List.of("word" + pins), List.of());
            return coordinators.submit(pin).join() instanceof Outcome.Applied
                && pins.incrementAndGet() == 100;
          };
      assertThat(Wait.until(Duration.ofSeconds(90), climbed)).isTrue();
    }
  }

  private void assertEveryListingIsAsItWasLeft() throws IOException {
    for (int number = 0; number < LISTINGS; number++) {
      Fate fate = Fate.of(number);
      Response reply = send("GET", "/jobs/_doc/" + id(number), "");
      assertThat(reply.status()).as(id(number)).isEqualTo(fate.isLive() ? 200 : 404);
      if (fate.isLive()) {
        String source = ReleaseFixture.source(number, fate == Fate.EDITED);
        assertThat(reply.json().get("_source")).isEqualTo(ClientJson.MAPPER.readTree(source));
        assertThat(reply.json().path("_version").asLong()).isEqualTo(fate.lastVersion());
      }
    }
  }

  private void assertSearchesFindThem() {
    assertFinds("{'match_all': {}}", _ -> true);
    assertFinds("{'match_phrase': {'title': 'line cook'}}", n -> Fate.of(n) != Fate.EDITED);
    assertFinds("{'term': {'urgent': true}}", n -> Fate.of(n) == Fate.EDITED);
    assertFinds("{'match': {'body': 'Küche.'}}", n -> n % 12 != 0);
    assertFinds("{'term': {'city': 'Zürich'}}", n -> n % 2 == 1);
    assertFinds("{'range': {'pay': {'lt': 1100}}}", n -> n < 100);
    assertFinds("{'range': {'posted': {'gte': '2026-01-21'}}}", n -> n % 28 >= 20);
    assertFinds("{'geo_distance': {'distance': '9km', 'place': '60,8'}}", n -> n % 2 == 0);
  }

  private void assertFinds(String query, IntPredicate matches) {
    List<String> ids =
        IntStream.range(0, LISTINGS)
            .filter(number -> Fate.of(number).isLive() && matches.test(number))
            .mapToObj(ReleaseFixture::id)
            .toList();
    String body = "{'size': %d, 'query': %s}".formatted(LISTINGS, query).replace('\'', '"');
    JsonNode answer = send("POST", "/jobs/_search", body).orThrow().json();

    assertThat(answer.findValuesAsText("_id")).as(query).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(answer.at("/hits/total/value").asInt()).as(query).isEqualTo(ids.size());
  }

  private void assertVersionsGoOn() {
    for (int number = 0; number < LISTINGS; number++) {
      Fate fate = Fate.of(number);
      String path = "/jobs/_doc/" + id(number);
      if (fate == Fate.EXTERNAL || fate == Fate.EXTERNAL_DELETED) {
        String late = path + "?version_type=external&version=" + fate.lastVersion();
        assertThat(send("PUT", late, "{}").status()).as(late).isEqualTo(409);
      } else if (fate == Fate.EDITED) {
        assertThat(send("PUT", path, "{}").json().path("_version").asLong()).isEqualTo(3);
      }
    }
  }

  private Response send(String method, String path, String body) {
    return client.send(Request.of(method, path, body));
  }

  private interface Steps {
    void run(LocalCluster cluster) throws IOException;
  }

  /** Unpacks a stopped cluster onto free ports, and kills whatever the steps leave running. */
  private void withFolder(Path zip, Steps steps) throws IOException {
    unzip(zip);
    try (PortBlock ports = PortBlock.claim()) {
      moveTo(ports.port());
      LocalCluster cluster = LocalCluster.open(dir, Lifetime.BRIEF);
      try (var opened = new ClusterClient(cluster.endpoint())) {
        client = opened;
        steps.run(cluster);
      } finally {
        cluster.killAll();
      }
    }
  }

  private void unzip(Path zip) throws IOException {
    try (var in = new ZipInputStream(Files.newInputStream(zip))) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        Path file = dir.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(in, file);
      }
    }
  }

  /** Only the settings change. Servers give the coordinators their new addresses as they join. */
  private void moveTo(int port) throws IOException {
    var local = (ObjectNode) ClientJson.MAPPER.readTree(dir.resolve("local.json").toFile());
    JsonNode cluster = ClientJson.MAPPER.readTree(dir.resolve("cluster.json").toFile());
    int shift = port - local.path("port").asInt();
    local.put("port", port);
    for (JsonNode address : cluster.path("coordinators")) {
      ((ObjectNode) address).put("port", address.path("port").asInt() + shift);
    }
    ClientJson.MAPPER.writeValue(dir.resolve("local.json").toFile(), local);
    ClientJson.MAPPER.writeValue(dir.resolve("cluster.json").toFile(), cluster);
  }
}
