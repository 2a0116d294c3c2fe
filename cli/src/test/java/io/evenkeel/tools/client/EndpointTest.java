package io.evenkeel.tools.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndpointTest {
  @Test
  void credentialsMayBeSavedByAWindowsEditor(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("credentials"), "\uFEFFadmin:secret\r\n");

    assertThat(Endpoint.of(List.of(URI.create("https://localhost")), file, null).credentials())
        .isEqualTo("admin:secret");
  }
}
