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
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table that is written as text. */
final class CsvRows {
  /** What ends a table's rows in pg_dump's SQL. */
  private static final List<String> END_OF_COPY = List.of("\\.");

  private CsvRows() {}

  static void read(
      BufferedReader text, long skipped, Dialect dialect, Shape shape, Consumer<FileRow> sink)
      throws IOException {
    var table = new TableRows(shape, dialect.separator(), sink);
    long line = skipped + 1;
    boolean ended = false;
    try (CSVParser parser = dialect.parse(text)) {
      for (CSVRecord record : parser) {
        List<String> values = record.stream().map(cell -> value(cell, dialect)).toList();
        if (!values.stream().allMatch(String::isBlank)) {
          if (ended) {
            throw sqlRefusal();
          }
          ended = record.size() == 1 && record.toList().equals(END_OF_COPY);
          List<TextNode> escaped = dialect.escapes() ? cells(values, Dialect::escape) : null;
          table.add(line, cells(values, UnaryOperator.identity()), escaped, false);
        }
        line = skipped + parser.getCurrentLineNumber() + 1;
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
    table.finish();
  }

  static CommandException sqlRefusal() {
    return new CommandException(
        "The file looks like SQL, which cannot be loaded; export one table with PostgreSQL's COPY ... TO or MySQL's SELECT ... INTO OUTFILE, or pass --skip-lines if it only starts with a comment.");
  }

  private static String value(String cell, Dialect dialect) {
    return cell.strip().equals(Dialect.NULL) ? "" : dialect.unescape(cell);
  }

  private static List<TextNode> cells(List<String> values, UnaryOperator<String> spelling) {
    return values.stream().map(value -> TextNode.valueOf(spelling.apply(value).strip())).toList();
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
