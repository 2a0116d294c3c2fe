package io.evenkeel.tools.load;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;

/**
 * A dump's text with those escapes read that the CSV parser does not know. PostgreSQL writes {@code
 * \v} for a word processor's line break. Only reads into an array are filtered.
 */
final class RareEscapes extends FilterReader {
  private static final String LETTERS = "v0Z'";

  /** In the order of the letters. */
  private static final String MEANINGS = "\013\0\032'";

  /** Whether the next character follows a backslash that has been passed on. */
  private boolean guarded;

  RareEscapes(BufferedReader text) {
    super(text);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = 0;
    for (int next; count < length && (next = in.read()) >= 0; count++) {
      char letter = (char) next;
      guarded = !guarded && letter == '\\';
      buffer[offset + count] = guarded ? afterBackslash() : letter;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private char afterBackslash() throws IOException {
    in.mark(1);
    int rare = LETTERS.indexOf(in.read());
    if (rare < 0) {
      in.reset();
      return '\\';
    }
    guarded = false;
    return MEANINGS.charAt(rare);
  }
}
