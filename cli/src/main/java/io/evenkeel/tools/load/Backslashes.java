package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Optional;

/**
 * What a table's backslashes mean. A database's dump writes a line break as {@code \n} and no value
 * as {@code \N}, but in any other table {@code C:\new} is plain text.
 */
final class Backslashes {
  private static final String ESCAPED = "nrtbfv\\";

  /** A dump may have these after a backslash too, but they are too rare to be a sign of one. */
  private static final String ALSO_IN_DUMPS = "0Z.'\"";

  private final char separator;
  private boolean hasNull;

  /** Whether some backslash escapes nothing, as none in a dump does. */
  private boolean hasPlain;

  /** The first line with an escaped letter or backslash, or 0. */
  private long escapeLine;

  /** The first line with a backslash before a separator, a quote or its end, or 0. */
  private long guardLine;

  private Backslashes(char separator) {
    this.separator = separator;
  }

  static Backslashes scan(BufferedReader text, char separator, long skipped) throws IOException {
    var found = new Backslashes(separator);
    long number = skipped;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      number++;
      for (int at = line.indexOf('\\'); at >= 0; at = line.indexOf('\\', at + 2)) {
        found.add(number, line, at);
      }
    }
    return found;
  }

  private void add(long number, String line, int at) {
    char next = at + 1 < line.length() ? line.charAt(at + 1) : separator;
    if (next == 'N' && isEdge(line, at - 1) && isEdge(line, at + 2)) {
      hasNull = true;
    } else if (ESCAPED.indexOf(next) >= 0) {
      escapeLine = escapeLine == 0 ? number : escapeLine;
    } else if (next == separator || next == '"') {
      guardLine = guardLine == 0 ? number : guardLine;
    } else {
      hasPlain |= ALSO_IN_DUMPS.indexOf(next) < 0;
    }
  }

  private boolean isEdge(String line, int at) {
    return at < 0 || at >= line.length() || line.charAt(at) == separator;
  }

  /** Throws if the table has only some of a dump's signs. */
  boolean areEscapes() {
    boolean tabs = separator == '\t';
    if (firstLine() == 0 || (!tabs && !hasNull) || (hasPlain && tabs != hasNull)) {
      return false;
    }
    if (tabs && hasNull && !hasPlain) {
      return true;
    }
    throw new CommandException(
        "A backslash on line %d could be an escape, as \\n is in a database's dump; pass --escapes if it is, or --no-escapes if backslashes are plain text."
            .formatted(firstLine()));
  }

  /** How they were read, if that makes any difference. */
  Optional<FileRow.Note> note() {
    String reading =
        areEscapes()
            ? "Backslashes such as that on line %d are read as a dump's escapes (change it with --no-escapes)."
            : "Backslashes such as that on line %d are kept as text (change it with --escapes).";
    return Optional.of(new FileRow.Note(reading.formatted(firstLine())))
        .filter(_ -> firstLine() > 0);
  }

  private long firstLine() {
    return escapeLine > 0 ? escapeLine : guardLine;
  }

  /** A cell as a dump spells it. */
  static String escape(String cell) {
    return cell.replace("\\", "\\\\")
        .replace("\n", "\\n")
        .replace("\r", "\\r")
        .replace("\t", "\\t")
        .replace("\b", "\\b")
        .replace("\f", "\\f")
        .replace("\013", "\\v")
        .replace("\0", "\\0");
  }
}
