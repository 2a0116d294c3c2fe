package io.evenkeel.tools.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * How a table is written as text. CSV has quotes and no escapes. The dumps of PostgreSQL and MySQL
 * have escapes and no quotes, and neither writes an escape that the other means otherwise.
 */
record Dialect(char separator, boolean quotes, boolean escapes) {
  /** How a database writes "no value". */
  static final String NULL = "\\N";

  /** What follows a backslash, and what that stands for. */
  static final String LETTERS = "\\nrtbfv0Z'";

  private static final String MEANINGS = "\\\n\r\t\b\f\013\0\032'";

  /** Finds the cells. Their escapes are left in, for {@link #unescape}. */
  CSVParser parse(BufferedReader text) throws IOException {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(!escapes)
        .setEscape(escapes ? Character.valueOf('\\') : null)
        .setQuote(quotes ? Character.valueOf('"') : null)
        .get()
        .parse(escapes ? new KeptEscapes(text, endsRowsAtLineFeeds(text)) : text);
  }

  String unescape(String cell) {
    if (!escapes || cell.indexOf('\\') < 0) {
      return cell;
    }
    var text = new StringBuilder(cell.length());
    for (int at = 0; at < cell.length(); at++) {
      char next = cell.charAt(at);
      if (next == '\\' && at + 1 < cell.length()) {
        next = cell.charAt(++at);
        if (LETTERS.indexOf(next) >= 0) {
          next = MEANINGS.charAt(LETTERS.indexOf(next));
        } else if (!isSyntax(next) && next != '\t') {
          text.append('\\');
        }
      }
      text.append(next);
    }
    return text.toString();
  }

  /** A value in one spelling of a dump, whichever database wrote it. Ids are made from this. */
  static String escape(String value) {
    String cell = value;
    for (int at = 0; at < LETTERS.indexOf('Z'); at++) {
      cell = cell.replace(MEANINGS.substring(at, at + 1), "\\" + LETTERS.charAt(at));
    }
    return cell;
  }

  private boolean isSyntax(char c) {
    return c == separator || c == '\\' || c == '\n' || c == '\r' || (quotes && c == '"');
  }

  /** In an old Mac's file they end at carriage returns. */
  private static boolean endsRowsAtLineFeeds(BufferedReader text) throws IOException {
    text.mark(ListingFile.MAX_ROW_CHARS + 1);
    int next = 0;
    for (int left = ListingFile.MAX_ROW_CHARS; left > 0 && next >= 0 && next != '\n'; left--) {
      next = text.read();
      left -= next == '\\' ? (int) text.skip(1) : 0;
    }
    text.reset();
    return next == '\n';
  }

  /**
   * Escapes the escapes, since the parser knows only some, and cannot tell {@code \N} from {@code
   * \\N}. It would also end a row at a bare carriage return, which MySQL leaves in its cells.
   */
  private final class KeptEscapes extends Reader {
    private final Reader text;
    private final boolean lineFeeds;
    private final char[] chunk = new char[1 << 13];
    private CharBuffer ready = CharBuffer.allocate(0);
    private boolean afterBackslash;
    private boolean afterReturn;

    KeptEscapes(Reader text, boolean lineFeeds) {
      this.text = text;
      this.lineFeeds = lineFeeds;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      while (!ready.hasRemaining()) {
        int count = text.read(chunk);
        if (count < 0) {
          return -1;
        }
        ready = CharBuffer.allocate(2 * count + 2);
        for (int at = 0; at < count; at++) {
          put(chunk[at]);
        }
        ready.flip();
      }
      int count = Math.min(length, ready.remaining());
      ready.get(buffer, offset, count);
      return count;
    }

    private void put(char c) {
      if (afterReturn && c != '\n') {
        ready.put("\\r");
      }
      afterReturn = c == '\r' && lineFeeds && !afterBackslash;
      if (afterBackslash ? isSyntax(c) : c == '\\') {
        ready.put('\\');
      }
      afterBackslash = c == '\\' && !afterBackslash;
      if (!afterReturn) {
        ready.put(c);
      }
    }

    @Override
    public void close() throws IOException {
      text.close();
    }
  }
}
