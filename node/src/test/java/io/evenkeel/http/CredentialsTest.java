package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void aFileOfAnotherFormatIsRefused(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("users.json"), "{\"format\": 99, \"users\": []}");

    assertThatThrownBy(() -> Credentials.read(file)).hasMessageContaining("of format 1");
  }
}
