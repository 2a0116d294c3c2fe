package io.evenkeel.tools.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds a quoted cell that no writer of CSV would have quoted, so that its quotes may be text. Such
 * a writer encloses all text, or the cells that have certain characters. It doubles a quote inside
 * a cell, and leaves none in a bare one.
 */
final class NeedlessQuotes {
  /** Beside the separator, some writers enclose a cell for one of these, or for any not ASCII. */
  private static final String REASONS = " ,;#'\\";

  private final Pattern separator;

  /** The first line of a quoted cell, by the reasons that it has, a bit for each. */
  private final Map<Integer, Long> quoted = new HashMap<>();

  private int reasonsInBareCells;
  private boolean hasBareText;
  private boolean hasBareQuote;

  /** Whether some quotes are doubled, or enclose a separator or a line's end. */
  private boolean encloses;

  private NeedlessQuotes(char separator) {
    this.separator = Pattern.compile(String.valueOf(separator), Pattern.LITERAL);
  }

  /** The line of such a cell, or 0. Headings may be bare above text that is all quoted. */
  static long find(DialectSurvey.Table table, char separator, boolean hasHeadings)
      throws IOException {
    var quotes = new NeedlessQuotes(separator);
    table.read((text, skipped) -> quotes.scan(text, skipped, hasHeadings));
    return quotes.encloses ? 0 : quotes.firstLine();
  }

  private long firstLine() {
    return quoted.entrySet().stream()
        .filter(cell -> hasBareQuote || (hasBareText && (cell.getKey() & ~reasonsInBareCells) == 0))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(0);
  }

  private void scan(BufferedReader text, long skipped, boolean hasHeadings) throws IOException {
    long number = skipped;
    boolean headings = hasHeadings;
    for (String line = text.readLine(); line != null && !encloses; line = text.readLine()) {
      number++;
      for (String padded : separator.split(line, -1)) {
        String cell = padded.strip();
        if (cell.startsWith("\"")) {
          encloses |= cell.indexOf('"', 1) != cell.length() - 1;
          if (!encloses && !headings) {
            addQuoted(number, cell.substring(1, cell.length() - 1));
          }
        } else if (!headings && !Values.isPlaceholder(cell)) {
          addBare(cell);
        }
      }
      headings &= line.isBlank();
    }
  }

  /** Quotes also keep a text from being taken for no value or a comment, or from being trimmed. */
  private void addQuoted(long line, String value) {
    if (!Values.isPlaceholder(value) && value.equals(value.strip()) && !value.startsWith("#")) {
      quoted.putIfAbsent(reasons(value), line);
    }
  }

  private void addBare(String cell) {
    reasonsInBareCells |= reasons(cell);
    hasBareQuote |= cell.contains("\"");
    hasBareText = hasBareText || (Values.startsWithLetter(cell) && !Headings.isTyped(cell));
  }

  private static int reasons(String value) {
    int reasons = 0;
    for (int at = 0; at < value.length(); at++) {
      int reason = value.charAt(at) > '~' ? REASONS.length() : REASONS.indexOf(value.charAt(at));
      reasons |= reason < 0 ? 0 : 1 << reason;
    }
    return reasons;
  }
}
