package io.evenkeel.tools.load;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;

/**
 * A dump's text with those escapes read that the CSV parser does not know. PostgreSQL writes {@code
 * \v} for a word processor's line break. Only reads into an array are filtered.
 */
final class RareEscapes extends FilterReader {
  /** Stands for a cell of {@code \N}, which the parser would not tell from the text {@code \\N}. */
  static final String NULL = "\uFFFF";

  private static final String LETTERS = "v0Z'";

  /** In the order of the letters. */
  private static final String MEANINGS = "\013\0\032'";

  private final char separator;

  /** Whether the next character follows a backslash that has been passed on. */
  private boolean guarded;

  private boolean atCellStart = true;

  RareEscapes(BufferedReader text, char separator) {
    super(text);
    this.separator = separator;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = 0;
    for (int next; count < length && (next = in.read()) >= 0; count++) {
      char letter = (char) next;
      boolean endsCell = !guarded && endsCell(letter);
      guarded = !guarded && letter == '\\';
      buffer[offset + count] = guarded ? afterBackslash() : letter;
      atCellStart = endsCell;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private boolean endsCell(int next) {
    return next < 0 || next == separator || next == '\n' || next == '\r';
  }

  private char afterBackslash() throws IOException {
    in.mark(2);
    boolean none = atCellStart && in.read() == 'N' && endsCell(in.read());
    in.reset();
    if (none) {
      var _ = in.read();
      guarded = false;
      return NULL.charAt(0);
    }
    int rare = LETTERS.indexOf(in.read());
    if (rare < 0) {
      in.reset();
      return '\\';
    }
    guarded = false;
    return MEANINGS.charAt(rare);
  }
}
