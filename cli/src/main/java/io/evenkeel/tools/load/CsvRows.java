package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table. Every value is text, and an empty cell is left out. */
final class CsvRows {
  private static final Pattern TOTALS =
      Pattern.compile("(?i)((grand|sub)[ -]?)?(totals?|totale|totaal|sum|summe|gesamt|average):?");
  private static final Pattern WORD = Pattern.compile("\\p{L}{4}");

  /** How MySQL and PostgreSQL write "no value". */
  private static final String NULL = "\\N";

  /** How many rows the first is compared with, to tell whether it is the headings. */
  private static final int SAMPLE_ROWS = 50;

  /** {@code none} is how a cell with no value is written. */
  private record Line(long number, List<String> written, String none) {
    List<String> cells() {
      return cells(UnaryOperator.identity());
    }

    List<String> cells(UnaryOperator<String> spelling) {
      return written.stream()
          .map(cell -> cell.strip().equals(none) ? "" : spelling.apply(cell).strip())
          .toList();
    }
  }

  private final Shape shape;
  private final char separator;
  private final boolean escapes;
  private final Consumer<FileRow> sink;
  private final List<Line> sample = new ArrayList<>();
  private List<String> names;

  CsvRows(Shape shape, char separator, boolean escapes, Consumer<FileRow> sink) {
    this.shape = shape;
    this.separator = separator;
    this.escapes = escapes;
    this.sink = sink;
    names = Headings.fieldNames(shape.columns(), shape.mapped());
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
    var quoting = new Quoting(separator, names.size());
    sink.accept(new FileRow.Columns(shape.columns(), names, separator));
    long line = skipped + 1;
    try (CSVParser parser = format.parse(escapes ? new RareEscapes(text, separator) : text)) {
      for (CSVRecord record : parser) {
        long next = skipped + parser.getCurrentLineNumber() + 1;
        var row = new Line(line, record.toList(), escapes ? RareEscapes.NULL : NULL);
        if (!row.written().stream().allMatch(cell -> cell.isBlank() || cell.equals(row.none()))) {
          // An escaped line break has swallowed no row.
          if (!escapes || next > line + 1) {
            quoting.add(line, row.written());
          }
          take(row);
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
    if (!sample.isEmpty()) {
      takeHeadings();
    }
  }

  private void take(Line line) {
    if (!names.isEmpty()) {
      sink.accept(row(line));
    } else if (sample.add(line) && sample.size() > SAMPLE_ROWS) {
      takeHeadings();
    }
  }

  private void takeHeadings() {
    Line first = sample.removeFirst();
    if (!shape.headings()) {
      Headings.require(first.number(), first.cells(), sample.stream().map(Line::cells).toList());
    }
    names = Headings.fieldNames(first.cells(), shape.mapped());
    sink.accept(new FileRow.Columns(first.cells(), names, separator));
    List<List<String>> rows = sample.stream().map(Line::cells).toList();
    if (rows.size() > 1 && Headings.areUnits(rows.getFirst(), rows.subList(1, rows.size()))) {
      sink.accept(
          new FileRow.Unreadable(
              sample.removeFirst().number(),
              "it looks like a row of units; remove it from the file"));
    }
    sample.forEach(this::take);
    sample.clear();
  }

  /** The commonest of the usual separators in the headings, outside quotes. */
  static char separatorOf(String headings) {
    String bare = headings.replaceAll("\"[^\"]*\"", "");
    return Stream.of(',', ';', '\t', '|')
        .max(
            Comparator.comparingLong(separator -> bare.chars().filter(c -> c == separator).count()))
        .orElseThrow();
  }

  private FileRow row(Line row) {
    long line = row.number();
    List<String> cells = row.cells();
    if (cells.size() < names.size()
        || !cells.stream().skip(names.size()).allMatch(String::isEmpty)) {
      return new FileRow.Unreadable(
          line, "%d cells under %d headings".formatted(cells.size(), names.size()));
    }
    if (isTotals(cells)) {
      return new FileRow.Unreadable(line, "it looks like a row of totals; remove it from the file");
    }
    if (repeatsHeadings(names, cells)) {
      return new FileRow.Unreadable(line, "it repeats the headings; remove it from the file");
    }
    ObjectNode escaped = escapes ? fields(row.cells(Backslashes::escape)) : null;
    return new FileRow.Listing(line, fields(cells), null, null, null, "", escaped);
  }

  private ObjectNode fields(List<String> cells) {
    ObjectNode fields = ClientJson.object();
    for (int column = 0; column < names.size(); column++) {
      if (!cells.get(column).isEmpty()) {
        put(fields, names.get(column), cells.get(column), names);
      }
    }
    return fields;
  }

  /** Columns such as site.city and site.zip fill one object, unless site is a column too. */
  private static void put(ObjectNode fields, String path, String cell, List<String> names) {
    ObjectNode object = fields;
    int from = 0;
    for (int dot = path.indexOf('.');
        dot > 0 && !names.contains(path.substring(0, dot));
        dot = path.indexOf('.', from)) {
      object = object.withObjectProperty(path.substring(from, dot));
      from = dot + 1;
    }
    object.put(path.substring(from), cell);
  }

  /** A label such as "Total" with no words beside it. A company of that name has a job title. */
  private static boolean isTotals(List<String> cells) {
    List<String> filled = cells.stream().filter(cell -> !cell.isEmpty()).toList();
    return TOTALS.matcher(filled.getFirst()).matches()
        && filled.stream().skip(1).noneMatch(cell -> WORD.matcher(cell).find());
  }

  /** As in files that were joined end to end. */
  private static boolean repeatsHeadings(List<String> names, List<String> cells) {
    return IntStream.range(0, names.size())
        .allMatch(
            column ->
                Headings.fieldName(cells.get(column))
                    .equals(Headings.fieldName(names.get(column))));
  }
}
