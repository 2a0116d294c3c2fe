package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The costliest requests and the worst clients, against nodes with heaps of 160 MiB. */
class SmallHeapIT {
  private static final int LISTINGS = 600;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static PortBlock ports;
  private static ClusterClient client;

  @BeforeAll
  static void start() throws IOException {
    ports = PortBlock.claim();
    var heap = Map.of("EVENKEEL_JAVA_OPTS", "-Xmx160m");
    Launcher.runWith(heap, "up", "--dir", dir, "--servers", 3, "--port", ports.port());
    client =
        new ClusterClient(Endpoint.of(List.of(URI.create("http://127.0.0.1:" + ports.port()))));
    String listing =
        "{\"index\":{}}\n{\"title\":\"staff nurse\",\"text\":\"%s\"}\n"
            .formatted("caring for patients ".repeat(1000));
    for (int i = 0; i < LISTINGS; i += 100) {
      client.send(Request.ndjson("/jobs/_bulk?refresh", listing.repeat(100))).orThrow();
    }
  }

  @AfterAll
  static void stop() throws IOException {
    Launcher.run("down", "--dir", dir);
    client.close();
    ports.close();
  }

  @AfterEach
  void everyNodeStillAnswers() throws IOException {
    Response page = client.send(Request.get("/jobs/_search?q=nurse")).orThrow();
    assertThat(page.json().at("/hits/total/value").asInt()).isEqualTo(LISTINGS);
    try (Stream<Path> nodes = Files.list(dir.resolve("nodes"))) {
      assertThat(nodes)
          .allSatisfy(node -> assertThat(node.resolve("log")).content().doesNotContain("OutOf"));
    }
  }

  @Test
  void manyLargePatternsAreRefusedAndAFewAreAnswered() {
    assertThat(atOnce(4, wildcards(120))).containsOnly(400);
    assertThat(atOnce(16, wildcards(3))).contains(200).isSubsetOf(200, 429);
  }

  @Test
  void aMultiSearchEndsWhenItsResponseOutgrowsTheMemory() {
    Request request = Request.ndjson("/jobs/_msearch", "{}\n{\"size\":300}\n".repeat(1000));

    assertThat(atOnce(1, request)).containsOnly(413);
    assertThat(atOnce(4, request)).isSubsetOf(413, 429);
  }

  @Test
  void clientsThatNeverReadALargePageDoNotStopSmallOnes() throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 75; i++) {
        var socket = new Socket(InetAddress.getLoopbackAddress(), ports.port());
        sockets.add(socket);
        socket.getOutputStream().write("GET /_search?size=500 HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isIn("HTTP/1.1 200", "HTTP/1.1 429");
      }
      assertThat(atOnce(1, Request.get("/_search?size=2"))).containsOnly(200);
    } finally {
      IOUtils.close(sockets);
    }
  }

  @Test
  void manyLargePagesAtOnceAreAnsweredOrRefused() {
    assertThat(atOnce(75, Request.get("/_search?size=500"))).isSubsetOf(200, 429);
    assertThat(atOnce(400, Request.get("/_search?size=45"))).isSubsetOf(200, 429);
  }

  @Test
  void deepPipelinesOfLargePagesAreAnsweredOrRefused() throws IOException {
    byte[] pipeline = "GET /_search?size=600 HTTP/1.1\r\n\r\n".repeat(100).getBytes(UTF_8);
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 75; i++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), ports.port()));
        sockets.getLast().getOutputStream().write(pipeline);
      }
      for (Socket socket : sockets) {
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isIn("HTTP/1.1 200", "HTTP/1.1 429");
      }
    } finally {
      IOUtils.close(sockets);
    }
  }

  @Test
  void searchesWithHugeAnswersAreRefusedByName() {
    String mappings =
        "{'mappings':{'properties':{'skills':{'type':'keyword'},'refs':{'type':'long'},'link':{'type':'keyword'}}}}";
    client.send(Request.put("/wide", mappings.replace('\'', '"'))).orThrow();
    String skills = IntStream.range(0, 60).boxed().toList().toString();
    for (int bulk = 0; bulk < 15; bulk++) {
      var listings = new StringBuilder();
      for (int i = 100 * bulk; i < 100 * bulk + 100; i++) {
        String refs = IntStream.range(20 * i, 20 * i + 20).boxed().toList().toString();
        listings.append(
            "{\"index\":{}}\n{\"skills\":%s,\"refs\":%s,\"link\":\"%s\"}\n"
                .formatted(skills, refs, i + "x".repeat(20_000)));
      }
      client.send(Request.ndjson("/wide/_bulk?refresh", listings.toString())).orThrow();
    }
    String bySkill = "'aggs':{'a':{'terms':{'field':'skills',%s},%s}}";
    String distinct = "'aggs':{'a':{'cardinality':{'field':'refs'}}}";

    for (String huge :
        List.of(
            bySkill.formatted("'size':60", bySkill.formatted("'size':60", distinct)),
            "'aggs':{'a':{'terms':{'field':'link','size':10000}}}",
            "'size':1500,'sort':[" + "'link',".repeat(15) + "'link']")) {
      Response refused = client.send(searchWide(huge));
      assertThat(refused.status()).as(huge).isEqualTo(400);
      assertThat(refused.reason()).containsPattern("is limited to \\d+ MiB");
    }
    Request large = searchWide("'size':0," + bySkill.formatted("'include':'[12].'", distinct));
    assertThat(atOnce(200, large)).isSubsetOf(200, 429);
    assertThat(atOnce(1, searchWide(distinct))).containsOnly(200);
    assertThat(
            atOnce(
                1,
                searchWide(
                    "'aggs':{'a':{'terms':{'field':'link','shard_size':10,'exclude':['a']}}}")))
        .containsOnly(200);
    client.send(Request.delete("/wide")).orThrow();
  }

  @Test
  void theKeysOfRefusedSearchesAreNotKept() {
    for (int request = 0; request < 200; request++) {
      String prefix = request + "k".repeat(49_000);
      String keys =
          IntStream.range(0, 20)
              .mapToObj(key -> '"' + prefix + key + "\":1")
              .collect(Collectors.joining(",", "{", "}"));
      assertThat(client.send(Request.post("/jobs/_search", keys)).status()).isEqualTo(400);
    }
  }

  private static Request searchWide(String fields) {
    return Request.post("/wide/_search", "{" + fields.replace('\'', '"') + "}");
  }

  private static Request wildcards(int count) {
    return Request.post(
        "/jobs/_search",
        IntStream.range(0, count)
            .mapToObj(i -> "{\"wildcard\":{\"text\":\"*%c??????????\"}}".formatted('a' + i % 26))
            .collect(Collectors.joining(",", "{\"query\":{\"bool\":{\"should\":[", "]}}}")));
  }

  private static List<Integer> atOnce(int count, Request request) {
    List<CompletableFuture<Integer>> statuses =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> client.send(request).status(), Thread::startVirtualThread))
            .limit(count)
            .toList();
    return statuses.stream().map(CompletableFuture::join).toList();
  }
}
