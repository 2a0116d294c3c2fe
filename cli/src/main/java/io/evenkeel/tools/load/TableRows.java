package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.tools.client.ClientJson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes listings of a table's cells. Every value is text, and an empty cell is left out. */
final class TableRows {
  private static final Pattern TOTALS =
      Pattern.compile("(?i)((grand|sub)[ -]?)?(totals?|totale|totaal|sum|summe|gesamt|average):?");
  private static final Pattern RULE = Pattern.compile("[-=]{2,}");
  private static final Pattern WORD = Pattern.compile("\\p{L}{4}");

  /** How many rows the first is compared with, to tell whether it is the headings. */
  private static final int SAMPLE_ROWS = 50;

  private record Line(
      long number,
      List<? extends TextNode> values,
      @Nullable List<? extends TextNode> former,
      boolean totals) {
    List<String> cells() {
      return values.stream().map(TextNode::textValue).toList();
    }
  }

  private final Shape shape;
  private final char separator;
  private final Consumer<FileRow> sink;
  private final Totals totals;
  private final List<Line> sample = new ArrayList<>();
  private List<String> names;
  private long headingsLine;

  TableRows(Shape shape, char separator, Consumer<FileRow> sink) {
    this.shape = shape;
    this.separator = separator;
    this.sink = sink;
    totals = new Totals(sink);
    names = Headings.fieldNames(shape.columns(), shape.mapped());
    sink.accept(new FileRow.Columns(shape.columns(), names, separator));
  }

  /**
   * Takes a row that has a value.
   *
   * @param former the cells for {@link FileRow.Listing#written}, if they are others
   * @param totals whether the file says that it is a row of totals
   */
  void add(
      long line,
      List<? extends TextNode> cells,
      @Nullable List<? extends TextNode> former,
      boolean totals) {
    if (names.isEmpty() && sample.isEmpty()) {
      headingsLine = line;
    }
    take(new Line(line, cells, former, totals));
  }

  /** It is 0 before the first row, and if the user named the columns. */
  long headingsLine() {
    return headingsLine;
  }

  /** Call it after the last row. */
  void finish() {
    if (!sample.isEmpty()) {
      takeHeadings();
    }
    totals.finish();
  }

  private void take(Line line) {
    if (!names.isEmpty()) {
      List<String> cells = line.cells();
      FileRow row = row(line, cells);
      if (shape.noNotices()) {
        sink.accept(row);
      } else {
        totals.add(row, cells);
      }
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

  private FileRow row(Line row, List<String> cells) {
    long line = row.number();
    if (cells.size() < names.size()
        || !cells.stream().skip(names.size()).allMatch(String::isEmpty)) {
      return new FileRow.Unreadable(
          line, "%d cells under %d headings".formatted(cells.size(), names.size()));
    }
    List<String> filled = cells.stream().filter(cell -> !cell.isEmpty()).toList();
    if (row.totals() || isTotals(filled)) {
      return new FileRow.Unreadable(line, "it looks like a row of totals; remove it from the file");
    }
    if (repeatsHeadings(names, cells)) {
      return new FileRow.Unreadable(line, "it repeats the headings; remove it from the file");
    }
    if (!shape.noNotices() && isDecoration(filled)) {
      return new FileRow.Unreadable(
          line,
          "it looks like a banner, a footnote or a rule; remove it from the file, or pass --no-notices");
    }
    ObjectNode former = row.former() == null ? null : fields(row.former());
    return new FileRow.Listing(line, fields(row.values()), null, null, null, "", former);
  }

  /** A lone text across a table, or dashes in every column. */
  private boolean isDecoration(List<String> filled) {
    return (filled.size() == 1 && names.size() > 2 && WORD.matcher(filled.getFirst()).find())
        || filled.stream().allMatch(cell -> RULE.matcher(cell).matches());
  }

  private ObjectNode fields(List<? extends TextNode> cells) {
    ObjectNode fields = ClientJson.object();
    for (int column = 0; column < names.size(); column++) {
      if (!cells.get(column).textValue().isEmpty()) {
        put(fields, names.get(column), cells.get(column), names);
      }
    }
    return fields;
  }

  /** Columns such as site.city and site.zip fill one object, unless site is a column too. */
  private static void put(ObjectNode fields, String path, TextNode cell, List<String> names) {
    ObjectNode object = fields;
    int from = 0;
    for (int dot = path.indexOf('.');
        dot > 0 && !names.contains(path.substring(0, dot));
        dot = path.indexOf('.', from)) {
      object = object.withObjectProperty(path.substring(from, dot));
      from = dot + 1;
    }
    object.set(path.substring(from), cell);
  }

  /** A label such as "Total" with no words beside it. A company of that name has a job title. */
  private static boolean isTotals(List<String> filled) {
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
