package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DatedReadsTest extends EchoingServer {
  private static final long STALL_MILLIS = 100;

  @Test
  void aWriteAfterSearchesIsDatedByItsComingAndNotByItsReading() throws Exception {
    try (var other = new RawClient(server.port())) {
      for (int i = 0; i < 20; i++) {
        client.post("/_echo", "{}").reply();
      }
      other.head("GET /_stall");
      var stall = held.take();
      client.head("POST /_age");
      Thread.sleep(2 * STALL_MILLIS);
      stall.complete(RestResponse.text(200, ""));

      assertThat(Long.parseLong(client.reply().body())).isGreaterThan(STALL_MILLIS);
    }
  }

  @Test
  void aWriteAmongSearchesIsNotDatedByAnEarlierRequest() throws Exception {
    client.head("POST /_age").reply();
    Thread.sleep(2 * STALL_MILLIS);
    long startNanos = System.nanoTime();
    for (int i = 0; i < 20; i++) {
      client.post("/_echo", "{}").reply();
    }

    long ageMillis = Long.parseLong(client.head("POST /_age").reply().body());

    assertThat(ageMillis).isLessThan((System.nanoTime() - startNanos) / 1_000_000 + STALL_MILLIS);
  }
}
