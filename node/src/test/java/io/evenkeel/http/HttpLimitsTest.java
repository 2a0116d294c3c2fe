package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.MemoryBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No client takes more than its share of memory, time or connections. */
class HttpLimitsTest extends EchoingServer {
  private static final Duration SHORT = Duration.ofMillis(300);

  @Test
  void oversizedBodiesAreRefusedAndTheConnectionLivesOn() throws IOException {
    assertThat(client.post("/_echo", " ".repeat(LIMIT + 1)).reply().status()).isEqualTo(413);
    assertThat(
            client
                .post("/_echo", gzip(new byte[50_000_000]), "Content-Encoding: gzip")
                .reply()
                .status())
        .isEqualTo(413);
    client.head("POST /_echo", "Content-Type: application/json", "Transfer-Encoding: chunked");
    client.send("80000\r\n").send(new byte[0x80000]).send("\r\n0\r\n\r\n");
    assertThat(client.reply().status()).isEqualTo(413);

    assertThat(client.post("/_echo", "1").reply().body()).isEqualTo("1");
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aFullBudgetRefusesLargeBodiesButNotSmallOnes() throws Exception {
    try (var other = new RawClient(server.port());
        var third = new RawClient(server.port())) {
      other.post("/_slow", " ".repeat(LIMIT));
      var holder = held.take();
      third.post("/_slow", " ".repeat(LIMIT));
      var secondHolder = held.take();

      assertThat(client.post("/_echo", "1".repeat(LIMIT)).reply().status()).isEqualTo(429);
      assertThat(client.post("/_echo", "1").reply().status()).isEqualTo(200);
      holder.complete(RestResponse.text(200, ""));
      other.reply();
      secondHolder.complete(RestResponse.text(200, ""));
      third.reply();
    }
    assertThat(client.post("/_echo", "1".repeat(LIMIT)).reply().status()).isEqualTo(200);
  }

  @Test
  void aClientThatLeavesMidBodyGivesItsBytesBack() throws Exception {
    client
        .head("POST /_echo", "Content-Type: application/json", "Content-Length: 2000")
        .send(new byte[1000]);
    while (budget.usedBytes() < 2000) {
      Thread.sleep(5);
    }
    client.close();
    awaitUsed(0);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void continueIsSentOnlyForABodyThatWillBeRead() throws IOException {
    client.head(
        "POST /_echo",
        "Content-Type: application/json",
        "Content-Length: 1",
        "Expect: 100-continue");
    assertThat(client.reply().status()).isEqualTo(100);
    assertThat(client.send("7").reply().body()).isEqualTo("7");

    client.head(
        "POST /_echo",
        "Content-Type: application/json",
        "Content-Length: 9999999999",
        "Expect: 100-continue");
    assertThat(client.reply().status()).isEqualTo(413);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void aResponseCountsAgainstTheBudgetUnlessItReportsAWrite() throws IOException {
    assertThat(client.head("GET /_large/1").reply().status()).isEqualTo(413);
    assertThat(client.head("POST /_large/1").reply().body()).hasSizeGreaterThan(1 << 20);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void clientsThatDoNotReadHoldOnlyTheBudget() throws Exception {
    listen(new MemoryBudget(50 << 20), LONG, LONG);
    client.head("GET /_large/30").replyWithoutBody();
    try (var other = new RawClient(server.port())) {
      assertThat(other.head("GET /_large/30").reply().status()).isEqualTo(429);
    }
  }

  @Test
  void andAreCutOff() throws Exception {
    var memory = new MemoryBudget(50 << 20);
    listen(memory, SHORT.multipliedBy(10), LONG);
    assertThat(client.head("GET /_large/30").replyWithoutBody().status()).isEqualTo(200);
    try (var other = new RawClient(server.port())) {
      while (memory.usedBytes() > 0) {
        Thread.sleep(5);
      }
      assertThat(other.head("GET /_large/30").reply().body()).hasSizeGreaterThan(30 << 20);
    }
  }

  /** Linux reports room in a socket only once a third of its megabytes have left. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aClientThatReadsSlowlyButSteadilyGetsItsWholeResponse() throws Exception {
    listen(new MemoryBudget(200 << 20), Duration.ofSeconds(6), LONG);
    RawClient.Reply head = client.head("GET /_large/20").replyWithoutBody();
    int left = Integer.parseInt(head.headers().get("content-length"));

    for (int tenth = 0; tenth < 80; tenth++) {
      left -= client.take(10_000);
      Thread.sleep(100);
    }

    assertThat(client.take(left)).isEqualTo(left);
  }

  @Test
  void aPipelineOfRefusalsThatNobodyReadsIsStoppedAndCutOff() throws IOException {
    listen(budget, SHORT, LONG);
    String refused = "GET /_nowhere HTTP/1.1\r\n\r\n".repeat(1000);

    assertThatThrownBy(
            () -> {
              for (long sent = 0; sent < 64 << 20; sent += refused.length()) {
                client.send(refused);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @CsvSource({"''", "GET /jobs/_doc/1 HT", "'GET / HTTP/1.1\r\nHost: localhost\r\n'"})
  void aClientThatNeverFinishesItsHeadersIsCutOff(String begun) throws IOException {
    listen(budget, SHORT, LONG);
    if (!begun.isEmpty()) {
      client.head("GET /jobs/_doc/1").reply();
    }
    assertThat(client.send(begun).isClosedByServer()).isTrue();
  }

  @Test
  void anIdleConnectionIsClosedButNotOneThatWaitsForItsAnswer() throws Exception {
    listen(budget, SHORT, SHORT);
    client.head("GET /_slow");
    var slow = held.take();
    Thread.sleep(SHORT.multipliedBy(3));
    slow.complete(RestResponse.text(200, "late"));

    assertThat(client.reply().body()).isEqualTo("late");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void aLateBodyGetsA408() throws IOException {
    listen(budget, SHORT, SHORT);
    client.head("POST /_echo", "Content-Type: application/json", "Content-Length: 2").send("1");

    assertThat(client.reply().status()).isEqualTo(408);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void renderingStopsAtItsTimeLimit() throws IOException {
    routes =
        List.of(
            Route.immediate(
                    "endless",
                    Role.READ,
                    _ ->
                        RestResponse.json(
                            200,
                            json -> {
                              while (true) {
                                json.flush();
                              }
                            }))
                .on("GET", "/"));
    listen(budget, LONG, SHORT);

    assertThat(client.head("GET /").reply().body()).contains("was not ready within");
  }

  @Test
  void aConnectionPastTheLimitIsClosed() throws IOException {
    client.head("GET /jobs/_doc/1").reply();
    var others = new ArrayList<RawClient>();
    for (int i = 1; i < CONNECTIONS; i++) {
      others.add(new RawClient(server.port()));
      assertThat(others.getLast().head("GET /jobs/_doc/1").reply().status()).isEqualTo(200);
    }
    try (var extra = new RawClient(server.port())) {
      assertThat(extra.isClosedByServer()).isTrue();
    }
    IOUtils.close(others);
  }

  private void awaitUsed(long bytes) throws InterruptedException {
    while (budget.usedBytes() != bytes) {
      Thread.sleep(5);
    }
  }
}
