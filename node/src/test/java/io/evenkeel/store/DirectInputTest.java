package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.evenkeel.testing.SmallHeap;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectInputTest {
  private static final int FILE_BYTES = (8 << 20) + 123;

  @Test
  void readingKeepsNoMemoryOutsideTheHeap(@TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("file"), new byte[FILE_BYTES]);
    assumeTrue(DirectInput.canRead(file), "the file system has no direct I/O");

    SmallHeap.assertRuns(32, Reader.class, file);
  }

  static final class Reader {
    private Reader() {}

    public static void main(String[] args) throws IOException {
      long before = residentKibibytes();
      for (int i = 0; i < 40; i++) {
        try (var in = new DirectInput(Path.of(args[0]))) {
          assertThat(in.transferTo(OutputStream.nullOutputStream())).isEqualTo(FILE_BYTES);
        }
      }
      assertThat(residentKibibytes() - before).isLessThan(128 << 10);
    }

    private static long residentKibibytes() throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("RssAnon"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    }
  }
}
