package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Clock;
import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The bounds of a request hold whatever delays it, and are close if it is small and alone. */
class DatedReadsTest extends EchoingServer {
  private static final Duration WAIT = Duration.ofMillis(200);

  /** The kernel's ticks are shorter than this. */
  private static final long TICKS_NANOS = Duration.ofMillis(25).toNanos();

  @Test
  void aSmallWriteThatWaitsOutAStallIsDatedByItsComing() throws Exception {
    client.post("/_echo", "{}").reply();
    var stall = stall();
    Thread.sleep(WAIT);
    long before = now();
    client.head("POST /_bounds");
    long after = now();
    endAfterAWait(stall);

    Arrived came = bounds(client);
    assertThat(came.earliestNanos()).isBetween(before - TICKS_NANOS, after);
    assertThat(came.latestNanos()).isBetween(before, after + TICKS_NANOS);
  }

  @Test
  void aServerThatStopsPollingStillAnswersWithTrueBounds() throws Exception {
    server.stopPolling();
    client.post("/_echo", "{}").reply();
    Thread.sleep(WAIT);
    long before = now();
    client.head("POST /_bounds");
    long after = now();

    Arrived came = bounds(client);
    assertThat(came.earliestNanos()).isLessThanOrEqualTo(after);
    assertThat(came.latestNanos()).isGreaterThanOrEqualTo(before);
  }

  @Test
  void itDoesNotTakeTheDateOfARequestBehindIt() throws Exception {
    client.post("/_echo", "{}").reply();
    var stall = stall();
    client.head("POST /_bounds");
    long sent = now();
    Thread.sleep(WAIT);
    client.post("/_echo", "{}");
    endAfterAWait(stall);

    assertThat(bounds(client).earliestNanos()).isLessThan(sent);
  }

  @Test
  void norThatOfTheFirstBytesOfOne() throws Exception {
    client.post("/_echo", "{}").reply();
    var stall = stall();
    client.head("POST /_bounds");
    long sent = now();
    Thread.sleep(WAIT);
    client.send("GET /_e");
    endAfterAWait(stall);

    assertThat(bounds(client).earliestNanos()).isLessThan(sent);
  }

  @Test
  void aLargeOneMayHaveComeBeforeItsLastSegment() throws Exception {
    client.post("/_echo", "{}").reply();
    var stall = stall();
    client
        .head("POST /_bounds", "content-type: application/json", "content-length: 40001")
        .send("x".repeat(40_000));
    long sent = now();
    Thread.sleep(WAIT);
    client.send("x");
    endAfterAWait(stall);

    assertThat(bounds(client).earliestNanos()).isLessThan(sent);
  }

  /** So a write that its client finished during the stall, through another router, refuses it. */
  @Test
  @KnownBug(value = "own-last-write-refuses-a-large-one", failsAt = "its earliest time")
  void butOneThatCameWholeIsNotDatedByTheStartOfTheStall() throws Exception {
    client.post("/_echo", "{}").reply();
    var stall = stall();
    Thread.sleep(WAIT);
    long before = now();
    client.post("/_bounds", "x".repeat(40_000));
    endAfterAWait(stall);

    assertThat(bounds(client).earliestNanos())
        .as("its earliest time")
        .isGreaterThan(before - TICKS_NANOS);
  }

  @Test
  void aSlowBodyLastsFromItsHeadToItsEnd() throws Exception {
    client.head("POST /_bounds", "content-type: application/json", "content-length: 2");
    long begun = now();
    Thread.sleep(WAIT);
    long ending = now();
    client.send("{}");

    Arrived came = bounds(client);
    assertThat(came.earliestNanos()).isLessThan(begun + WAIT.toNanos() / 2);
    assertThat(came.latestNanos()).isGreaterThan(ending);
  }

  @Test
  void aLargeWriteIsNotDatedByAnEarlierRequestOnItsConnection() throws Exception {
    long first = bounds(client.post("/_bounds", "{}")).latestNanos();
    try (var other = new RawClient(server.port())) {
      for (int i = 0; i < 5; i++) {
        other.post("/_echo", "{}").reply();
      }
    }

    Arrived came = bounds(client.post("/_bounds", "x".repeat(40_000)));

    assertThat(came.earliestNanos()).isGreaterThan(first);
  }

  /** Holds up the thread that serves every connection. */
  private CompletableFuture<RestResponse> stall() throws Exception {
    try (var other = new RawClient(server.port())) {
      other.head("GET /_stall");
      return held.take();
    }
  }

  private static void endAfterAWait(CompletableFuture<RestResponse> stall) throws Exception {
    Thread.sleep(WAIT);
    stall.complete(RestResponse.text(200, ""));
  }

  private static Arrived bounds(RawClient asker) throws IOException {
    String[] both = asker.reply().body().split(" ", -1);
    return new Arrived(Long.parseLong(both[0]), Long.parseLong(both[1]), 0);
  }

  private static long now() {
    return Clock.SYSTEM.nowNanos();
  }
}
