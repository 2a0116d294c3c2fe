package io.evenkeel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Chooses where native libraries are unpacked, since none loads from a {@code noexec} mount. */
public final class NativeFolder {
  private NativeFolder() {}

  /** The temporary folder if a file in it may run, and otherwise the other, which is created. */
  public static Path temporaryOr(Path other) throws IOException {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    if (letsFilesRun(temporary)) {
      return temporary;
    }
    DurableFiles.createFolder(other);
    return other;
  }

  private static boolean letsFilesRun(Path folder) {
    try {
      Path file = Files.createTempFile(folder, "evenkeel", null);
      try {
        return file.toFile().setExecutable(true) && Files.isExecutable(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException _) {
      return false;
    }
  }
}
