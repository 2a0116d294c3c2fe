package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Settles a table's dialect before any row is read, since that decides where cells end. A table is
 * CSV unless it has a dump's signs, which are tabs and {@code \N}. Where two dialects both make a
 * table of it, the user is asked.
 */
final class DialectSurvey {
  /** Hands the table's text to a reader, from its first row. */
  interface Table {
    void read(Reading reading) throws IOException;
  }

  interface Reading {
    void from(BufferedReader text, long skipped) throws IOException;
  }

  /** How many rows of one reading are as wide as the first. */
  private static final class Rows {
    private int width;
    private long even;
    private long uneven;

    Rows(int width) {
      this.width = width;
    }

    void add(int cells) {
      width = width == 0 ? cells : width;
      even += cells == width ? 1 : 0;
      uneven += cells == width ? 0 : 1;
    }
  }

  private final Table table;
  private final char separator;
  private final int width;
  private final Rows lines;
  private boolean hasNull;

  /** Whether some backslash escapes nothing, as none in a dump does. */
  private boolean hasPlainBackslash;

  /** Only a writer that encloses cells has a reason to. */
  private boolean guardsQuotes;

  // The first line with each sign, or 0.
  private long escapeLine;
  private long quoteLine;
  private long openQuoteLine;

  /** A width of 0 stands for that of the first row. */
  DialectSurvey(Table table, char separator, int width) throws IOException {
    this.table = table;
    this.separator = separator;
    this.width = width;
    lines = new Rows(width);
    table.read(this::scan);
  }

  /**
   * Takes what is known of the feed: the user's {@code quotes} and {@code escapes}, which are
   * obeyed, and whether an earlier file was a {@code dump}. That stands in for a sign that this one
   * lacks, but outweighs none that it has.
   */
  Dialect settle(ObjectNode known) throws IOException {
    boolean tabs = separator == '\t';
    if (tabs && hasNull != hasPlainBackslash) {
      known.put("dump", hasNull);
    }
    JsonNode dump = known.path("dump");
    boolean escapes =
        known.has("escapes")
            ? known.get("escapes").asBoolean()
            : escapeLine > 0 && hasEscapes(dump);
    boolean quotes =
        known.has("quotes")
            ? known.get("quotes").asBoolean()
            : hasQuotes(escapes, escapes || dump.asBoolean() || (tabs && hasNull));
    return new Dialect(separator, quotes, escapes);
  }

  /** How backslashes and quotes are read, where that is not plain to see. */
  List<FileRow.Note> notes(Dialect dialect, Shape given) {
    var notes = new ArrayList<String>();
    if (escapeLine > 0 && given.escapes() == null) {
      notes.add(
          "Backslashes such as that on line %d are %s."
              .formatted(
                  escapeLine,
                  dialect.escapes()
                      ? "read as a dump's escapes (change it with --no-escapes)"
                      : "kept as text (change it with --escapes)"));
    }
    if (quoteLine > 0 && !dialect.quotes() && given.quotes() == null) {
      notes.add(
          "Quotes such as that on line %d are kept as text (change it with --quotes)."
              .formatted(quoteLine));
    }
    return notes.stream().map(FileRow.Note::new).toList();
  }

  private boolean hasEscapes(JsonNode dump) {
    boolean tabs = separator == '\t';
    if ((!tabs && !hasNull) || (hasPlainBackslash && tabs != hasNull)) {
      return false;
    }
    if (dump.isBoolean() && !hasPlainBackslash) {
      return dump.asBoolean();
    }
    throw new CommandException(
        "A backslash on line %d could be an escape, as \\n is in a database's dump; pass --escapes if it is, or --no-escapes if backslashes are plain text."
            .formatted(escapeLine));
  }

