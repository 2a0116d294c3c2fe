package io.evenkeel.snapshot.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a bucket is sent, by a stand-in that fails the first try. */
class UploadRequestTest {
  /** Amazon refuses an upload without one to a bucket that has Object Lock. */
  @Test
  void anUploadHasAChecksum() throws IOException {
    assertThat(upload().getLast().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
  }

  /** The SDK reads each of these as it reads the variable of that name. */
  @ParameterizedTest
  @CsvSource({"aws.useDualstackEndpoint, true", "aws.useFipsEndpoint, true", "aws.maxAttempts, 1"})
  void settingsForOtherProgramsChangeNothing(String property, String value) throws IOException {
    System.setProperty(property, value);
    try {
      assertThat(upload()).hasSize(2);
    } finally {
      System.clearProperty(property);
    }
  }

  private static List<Headers> upload() throws IOException {
    var tries = new CopyOnWriteArrayList<Headers>();
    var bucket = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var _ = exchange.getRequestBody().readAllBytes();
            tries.add(exchange.getRequestHeaders());
            exchange.sendResponseHeaders(tries.size() == 1 ? 500 : 200, -1);
          }
        });
    bucket.start();
    try {
      String endpoint = "http://127.0.0.1:" + bucket.getAddress().getPort();
      var account = new Storage.S3Account(endpoint, "eu-west-1", "key", "secret", true);
      new S3Blobs(account, "backups", "").write("file", "abc".getBytes(UTF_8));
      return tries;
    } finally {
      bucket.stop(0);
    }
  }
}
