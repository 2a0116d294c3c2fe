package io.evenkeel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Chooses where native libraries are unpacked, since none loads from a {@code noexec} mount. */
public final class NativeFolder {
  /** Above the size of all the libraries together. */
  private static final long LIBRARY_BYTES = 32 << 20;

  private static final Path IN_MEMORY = Path.of("/dev/shm");

  private NativeFolder() {}

  /**
   * The temporary folder or else Linux's one in memory, if it has room and a file in it may run.
   * Otherwise it is the other, which is created.
   */
  public static Path temporaryOr(Path other) throws IOException {
    for (Path folder : List.of(Path.of(System.getProperty("java.io.tmpdir")), IN_MEMORY)) {
      if (DiskSpace.of(folder).has(LIBRARY_BYTES) && letsFilesRun(folder)) {
        return folder;
      }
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
