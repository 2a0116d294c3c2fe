package io.evenkeel.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A socket that listens and never accepts is what a frozen router leaves. */
@Timeout(120)
class ClusterClientTest {
  private static final Request PATIENT = Request.get("/jobs").withTimeout(Duration.ofSeconds(30));
  private static final Request HASTY = PATIENT.withTimeout(Duration.ofSeconds(1));

  @Test
  void afterOneTimeoutNoFrozenRouterIsAskedAgain() throws IOException {
    try (ServerSocket one = listen();
        ServerSocket two = listen();
        var well = new StubServer((_, _) -> Reply.json(200, "{}"));
        var client = new ClusterClient(Endpoint.of(List.of(url(one), url(two), well.url())))) {
      assertThatThrownBy(() -> client.send(HASTY)).isInstanceOf(CommandException.class);

      assertThat(IntStream.range(0, 6)).allMatch(_ -> client.send(PATIENT).ok());
    }
  }

  @Test
  void aCommandNeverAsksARouterThatWasFrozenFromItsStart() throws IOException {
    try (ServerSocket frozen = listen();
        var well = new StubServer((_, _) -> Reply.json(200, "{}"));
        var client = ClusterClient.wary(Endpoint.of(List.of(url(frozen), well.url())))) {
      assertThat(IntStream.range(0, 4)).allMatch(_ -> client.send(PATIENT).ok());
    }
  }

  @Test
  void aRouterThatThawsHasItsTurnsAgain() throws IOException {
    var thaw = new CompletableFuture<Reply>();
    try (var frozen = new StubServer((_, _) -> thaw.join());
        var well = new StubServer((_, _) -> Reply.json(200, "{}"));
        var client = ClusterClient.wary(Endpoint.of(List.of(frozen.url(), well.url())))) {
      try {
        assertThat(client.send(PATIENT).status()).isEqualTo(200);
      } finally {
        thaw.complete(Reply.json(202, "{}"));
      }

      assertThat(Wait.until(Duration.ofMinutes(1), () -> client.send(PATIENT).status() == 202))
          .isTrue();
    }
  }

  @Test
  void aRouterThatTimedOutRestsThoughItAnswersProbes() throws IOException {
    var never = new CompletableFuture<Reply>();
    try (var flaky =
            new StubServer(
                (path, _) -> path.equals("/jobs") ? never.join() : Reply.json(202, "{}"));
        var well = new StubServer((_, _) -> Reply.json(200, "{}"));
        var client = new ClusterClient(Endpoint.of(List.of(flaky.url(), well.url())))) {
      try {
        assertThatThrownBy(() -> client.send(HASTY)).isInstanceOf(CommandException.class);
      } finally {
        never.complete(Reply.json(202, "{}"));
      }

      assertThat(IntStream.range(0, 50)).allMatch(_ -> client.send(PATIENT).status() == 200);
    }
  }

  @Test
  void aReplyThatStopsPartWayTimesOut() throws IOException {
    try (ServerSocket router = listen();
        var client = new ClusterClient(Endpoint.of(List.of(url(router))))) {
      Request request = PATIENT.withTimeout(Duration.ofSeconds(5));
      var reply =
          CompletableFuture.supplyAsync(() -> client.send(request), Thread.ofVirtual()::start);
      try (Socket link = router.accept()) {
        link.getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(UTF_8));

        assertThat(reply)
            .failsWithin(Duration.ofMinutes(1))
            .withThrowableThat()
            .withMessageContaining("did not answer in time");
      }
    }
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  private static URI url(ServerSocket socket) {
    return URI.create("http://127.0.0.1:" + socket.getLocalPort());
  }
}
