package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.util.List;

/**
 * Notices a table that can be read both with and without quoting. Many are written without, and
 * there a cell that starts with a quote would swallow every row up to the next quote.
 */
final class Quoting {
  private final char separator;
  private int width;
  private long ambiguousLine;

  /** Whether some row has the right number of cells only if it is read with quoting. */
  private boolean proven;

  /** A width of 0 stands for that of the first row. */
  Quoting(char separator, int width) {
    this.separator = separator;
    this.width = width;
  }

  /** Takes a row that was read with quoting. */
  void add(long line, List<String> cells) {
    width = width == 0 ? cells.size() : width;
    if (proven || width == 1 || cells.stream().noneMatch(this::needsQuotes)) {
      return;
    }
    List<Long> widths =
        String.join(String.valueOf(separator), cells)
            .lines()
            .filter(text -> !text.isBlank())
            .map(text -> 1 + text.chars().filter(c -> c == separator).count())
            .toList();
    long rows = widths.stream().filter(count -> count == width || count == cells.size()).count();
    if (rows > 1 && 2 * rows >= widths.size()) {
      ambiguousLine = ambiguousLine == 0 ? line : ambiguousLine;
    } else {
      // A tab may as well come from a swallowed row that lacks its last cells.
      proven = cells.size() == width && separator != '\t';
    }
  }

  /** Call it after the last row. */
  void requireOneReading() {
    if (ambiguousLine > 0 && !proven) {
      throw new CommandException(
          "A quote on line %d would make one cell of lines that look like rows; pass --no-quotes if quotes are plain text, or --quotes if they enclose cells."
              .formatted(ambiguousLine));
    }
  }

  private boolean needsQuotes(String cell) {
    return cell.indexOf(separator) >= 0 || cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }
}
