package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table that is written as text. */
final class CsvRows {
  /** How MySQL and PostgreSQL write "no value". */
  private static final String NULL = "\\N";

  private final Shape shape;
  private final char separator;
  private final boolean escapes;
  private final Consumer<FileRow> sink;

  CsvRows(Shape shape, char separator, boolean escapes, Consumer<FileRow> sink) {
    this.shape = shape;
    this.separator = separator;
    this.escapes = escapes;
    this.sink = sink;
  }

  void read(BufferedReader text, long skipped) throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(separator)
            .setIgnoreSurroundingSpaces(!escapes) // It would take a last \n for a space.
            .setEscape(escapes ? Character.valueOf('\\') : null)
            .setQuote(
                Boolean.FALSE.equals(shape.quotes()) ? null : CSVFormat.RFC4180.getQuoteCharacter())
            .get();
    var quoting = new Quoting(separator, shape.columns().size());
    var table = new TableRows(shape, separator, sink);
    String none = escapes ? RareEscapes.NULL : NULL;
    long line = skipped + 1;
    try (CSVParser parser = format.parse(escapes ? new RareEscapes(text, separator) : text)) {
      for (CSVRecord record : parser) {
        long next = skipped + parser.getCurrentLineNumber() + 1;
        List<String> written = record.toList();
        if (!written.stream().allMatch(cell -> cell.isBlank() || cell.equals(none))) {
          // An escaped line break has swallowed no row.
          if (!escapes || next > line + 1) {
            quoting.add(line, written);
          }
          table.add(
              line,
              cells(written, none, UnaryOperator.identity()),
              escapes ? cells(written, none, Backslashes::escape) : null,
              false);
        }
        line = next;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new CommandException(
            "The row that starts on line %d has a stray or unclosed quote; mend it, or pass --no-quotes if quotes are plain text, or --escapes if backslashes guard them."
                .formatted(line),
            e);
      }
      throw e.getCause();
    }
    if (shape.quotes() == null) {
      quoting.requireOneReading();
    }
    table.finish();
  }

  /** {@code none} is how a cell with no value is written. */
  private static List<TextNode> cells(
      List<String> written, String none, UnaryOperator<String> spelling) {
    return written.stream()
        .map(
            cell -> TextNode.valueOf(cell.strip().equals(none) ? "" : spelling.apply(cell).strip()))
        .toList();
  }

  /** The commonest of the usual separators in the headings, outside quotes. */
  static char separatorOf(String headings) {
    String bare = headings.replaceAll("\"[^\"]*\"", "");
    return Stream.of(',', ';', '\t', '|')
        .max(
            Comparator.comparingLong(separator -> bare.chars().filter(c -> c == separator).count()))
        .orElseThrow();
  }
}