  private boolean hasQuotes(boolean escapes, boolean likeADump) throws IOException {
    boolean dump = quoteLine > 0 && !guardsQuotes && likeADump;
    // Many tables are written without quoting, and there a quote swallows rows up to the next one.
    boolean maySwallow = openQuoteLine > 0 && lines.width > 1 && lines.even > lines.uneven;
    if (!dump && !maySwallow) {
      requireNeededQuotes();
      return true;
    }
    Rows plain = escapes ? rows(new Dialect(separator, false, true)).orElse(lines) : lines;
    Optional<Rows> quoted = rows(new Dialect(separator, true, escapes));
    if (quoted.filter(rows -> swallows(rows, plain)).isPresent()) {
      throw twoReadings(
          Math.max(openQuoteLine, quoteLine), "would make one cell of lines that look like rows");
    }
    boolean evenIfQuoted = quoted.filter(rows -> rows.uneven == 0).isPresent();
    if (dump && evenIfQuoted == (plain.uneven == 0)) {
      throw twoReadings(quoteLine, "could be part of its value, as in a database's dump");
    }
    return !dump || evenIfQuoted;
  }

  /** Tabs and bars are seldom in text, so many writers of them never quote. */
  private void requireNeededQuotes() throws IOException {
    if (quoteLine > 0 && !guardsQuotes && separator != ',' && separator != ';') {
      long line = NeedlessQuotes.find(table, separator, width == 0);
      if (line > 0) {
        throw twoReadings(line, "could be part of its value, since other text has none");
      }
    }
  }

  /** Whether quotes make fewer rows, and most of the lines that they take in would be even. */
  private static boolean swallows(Rows quoted, Rows plain) {
    long gained = plain.even - quoted.even;
    long spoiled = plain.uneven - quoted.uneven;
    return gained > 0 && gained >= spoiled && gained + spoiled > 0;
  }

  private static CommandException twoReadings(long line, String reason) {
    return new CommandException(
        "A quote on line %d %s; pass --no-quotes if quotes are plain text, or --quotes if they enclose cells."
            .formatted(line, reason));
  }

  /** Empty if the table breaks the dialect's rules. */
  private Optional<Rows> rows(Dialect dialect) throws IOException {
    var rows = new Rows(width);
    try {
      table.read(
          (text, _) -> {
            try (CSVParser parser = dialect.parse(text)) {
              for (CSVRecord record : parser) {
                if (!record.stream().allMatch(String::isBlank)) {
                  rows.add(record.size());
                }
              }
            }
          });
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        return Optional.empty();
      }
      throw e.getCause();
    }
    return Optional.of(rows);
  }

  private void scan(BufferedReader text, long skipped) throws IOException {
    long number = skipped;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      number++;
      for (int at = line.indexOf('\\'); at >= 0; at = line.indexOf('\\', at + 2)) {
        scanBackslash(number, line, at);
      }
      scanCells(number, line);
    }
  }

  private void scanBackslash(long number, String line, int at) {
    char next = at + 1 < line.length() ? line.charAt(at + 1) : separator;
    guardsQuotes |= next == '"';
    if (next == 'N' && isEdge(line, at - 1) && isEdge(line, at + 2)) {
      hasNull = true;
    } else if ("nrtbfv\\\"".indexOf(next) >= 0 || next == separator) {
      escapeLine = escapeLine == 0 ? number : escapeLine;
    } else { // A dump's other escapes are too rare to be a sign of one.
      hasPlainBackslash |= next != '.' && Dialect.LETTERS.indexOf(next) < 0;
    }
  }

  private boolean isEdge(String line, int at) {
    return at < 0 || at >= line.length() || line.charAt(at) == separator;
  }

  /** Takes the cells that the line has if its quotes are text. */
  private void scanCells(long number, String line) {
    int cells = 0;
    boolean open = false;
    boolean blank = true;
    for (int from = 0, to; from <= line.length(); from = to + 1, cells++) {
      to = line.indexOf(separator, from);
      to = to < 0 ? line.length() : to;
      while (from < to && line.charAt(from) == ' ') {
        from++;
      }
      blank &= from == to;
      if (from < to && line.charAt(from) == '"') {
        quoteLine = quoteLine == 0 ? number : quoteLine;
        open |=
            openQuoteLine == 0
                && line.substring(from, to).chars().filter(c -> c == '"').count() % 2 == 1;
      }
    }
    if (!blank) {
      lines.add(cells);
    }
    openQuoteLine = open && cells <= lines.width ? number : openQuoteLine;
  }
}
