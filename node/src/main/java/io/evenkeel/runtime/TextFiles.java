package io.evenkeel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small files that people write in an editor. */
public final class TextFiles {
  private TextFiles() {}

  /** The text of a file in UTF-8, without a byte order mark. */
  public static String read(Path file) throws IOException {
    return Files.readString(file).replaceFirst("^\\uFEFF", "");
  }
}
