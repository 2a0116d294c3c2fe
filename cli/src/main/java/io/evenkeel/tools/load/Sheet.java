package io.evenkeel.tools.load;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/** Reads one sheet of a workbook as a table. A row's line is its number in the sheet. */
final class Sheet {
  // Excel's own limits.
  static final int MAX_ROWS = 1 << 20;
  private static final int MAX_COLUMNS = 1 << 14;

  private static final Cell EMPTY = new Cell("", Cell.Type.OTHER);

  /** A formula that sums up a range, whose corners it captures. */
  private static final Pattern SUM =
      Pattern.compile(
          "(?:SUM\\(|AVERAGE\\(|SUBTOTAL\\(\\d+, ?)([A-Z]+\\d{1,7}):([A-Z]+\\d{1,7})\\)");

  /**
   * What a sheet tells only at its end.
   *
   * @param columns those with a value below the skipped lines
   * @param merged the last row of each merged range that spans rows, by its first {@link #cell}
   * @param linked the first cell with a hyperlink, or empty
   */
  record Extent(BitSet columns, LongIntHashMap merged, String linked) {
    boolean isTable() {
      return columns.cardinality() > 1;
    }
  }

  /** A value, and the rows that have it. */
  private record Span(Cell value, int firstRow, int lastRow) {}

  private interface RowReader {
    /** Reads from the start of a row to its end. */
    void read(int row) throws XMLStreamException;
  }

  private final String part;
  private final String note;
  private final Extent extent;
  private final Workbook.Lookups lookups;
  private final Shape shape;

  /** The rows that are declared as totals, or have shown themselves to be. */
  private final BitSet totals;

  /** By column, the first row with a formula whose result is 0. */
  private final TreeMap<Integer, Integer> zeroResults = new TreeMap<>();

  private final BitSet calculatedColumns = new BitSet();

  Sheet(
      String part,
      String note,
      Extent extent,
      BitSet totals,
      Workbook.Lookups lookups,
      Shape shape) {
    this.part = part;
    this.note = note;
    this.extent = extent;
    this.totals = totals;
    this.lookups = lookups;
    this.shape = shape;
  }

  static Extent extent(Xml xml, Shape shape) throws XMLStreamException {
    var columns = new BitSet();
    var merged = new LongIntHashMap();
    String linked = "";
    readRows(
        xml,
        shape,
        _ -> {
          for (int column = -1; xml.nextChild(); ) {
            column = nextColumn(xml, column);
            while (xml.nextChild()) {
              columns.set(column);
              xml.skip();
            }
          }
        });
    while (xml.nextElement()) {
      String[] corners = xml.attribute("ref").split(":", -1);
      if (xml.name().equals("mergeCell")
          && corners.length == 2
          && row(corners[1]) > row(corners[0])) {
        merged.put(cell(row(corners[0]), column(corners[0])), row(corners[1]));
      } else if (xml.name().equals("hyperlink") && linked.isEmpty()) {
        linked = corners[0];
      }
    }
    if (columns.cardinality() > FileSurvey.MAX_FIELDS) {
      throw new CommandException("A sheet has over %d columns.".formatted(FileSurvey.MAX_FIELDS));
    }
    return new Extent(columns, merged, linked);
  }

  void read(WorkbookParts parts, String task, Consumer<FileRow> sink) throws IOException {
    sink.accept(new FileRow.Note(note));
    if (!extent.linked().isEmpty()) {
      sink.accept(
          new FileRow.Note(
              "A link, such as that in %s, is loaded as its cell's text, not as its address."
                  .formatted(Quote.of(extent.linked()))));
    }
    // Names that the user gives go to the columns in order, empty ones too.
    var columns = (BitSet) extent.columns().clone();
    if (!shape.columns().isEmpty() && !columns.isEmpty()) {
      int first = columns.nextSetBit(0);
      columns.set(first, Math.max(columns.length(), first + shape.columns().size()));
    }
    int[] used = columns.stream().toArray();
    var table = new TableRows(shape, ',', sink);
    var spans = new HashMap<Integer, Span>();
    parts
        .read(
            part,
            task,
            xml -> {
              readRows(xml, shape, row -> readRow(xml, row, used, spans, table));
              return table;
            })
        .finish();
    // A program that cannot calculate stores 0 for every formula, and says so.
    zeroResults.forEach(
        (column, row) -> {
          if (lookups.uncalculated() && !calculatedColumns.get(column)) {
            throw noResult(row, column);
          }
        });
  }

  private static CommandException noResult(int row, int column) {
    return new CommandException(
        "The formula on line %d, column %d has no stored result; open the workbook in a spreadsheet program, recalculate it and save it."
            .formatted(row, column + 1));
  }

  /** Stops after the last row. */
  private static void readRows(Xml xml, Shape shape, RowReader reader) throws XMLStreamException {
    while (xml.nextElement()) {
      if (xml.name().equals("sheetData")) {
        for (int row = 0; xml.nextChild(); ) {
          String stated = xml.attribute("r");
          int next = stated.isEmpty() ? row + 1 : Integer.parseInt(stated);
          if (next <= row || next > MAX_ROWS) {
            throw new IndexOutOfBoundsException(next);
          }
          row = next;
          if (row > shape.skipLines()) {
            reader.read(row);
          } else {
            xml.skip();
          }
        }
        return;
      }
    }
  }

