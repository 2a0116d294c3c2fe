package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.certs.Authority;
import io.evenkeel.runtime.MemoryBudget;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MismatchedKeyTest {
  @Test
  void aRouterDoesNotStartWithTheKeyOfAnotherCertificate(@TempDir Path dir) throws Exception {
    var files =
        new HttpSecurity(dir.resolve("https.pem"), dir.resolve("https.key"), dir.resolve("users"));
    Credentials.create(files.credentials());
    Authority authority = Authority.create("c");
    authority
        .issueForHttps(List.of("localhost"))
        .write(files.certificate(), dir.resolve("own.key"));
    authority.issueForHttps(List.of("localhost")).write(dir.resolve("other.pem"), files.key());

    assertThatThrownBy(
            () ->
                HttpServer.start(
                        new HttpSettings("127.0.0.1", 0, files),
                        List.of(),
                        Runnable::run,
                        MemoryBudget.ofHeap())
                    .close())
        .hasMessageContaining("belong together");
  }
}
