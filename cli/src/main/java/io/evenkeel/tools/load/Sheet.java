package io.evenkeel.tools.load;

import com.carrotsearch.hppc.LongIntHashMap;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.xml.stream.XMLStreamException;

/** Reads one sheet of a workbook as a table. A row's line is its number in the sheet. */
final class Sheet {
  // Excel's own limits.
  private static final int MAX_ROWS = 1 << 20;
  private static final int MAX_COLUMNS = 1 << 14;

  private static final TextNode EMPTY = TextNode.valueOf("");

  /**
   * What a sheet tells only at its end.
   *
   * @param columns those with a value below the skipped lines
   * @param merged the last row of each merged range that spans rows, by its first {@link #cell}
   */
  record Extent(BitSet columns, LongIntHashMap merged) {
    boolean isTable() {
      return columns.cardinality() > 1;
    }
  }

  /** A value, and the rows that have it. */
  private record Span(TextNode value, int firstRow, int lastRow) {}

  private interface RowReader {
    /** Reads from the start of a row to its end. */
    void read(int row) throws XMLStreamException;
  }

  private final String part;
  private final String note;
  private final Extent extent;
  private final Workbook.Lookups lookups;
  private final Shape shape;

  Sheet(String part, String note, Extent extent, Workbook.Lookups lookups, Shape shape) {
    this.part = part;
    this.note = note;
    this.extent = extent;
    this.lookups = lookups;
    this.shape = shape;
  }

  static Extent extent(Xml xml, Shape shape) throws XMLStreamException {
    var extent = new Extent(new BitSet(), new LongIntHashMap());
    readRows(
        xml,
        shape,
        _ -> {
          for (int column = -1; xml.nextChild(); ) {
            column = nextColumn(xml, column);
            while (xml.nextChild()) {
              extent.columns().set(column);
              xml.skip();
            }
          }
        });
    while (xml.nextElement()) {
      String[] corners = xml.attribute("ref").split(":", -1);
      if (xml.name().equals("mergeCell")
          && corners.length == 2
          && row(corners[1]) > row(corners[0])) {
        extent.merged().put(cell(row(corners[0]), column(corners[0])), row(corners[1]));
      }
    }
    if (extent.columns().cardinality() > FileSurvey.MAX_FIELDS) {
      throw new CommandException("A sheet has over %d columns.".formatted(FileSurvey.MAX_FIELDS));
    }
    return extent;
  }

  void read(WorkbookParts parts, String task, Consumer<FileRow> sink) throws IOException {
    sink.accept(new FileRow.Note(note));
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
    for (int column = -1; xml.nextChild(); ) {
      column = nextColumn(xml, column);
      TextNode value = readCell(xml, row, column);
      chars += value.textValue().length();
      if (chars > ListingFile.MAX_ROW_CHARS) {
        throw new CommandException("Line %d is larger than a listing may be.".formatted(row));
      }
      if (!value.textValue().isEmpty()) {
        hasValue = true;
        spans.put(
            column, new Span(value, row, extent.merged().getOrDefault(cell(row, column), row)));
      }
    }
    if (hasValue) {
      List<TextNode> cells = new ArrayList<>(used.length);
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
      table.add(row, cells, null);
    }
  }

  private TextNode readCell(Xml xml, int row, int column) throws XMLStreamException {
    String type = xml.attribute("t");
    String style = xml.attribute("s");
    String stored = "";
    boolean formula = false;
    while (xml.nextChild()) {
      switch (xml.name()) {
        case "v" -> stored = SharedStrings.unescape(xml.text()).strip();
        case "is" -> stored = SharedStrings.richText(xml).strip();
        default -> {
          formula |= xml.name().equals("f");
          xml.skip();
        }
      }
    }
    if (stored.isEmpty()) {
      if (formula && !type.equals("str")) {
        throw new CommandException(
            "The formula on line %d, column %d has no stored result; open the workbook in a spreadsheet program and save it."
                .formatted(row, column + 1));
      }
      return EMPTY;
    }
    return switch (type) {
      case "s" -> TextNode.valueOf(lookups.strings().get(Integer.parseInt(stored)).strip());
      case "b" -> TextNode.valueOf(String.valueOf(stored.equals("1") || stored.equals("true")));
      case "", "n" -> format(style).spell(stored, lookups.from1904());
      default -> TextNode.valueOf(stored);
    };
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

  /** 7 for B7. */
  private static int row(String place) {
    return Integer.parseInt(place.replaceFirst("^\\D*", ""));
  }

  private static long cell(int row, int column) {
    return (long) row * MAX_COLUMNS + column;
  }
}
