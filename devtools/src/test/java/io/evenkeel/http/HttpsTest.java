package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.certs.Authority;
import io.evenkeel.net.ClientTls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Wait;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsTest {
  private static final List<String> HOSTS = List.of("localhost");

  @TempDir private Path dir;
  private HttpSecurity files;
  private Authority authority;

  @BeforeEach
  void issue() throws Exception {
    files =
        new HttpSecurity(dir.resolve("https.pem"), dir.resolve("https.key"), dir.resolve("users"));
    Credentials.create(files.credentials());
    authority = Authority.create("c");
    authority.identity().write(dir.resolve("ca.pem"), dir.resolve("ca.key"));
    authority.issueForHttps(HOSTS).write(files.certificate(), files.key());
  }

  @Test
  void aRouterDoesNotStartWithTheKeyOfAnotherCertificate() throws Exception {
    authority.issueForHttps(HOSTS).write(dir.resolve("other.pem"), dir.resolve("other.key"));
    var mixed =
        new HttpSecurity(files.certificate(), dir.resolve("other.key"), files.credentials());

    assertThatThrownBy(
            () ->
                HttpServer.start(
                        new HttpSettings("127.0.0.1", 0, mixed),
                        List.of(),
                        Runnable::run,
                        MemoryBudget.ofHeap(),
                        new Departure(Clock.SYSTEM))
                    .close())
        .hasMessageContaining("belong together");
  }

  /** Python's asyncio closes so, and waits for the answer before it ends the TCP connection. */
  @Test
  void aClientThatClosesOnlyItsTlsSessionHasHungUp() throws IOException {
    var permit = new CompletableFuture<Permit>();
    Route route =
        Route.of(
                "hold",
                Role.WRITE,
                request -> {
                  permit.complete(request.permit());
                  return new CompletableFuture<>();
                })
            .on("POST", "/_hold");
    try (var server = HttpServer.startPrivate(files, route);
        var tcp = new NeverHalfClosed(server.port())) {
      Socket tls =
          ClientTls.trusting(dir.resolve("ca.pem"))
              .getSocketFactory()
              .createSocket(tcp, "localhost", server.port(), false);
      tls.getOutputStream()
          .write("POST /_hold HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
      assertThat(permit.join().state()).isNotEqualTo(Permit.State.ENDED);

      tls.shutdownOutput();

      assertThat(
              Wait.until(Duration.ofSeconds(20), () -> permit.join().state() == Permit.State.ENDED))
          .isTrue();
    }
  }

  @Test
  void onlyAProbeNeedsNoCredentials() throws IOException {
    List<Route> routes =
        List.of(
            Route.probe("ready", "/_ready", () -> true),
            Route.immediate("more", Role.READ, _ -> RestResponse.text(200, ""))
                .on("GET", "/_ready/more"));
    try (var server =
            HttpServer.start(
                new HttpSettings("127.0.0.1", 0, files),
                routes,
                Runnable::run,
                MemoryBudget.ofHeap(),
                new Departure(Clock.SYSTEM));
        Socket tls =
            ClientTls.trusting(dir.resolve("ca.pem"))
                .getSocketFactory()
                .createSocket("localhost", server.port())) {
      String requests =
          """
          GET /_ready HTTP/1.1

          GET /_ready/more HTTP/1.1

          GET /_none?/_ready HTTP/1.1
          Connection: close

          """
              .replace("\n", "\r\n");
      tls.getOutputStream().write(requests.getBytes(US_ASCII));

      assertThat(new String(tls.getInputStream().readAllBytes(), US_ASCII))
          .containsSubsequence("HTTP/1.1 200", "yes", "HTTP/1.1 401", "HTTP/1.1 401");
    }
  }

  private static final class NeverHalfClosed extends Socket {
    NeverHalfClosed(int port) throws IOException {
      super(InetAddress.getLoopbackAddress(), port);
    }

    @Override
    public void shutdownOutput() {}
  }
}
