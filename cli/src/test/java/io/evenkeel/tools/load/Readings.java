package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.List;

/** For files that {@code load} may either read rightly or refuse. */
final class Readings {
  interface Reading {
    Sample read() throws IOException;
  }

  private Readings() {}

  /** The rows that would be written, which are none if the file is refused with those words. */
  static List<String> writtenUnlessRefused(String words, Reading reading) throws IOException {
    try {
      return reading.read().rows().stream().filter(row -> row.matches("(?s)\\d+: \\{.*")).toList();
    } catch (CommandException refusal) {
      if (refusal.getMessage().contains(words)) {
        return List.of();
      }
      throw refusal;
    }
  }
}
