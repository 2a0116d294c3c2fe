package io.evenkeel.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadedTest {
  private final CompletableFuture<String> heard = new CompletableFuture<>();
  private Path file;
  private Reloaded<String> reloaded;

  @BeforeEach
  void changeTheFile(@TempDir Path dir) throws IOException {
    file = Files.writeString(dir.resolve("authority"), "old");
    reloaded = new Reloaded<>(List.of(file), this::text);
    Files.writeString(file, "new");
  }

  @AfterEach
  void stop() {
    reloaded.close();
  }

  @Test
  void aFileThatACopyEmptiesDuringTheReadingIsReadAsItWasCompared() {
    reloaded.watch(
        contents -> {
          Files.writeString(file, "");
          return text(contents);
        },
        heard::complete);

    assertThat(heard).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("new");
  }

  @Test
  void aReadingThatFailsIsTriedAgainThoughNothingChanges() {
    var tries = new AtomicInteger();
    reloaded.watch(
        contents -> {
          if (tries.getAndIncrement() == 0) {
            throw new IOException("not valid yet");
          }
          return text(contents);
        },
        heard::complete);

    assertThat(heard).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("new");
  }

  private String text(Reloaded.Contents contents) throws IOException {
    return new String(contents.open(file).readAllBytes(), UTF_8);
  }
}
