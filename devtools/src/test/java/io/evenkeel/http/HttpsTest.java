package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.evenkeel.certs.Authority;
import io.evenkeel.net.ClientTls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Wait;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

    assertThatThrownBy(() -> start(mixed, List.of()).close())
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
    try (var server = start(files, routes);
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

  @Test
  void aRequestEndsWithItsPassword() throws Exception {
    var login = Credentials.Login.random("leaver", Role.WRITE, null);
    Credentials.read(files.credentials()).with(login).write(files.credentials());
    var waiting = new CompletableFuture<RestResponse>();
    var begun = new CompletableFuture<Boolean>();
    var written = new AtomicBoolean();
    List<Route> routes =
        List.of(
            Route.immediate("ping", Role.READ, _ -> RestResponse.text(200, "")).on("GET", "/_ping"),
            Route.of(
                    "wait",
                    Role.READ,
                    _ -> {
                      begun.complete(true);
                      return waiting;
                    })
                .on("GET", "/_wait"),
            Route.immediate(
                    "write", Role.WRITE, _ -> RestResponse.text(200, "" + written.getAndSet(true)))
                .on("POST", "/_write")
                .body(10));
    try (var server = start(files, routes);
        Socket reader = send(server, login, "GET /_wait", "");
        Socket writer =
            send(
                server,
                login,
                "POST /_write",
                "Content-Type: application/json\r\nContent-Length: 2\r\nExpect: 100-continue\r\n")) {
      begun.join();
      assertThat(new String(writer.getInputStream().readNBytes(12), US_ASCII)).endsWith("100");

      Credentials.read(files.credentials()).without("leaver").write(files.credentials());
      assertThat(Wait.until(Duration.ofSeconds(20), () -> isRefused(server, login))).isTrue();
      writer.getOutputStream().write("{}".getBytes(US_ASCII));
      waiting.complete(RestResponse.text(200, "news"));

      assertSoftly(
          softly -> {
            softly.assertThat(replyOn(writer)).contains("HTTP/1.1 401");
            softly.assertThat(written).isFalse();
            softly.assertThat(replyOn(reader)).contains("HTTP/1.1 401").doesNotContain("news");
          });
    }
  }

  private boolean isRefused(HttpServer server, Credentials.Login login) {
    try (Socket tls = send(server, login, "GET /_ping", "")) {
      return replyOn(tls).contains("HTTP/1.1 401");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpServer start(HttpSecurity security, List<Route> routes) throws IOException {
    return HttpServer.start(
        new HttpSettings("127.0.0.1", 0, security),
        routes,
        Runnable::run,
        MemoryBudget.ofHeap(),
        new Departure(Clock.SYSTEM));
  }

  private Socket send(HttpServer server, Credentials.Login login, String request, String headers)
      throws IOException {
    Socket tls =
        ClientTls.trusting(dir.resolve("ca.pem"))
            .getSocketFactory()
            .createSocket("localhost", server.port());
    String proof =
        Base64.getEncoder()
            .encodeToString((login.user() + ":" + login.password()).getBytes(US_ASCII));
    tls.getOutputStream()
        .write(
            "%s HTTP/1.1\r\nAuthorization: Basic %s\r\nConnection: close\r\n%s\r\n"
                .formatted(request, proof, headers)
                .getBytes(US_ASCII));
    return tls;
  }

  private static String replyOn(Socket tls) {
    try {
      return new String(tls.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
