package io.evenkeel.rest.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Takes each kind of query, aggregation, field and token filter to its limits, alone and several at
 * once, on nodes with small heaps. Each must be answered, or refused for a limit that is named. No
 * node may end, a cheap search beside it must be answered, and its room must be given back.
 */
class LimitsIT {
  private static final Map<String, String> SEARCHES = HardSearches.all();
  private static final Map<String, HardListings.Case> LISTINGS = HardListings.all();
  static final Set<String> SEARCH_KINDS = SEARCHES.keySet();
  static final Set<String> LISTING_KINDS = LISTINGS.keySet();

  private static final int AT_ONCE = 4;
  private static final int MOST_TRIES = 600;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Request CHEAP = Request.get("/jobs/_count?q=board:a");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static PortBlock ports;
  private static ClusterClient client;

  @BeforeAll
  static void start() throws IOException {
    ports = PortBlock.claim();
    up();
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

  private static void up() {
    var small = Map.of("EVENKEEL_JAVA_OPTS", "-Xmx256m -Devenkeel.searchCpuMillis=2000");
    Launcher.runWith(small, "up", "--dir", dir, "--servers", 3, "--port", ports.port());
  }

  /** Starts it again if it has ended, so that the other kinds are still tried. */
  private static void assertTheRouterHadRoom() throws IOException {
    Path log = dir.resolve("nodes/router-0/log");
    boolean ended = Files.readString(log).contains("OutOfMemoryError");
    if (ended) {
      Launcher.run("down", "--dir", dir);
      Files.delete(log);
      up();
    }
    assertThat(ended).as("the router ran out of memory").isFalse();
  }

  @AfterAll
  static void stop() throws IOException {
    Launcher.run("down", "--dir", dir);
    client.close();
    ports.close();
  }

  @AfterEach
  void everyNodeStillAnswers() throws IOException {
    try (Stream<Path> nodes = Files.list(dir.resolve("nodes"))) {
      assertThat(nodes)
          .allSatisfy(node -> assertThat(node.resolve("log")).content().doesNotContain("OutOf"));
    }
    assertThat(untilServed(CHEAP).json().path("count").asInt()).isEqualTo(HardSearches.LISTINGS);
  }

  @ParameterizedTest
  @FieldSource("SEARCH_KINDS")
  @KnownBug(
      value = "hard-searches-end-a-small-router",
      failsAt = "the router ran out of memory",
      sometimes = true)
  void aSearchIsAnsweredOrRefused(String kind) throws IOException {
    try {
      tryAloneAndAtOnce(search("jobs", SEARCHES.get(kind)));
      untilServed(search("jobs", HardSearches.ROOMY));
    } finally {
      assertTheRouterHadRoom();
    }
  }

  @ParameterizedTest
  @FieldSource("LISTING_KINDS")
  void aListingIsIndexedOrRefused(String kind) {
    HardListings.Case hard = LISTINGS.get(kind);
    String index = kind.replace(' ', '-');
    client.send(Request.put("/" + index, json(hard.definition()))).orThrow();
    try {
      for (String value : hard.values()) {
        tryAloneAndAtOnce(Request.post("/" + index + "/_doc", json("{'f':" + value + "}")));
      }
      untilServed(Request.post("/" + index + "/_refresh"));
      tryAloneAndAtOnce(search(index, "'size':1,'fields':['*']"));
    } finally {
      client.send(Request.delete("/" + index));
    }
  }

  private static void tryAloneAndAtOnce(Request request) {
    for (int copies : List.of(1, AT_ONCE)) {
      var sent = Stream.generate(() -> client.sendAsync(request)).limit(copies).toList();
      while (!sent.stream().allMatch(CompletableFuture::isDone)) {
        assertAnsweredOrRefused(client.send(CHEAP));
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      sent.forEach(response -> assertAnsweredOrRefused(response.join()));
    }
  }

  private static void assertAnsweredOrRefused(Response response) {
    if (response.status() >= 300) {
      assertThat(response.status()).as(response.reason()).isIn(400, 413, 429);
    }
    if (response.status() == 400) {
      assertThat(response.reason())
          .containsPattern(
              "limited to|more than|too many|larger than|longer than|go backwards|may hold");
    }
  }

  /** Work that was refused on one server may still be ending on another. */
  private static Response untilServed(Request request) {
    Response response = client.send(request);
    for (int tries = 1; response.status() == 429 && tries < MOST_TRIES; tries++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      response = client.send(request);
    }
    return response.orThrow();
  }

  private static Request search(String index, String fields) {
    return Request.post("/" + index + "/_search", json("{" + fields + "}"));
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
