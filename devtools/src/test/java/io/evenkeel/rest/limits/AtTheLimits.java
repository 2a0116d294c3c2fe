package io.evenkeel.rest.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes each kind of query, aggregation, field, token filter and endpoint to its limits, alone and
 * several at once, on nodes with small heaps. Each must be answered, or refused for a limit that is
 * named. No node may end, a cheap search beside it must be answered, and its room must be given
 * back. The subclasses each have a cluster, so that they can run side by side.
 */
abstract class AtTheLimits {
  private static final Map<String, String> SEARCHES = HardSearches.all();
  private static final int AT_ONCE = 4;
  private static final long MOST_LEFT_BYTES = 64 << 20;
  private static final int MOST_TRIES = 600;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Request CHEAP = Request.get("/jobs/_count?q=board:a");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static PortBlock ports;
  static ClusterClient client;

  @BeforeAll
  static void start() throws IOException {
    ports = PortBlock.claim();
    var small = Map.of("EVENKEEL_JAVA_OPTS", "-Xmx256m -Devenkeel.searchCpuMillis=2000");
    Launcher.runWith(small, "up", "--dir", dir, "--servers", 3, "--port", ports.port());
    client =
        new ClusterClient(Endpoint.of(List.of(URI.create("http://127.0.0.1:" + ports.port()))));
    client.send(Request.put("/jobs", json(HardSearches.DEFINITION))).orThrow();
    var random = new Random(1);
    for (int n = 0; n < HardSearches.LISTINGS; n++) {
      untilServed(Request.put("/jobs/_doc/" + n, json(HardSearches.listing(n, random))));
    }
    for (int n = 0; n < HardSearches.LARGE_LISTINGS; n++) {
      untilServed(Request.put("/jobs/_doc/large" + n, json(HardSearches.LARGE_LISTING)));
    }
    untilServed(Request.post("/jobs/_refresh"));
  }

  @AfterAll
  static void stop() throws IOException {
    try {
      assertThat(LiveHeap.bytesOf(dir.resolve("nodes/router-0")))
          .as("what the requests have left on the router's heap")
          .isLessThan(MOST_LEFT_BYTES);
    } finally {
      Launcher.run("down", "--dir", dir);
      client.close();
      ports.close();
    }
  }

  @AfterEach
  void everyNodeStillAnswers() throws IOException {
    try (Stream<Path> nodes = Files.list(dir.resolve("nodes"))) {
      assertThat(nodes)
          .allSatisfy(node -> assertThat(node.resolve("log")).content().doesNotContain("OutOf"));
    }
    assertThat(untilServed(CHEAP).json().path("count").asInt()).isEqualTo(HardSearches.LISTINGS);
  }

  static void trySearch(String kind) {
    tryAloneAndAtOnce(search("jobs", SEARCHES.get(kind)));
    untilServed(search("jobs", HardSearches.ROOMY));
  }

  static List<String> searchKinds(Predicate<String> which) {
    return SEARCHES.keySet().stream().filter(which).toList();
  }

  static void tryAloneAndAtOnce(Request request) {
    tryAloneAndAtOnce(request, AtTheLimits::assertAnsweredOrRefused);
  }

  static void tryAloneAndAtOnce(Request request, Consumer<Response> check) {
    for (int copies : List.of(1, AT_ONCE)) {
      var sent = Stream.generate(() -> client.sendAsync(request)).limit(copies).toList();
      while (!sent.stream().allMatch(CompletableFuture::isDone)) {
        assertAnsweredOrRefused(client.send(CHEAP));
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      sent.forEach(response -> check.accept(response.join()));
    }
  }

  static void assertAnsweredOrRefused(Response response) {
    if (response.status() >= 300) {
      assertThat(response.status()).as(response.reason()).isIn(400, 413, 429);
    }
    if (response.status() == 400) {
      assertThat(response.reason())
          .containsPattern(
              "limited to|more than|too many|larger than|longer than|go backwards|may hold|is full");
    }
  }

  /** Work that was refused on one server may still be ending on another. */
  static Response untilServed(Request request) {
    Response response = client.send(request);
    for (int tries = 1; response.status() == 429 && tries < MOST_TRIES; tries++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      response = client.send(request);
    }
    return response.orThrow();
  }

  static Request search(String index, String fields) {
    return Request.post("/" + index + "/_search", json("{" + fields + "}"));
  }

  static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
