package io.evenkeel.tools.load;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;

/**
 * A dump's text with those escapes read that the CSV parser does not know. PostgreSQL writes {@code
 * \v} for a word processor's line break. MySQL leaves a carriage return bare, where the parser
 * would end the row, so that gets its escape. Only reads into an array are filtered.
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

  /** Whether rows end at line feeds. In an old Mac's file they end at carriage returns. */
  private final boolean hasLineFeeds;

  /** Whether the backslash of a carriage return has been passed on, and its letter is next. */
  private boolean owesReturn;

  RareEscapes(BufferedReader text, char separator) throws IOException {
    super(text);
    this.separator = separator;
    text.mark(ListingFile.MAX_ROW_CHARS + 1);
    int next = 0;
    for (int left = ListingFile.MAX_ROW_CHARS; left > 0 && next >= 0 && next != '\n'; left--) {
      next = text.read();
      if (next == '\\') {
        left -= (int) text.skip(1); // A line feed that is guarded is a cell's.
      }
    }
    text.reset();
    hasLineFeeds = next == '\n';
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = 0;
    for (int next; count < length && (next = owesReturn ? 'r' : in.read()) >= 0; count++) {
      char letter = (char) next;
      owesReturn = letter == '\r' && !guarded && hasLineFeeds && !endsRowNext();
      if (owesReturn) {
        buffer[offset + count] = '\\';
        continue;
      }
      boolean endsCell = !guarded && endsCell(letter);
      guarded = !guarded && letter == '\\';
      buffer[offset + count] = guarded ? afterBackslash() : letter;
      atCellStart = endsCell;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private boolean endsRowNext() throws IOException {
    in.mark(1);
    int next = in.read();
    in.reset();
    return next < 0 || next == '\n';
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
