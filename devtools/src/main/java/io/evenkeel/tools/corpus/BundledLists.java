package io.evenkeel.tools.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads the word lists that ship with this package. */
final class BundledLists {
  private BundledLists() {}

  static String text(String name) {
    try (var in = requireNonNull(BundledLists.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
