package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DepartureTest extends EchoingServer {
  @Test
  void whatWasAcceptedIsAnsweredAndWhatComesTooLateIsRefused() throws Exception {
    try (var idle = new RawClient(server.port());
        var sending = new RawClient(server.port())) {
      assertThat(idle.head("GET /jobs/_doc/1").reply().status()).isEqualTo(200);
      sending
          .head(
              "POST /_echo",
              "Content-Type: application/json",
              "Content-Length: 2",
              "Expect: 100-continue")
          .reply();
      client.post("/_slow", "{}").head("GET /_large/0");
      CompletableFuture<RestResponse> write = held.take();
      assertThat(get("/_ready").status()).isEqualTo(200);

      CompletableFuture<Void> finished = beginToFinish();

      assertThat(get("/_ready").status()).isEqualTo(503);
      RawClient.Reply served = get("/jobs/_doc/7");
      assertThat(served.body()).isEqualTo("7");
      assertThat(served.headers()).containsEntry("connection", "close");
      nanos.set(Departure.NOTICE.toNanos());
      assertThat(get("/jobs/_doc/7").status()).isEqualTo(503);
      assertThat(finished).isNotDone();
      write.complete(RestResponse.text(201, "written"));
      assertThat(client.reply().status()).isEqualTo(201);
      assertThat(client.reply().status()).isEqualTo(200);
      assertThat(sending.send("{}").reply().body()).isEqualTo("{}");
      finished.join();
      assertThat(idle.isClosedByServer()).isTrue();
    }
  }

  @Test
  void aRequestThatNeverEndsIsToldToStopAndThenGivenUp() throws Exception {
    client.post("/_slow", "{}");
    var _ = held.take();
    CompletableFuture<Void> finished = beginToFinish();
    assertThat(departure.permit().state()).isEqualTo(Permit.State.HOLDS);

    nanos.set(Departure.LAST_WRITE.toNanos());
    assertThat(departure.permit().state()).isEqualTo(Permit.State.ENDED);
    assertThat(get("/_ready").body()).isEqualTo("no\n");
    assertThat(finished).isNotDone();

    nanos.set(Departure.LIMIT.toNanos());
    finished.join();
  }

  @Test
  void aProbeIsAnsweredWhenMemoryIsFull() throws IOException {
    var full = new MemoryBudget(100_000);
    full.new Claim().addRegardless(1_000_000);
    listen(full, LONG, LONG);

    assertThat(get("/jobs/_doc/1").status()).isEqualTo(429);
    assertThat(get("/_ready").status()).isEqualTo(200);
  }

  private CompletableFuture<Void> beginToFinish() {
    var finished = CompletableFuture.runAsync(() -> server.finish(() -> true), workers);
    while (!departure.hasBegun()) {
      Thread.onSpinWait();
    }
    return finished;
  }

  private RawClient.Reply get(String path) throws IOException {
    try (var other = new RawClient(server.port())) {
      return other.head("GET " + path).reply();
    }
  }
}