  /** A cell that is merged down over several rows is a value of each. */
  private void readRow(Xml xml, int row, int[] used, Map<Integer, Span> spans, TableRows table)
      throws XMLStreamException {
    long chars = 0;
    boolean hasValue = false;
    boolean hidden = Workbook.isTrue(xml.attribute("hidden"));
    for (int column = -1; xml.nextChild(); ) {
      column = nextColumn(xml, column);
      Cell value = readCell(xml, row, column);
      chars += value.textValue().length();
      if (chars > ListingFile.MAX_ROW_CHARS) {
        throw new CommandException("Line %d is larger than a listing may be.".formatted(row));
      }
      hasValue |= !value.textValue().isEmpty();
      if (!value.former().textValue().isEmpty()) {
        spans.put(
            column, new Span(value, row, extent.merged().getOrDefault(cell(row, column), row)));
      }
    }
    if (hasValue && hidden && shape.hiddenRows() == null) {
      throw new CommandException(
          "Line %d is hidden or filtered out; pass --hidden-rows to load such rows, or --no-hidden-rows to leave them out."
              .formatted(row));
    }
    if (hasValue && (!hidden || Boolean.TRUE.equals(shape.hiddenRows()))) {
      List<Cell> cells = new ArrayList<>(used.length);
      for (int column : used) {
        Span span = spans.get(column);
        if (span == null || span.lastRow() < row) {
          cells.add(EMPTY);
        } else if (span.firstRow() < row && span.firstRow() == table.headingsLine()) {
          throw new CommandException(
              "The headings are merged over lines %d to %d; pass --skip-lines %d with --columns A,B,C."
                  .formatted(span.firstRow(), span.lastRow(), span.lastRow()));
        } else {
          cells.add(span.value());
        }
      }
      boolean changed = cells.stream().anyMatch(cell -> !cell.equals(cell.former()));
      List<Cell> former = changed ? cells.stream().map(Cell::former).toList() : null;
      table.add(row, cells, former, totals.get(row));
    }
  }

  private Cell readCell(Xml xml, int row, int column) throws XMLStreamException {
    String type = xml.attribute("t");
    String style = xml.attribute("s");
    String stored = null;
    String formula = null;
    while (xml.nextChild()) {
      switch (xml.name()) {
        case "v" -> stored = SharedStrings.unescape(xml.text()).strip();
        case "is" -> stored = SharedStrings.richText(xml).strip();
        case "f" -> formula = xml.text();
        default -> xml.skip();
      }
    }
    if (formula != null) {
      if (sumsUp(formula, row, column)) {
        totals.set(row);
      } else if (stored == null || (stored.isEmpty() && !type.equals("str"))) {
        throw noResult(row, column);
      } else if (!stored.equals("0") || type.equals("s")) {
        calculatedColumns.set(column);
      } else if (!totals.get(row)) {
        zeroResults.putIfAbsent(column, row);
      }
    }
    if (stored == null || stored.isEmpty()) {
      return EMPTY;
    }
    return switch (type) {
      case "s" -> new Cell(lookups.strings().get(Integer.parseInt(stored)).strip(), Cell.Type.TEXT);
      case "b" -> new Cell(String.valueOf(Workbook.isTrue(stored)), Cell.Type.OTHER);
      case "e" -> new Cell("", Cell.Type.OTHER, new Cell(stored, Cell.Type.TEXT));
      case "", "n" ->
          format(style).spell(stored, lookups.from1904()).countingDaysFrom1904(lookups.from1904());
      default -> new Cell(stored, Cell.Type.TEXT);
    };
  }

  /** Whether the formula sums up cells above it in its own column. */
  private static boolean sumsUp(String formula, int row, int column) {
    Matcher sum = SUM.matcher(formula.replace("$", ""));
    return sum.matches()
        && column(sum.group(1)) == column
        && column(sum.group(2)) == column
        && row(sum.group(2)) < row;
  }

  private CellFormat format(String style) {
    int index = style.isEmpty() ? 0 : Integer.parseInt(style);
    return index == 0 && lookups.formats().isEmpty()
        ? CellFormat.GENERAL
        : lookups.formats().get(index);
  }

  /** Of the cell at the cursor, which need not state its place. */
  private static int nextColumn(Xml xml, int last) {
    String stated = xml.attribute("r");
    int next = stated.isEmpty() ? last + 1 : column(stated);
    if (next <= last || next >= MAX_COLUMNS) {
      throw new IndexOutOfBoundsException(next);
    }
    return next;
  }

  /** 1 for B7. */
  private static int column(String place) {
    int column = 0;
    for (int at = 0; at < Math.min(place.length(), 4) && place.charAt(at) >= 'A'; at++) {
      column = 26 * column + Character.toUpperCase(place.charAt(at)) - 'A' + 1;
    }
    return column - 1;
  }

  /** 7 for B7, and for A1:B7. */
  static int row(String place) {
    return Integer.parseInt(place.replaceFirst("^(.*:)?\\D*", ""));
  }

  private static long cell(int row, int column) {
    return (long) row * MAX_COLUMNS + column;
  }
}
