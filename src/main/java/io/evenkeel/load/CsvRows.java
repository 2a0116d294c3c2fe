package io.evenkeel.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads a table with a row of headings. Every value is text, and an empty cell is left out. */
final class CsvRows {
  private static final Pattern TOTALS =
      Pattern.compile("(?i)((grand|sub)[ -]?)?(totals?|totale|totaal|sum|summe|gesamt|average):?");
  private static final Pattern WORD = Pattern.compile("\\p{L}{4}");

  private CsvRows() {}

  static void read(Reader text, char separator, long skipped, Consumer<Row> sink)
      throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    List<String> names = null;
    long line = skipped + 1;
    try (CSVParser parser = format.parse(text)) {
      for (CSVRecord record : parser) {
        List<String> cells = record.stream().map(String::strip).toList();
        if (!cells.stream().allMatch(String::isEmpty)) {
          if (names == null) {
            names = names(line, cells);
          } else {
            sink.accept(row(line, names, cells));
          }
        }
        line = skipped + parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new CommandException(
            "The row that starts on line " + line + " has a stray or unclosed quote.", e);
      }
      throw e.getCause();
    }
  }

  /** The commonest of the usual separators in the headings, outside quotes. */
  static char separatorOf(String headings) {
    String bare = headings.replaceAll("\"[^\"]*\"", "");
    return Stream.of(',', ';', '\t', '|')
        .max(
            Comparator.comparingLong(separator -> bare.chars().filter(c -> c == separator).count()))
        .orElseThrow();
  }

  /** Turns {@code Hours/Shift} into {@code hours_shift}. */
  static String fieldName(String heading) {
    return Normalizer.normalize(heading, Normalizer.Form.NFC)
        .toLowerCase(Locale.ROOT)
        .replace("#", " number ")
        .replaceAll("[^\\p{L}\\p{M}\\p{N}]+", "_")
        .replaceAll("^_|_$", "");
  }

  private static List<String> names(long line, List<String> headings) {
    long named = headings.stream().filter(heading -> !heading.isEmpty()).count();
    if (2 * named < headings.size()) {
      throw new CommandException(
          "Line %d is mostly empty, so it is not the headings; try --skip-lines %d."
              .formatted(line, line));
    }
    var names = new LinkedHashSet<String>();
    for (String heading : headings) {
      String wanted = fieldName(heading);
      String base = wanted.isEmpty() ? "column_" + (names.size() + 1) : wanted;
      String name = base;
      for (int copy = 2; !names.add(name); copy++) {
        name = base + "_" + copy;
      }
    }
    return List.copyOf(names);
  }

  private static Row row(long line, List<String> names, List<String> cells) {
    if (cells.size() < names.size()
        || !cells.stream().skip(names.size()).allMatch(String::isEmpty)) {
      return new Row.Unreadable(
          line, "%d cells under %d headings".formatted(cells.size(), names.size()));
    }
    if (isTotals(cells)) {
      return new Row.Unreadable(line, "it looks like a row of totals; remove it from the file");
    }
    if (repeatsHeadings(names, cells)) {
      return new Row.Unreadable(line, "it repeats the headings; remove it from the file");
    }
    ObjectNode fields = Json.object();
    for (int column = 0; column < names.size(); column++) {
      if (!cells.get(column).isEmpty()) {
        fields.put(names.get(column), cells.get(column));
      }
    }
    return new Row.Listing(line, fields, null, null);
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
        .allMatch(column -> fieldName(cells.get(column)).equals(names.get(column)));
  }
}
