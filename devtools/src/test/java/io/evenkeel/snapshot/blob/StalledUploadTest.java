package io.evenkeel.snapshot.blob;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.certs.Authority;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bucket stops reading in the middle of an upload, and keeps the connection open. */
class StalledUploadTest {
  private static final String TRUST = "javax.net.ssl.trustStore";
  private static final String PASSWORD = "password";

  /** More than the kernel's buffers hold. */
  private static final int BYTES = 32 << 20;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void theUploadIsSentAgain(String scheme) throws Exception {
    ServerSocketFactory sockets = scheme.equals("https") ? tls() : ServerSocketFactory.getDefault();
    try (ServerSocket server = sockets.createServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(60_000);
      server.setReceiveBufferSize(4_096); // So that not even the end of TLS can be sent.
      Blobs blobs = bucketAt(scheme + "://127.0.0.1:" + server.getLocalPort());
      var upload =
          CompletableFuture.runAsync(
              () -> blobs.write("file", new byte[BYTES]), Thread.ofPlatform().daemon()::start);

      try (Socket stalled = server.accept()) {
        var _ = begin(stalled);
        try (Socket next = server.accept()) {
          assertThat(begin(next).skip(BYTES)).isEqualTo(BYTES);
          send(next, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
          assertThat(upload).succeedsWithin(Duration.ofMinutes(1));
        }
      }
    }
  }

  /** Reads a request up to its body. */
  private static BufferedReader begin(Socket socket) throws IOException {
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    List<String> head = in.lines().takeWhile(line -> !line.isEmpty()).toList();
    if (head.stream().anyMatch(line -> line.toLowerCase(Locale.ROOT).startsWith("expect:"))) {
      send(socket, "HTTP/1.1 100 Continue\r\n\r\n");
    }
    return in;
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  /** A client reads whom to trust when it is made. */
  private Blobs bucketAt(String endpoint) {
    System.setProperty(TRUST, dir.resolve("keys").toString());
    System.setProperty(TRUST + "Password", PASSWORD);
    try {
      var account = new Storage.S3Account(endpoint, "eu-west-1", "key", "secret", true);
      return new S3Blobs(account, "backups", "", _ -> Duration.ofSeconds(5));
    } finally {
      System.clearProperty(TRUST);
      System.clearProperty(TRUST + "Password");
    }
  }

  private ServerSocketFactory tls() throws Exception {
    Authority authority = Authority.create("bucket");
    Authority.Identity own = authority.issueForHttps(List.of("127.0.0.1"));
    var converter = new JcaX509CertificateConverter();
    var keys = KeyStore.getInstance("PKCS12");
    keys.load(null, null);
    keys.setCertificateEntry(
        "authority", converter.getCertificate(authority.identity().certificate()));
    keys.setKeyEntry(
        "bucket",
        own.key(),
        PASSWORD.toCharArray(),
        new Certificate[] {converter.getCertificate(own.certificate())});
    try (var out = Files.newOutputStream(dir.resolve("keys"))) {
      keys.store(out, PASSWORD.toCharArray());
    }
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(keys, PASSWORD.toCharArray());
    var context = SSLContext.getInstance("TLS");
    context.init(managers.getKeyManagers(), null, null);
    return context.getServerSocketFactory();
  }
}
