package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.FilenameUtils;

/** Finds the sheet of an .xlsx file that has the listings, and what its cells refer to. */
final class Workbook {
  /** Of sheets, links or formats. Excel has at most 65,490 of the last. */
  private static final int MAX_ENTRIES = 100_000;

  /**
   * What the numbers in a sheet's cells stand for.
   *
   * @param uncalculated whether the workbook says that its formulas' results are not up to date
   */
  record Lookups(
      SharedStrings strings, List<CellFormat> formats, boolean from1904, boolean uncalculated) {}

  private record Link(String kind, String part) {}

  private record Tab(String name, String part, boolean hidden) {}

  private final WorkbookParts parts;
  private final List<Tab> tabs = new ArrayList<>();
  private boolean from1904;
  private boolean uncalculated;

  private Workbook(WorkbookParts parts) {
    this.parts = parts;
  }

  /** The sheet that the user named, or else the only visible table. */
  static Sheet sheet(WorkbookParts parts, Shape shape) throws IOException {
    return new Workbook(parts).choose(shape);
  }

  private Sheet choose(Shape shape) throws IOException {
    String main = part(links(""), "officeDocument").orElse("");
    if (!main.endsWith("workbook.xml")) {
      throw new CommandException(
          parts.path()
              + " is a zip archive, but no .xlsx workbook; unpack it, or save the sheet as .xlsx or CSV.");
    }
    Map<String, Link> links = links(main);
    parts.read(main, null, xml -> readTabs(xml, links));
    String wanted = shape.sheet();
    var filled = new LinkedHashMap<Tab, Sheet.Extent>();
    for (Tab tab : tabs) {
      if (wanted == null ? !tab.hidden() : tab.name().strip().equalsIgnoreCase(wanted.strip())) {
        Sheet.Extent extent = parts.read(tab.part(), null, xml -> Sheet.extent(xml, shape));
        if (wanted != null || !extent.columns().isEmpty()) {
          filled.put(tab, extent);
        }
      }
    }
    // Beside a table, a sheet of one column is a page of notes or a list of choices.
    if (filled.values().stream().anyMatch(Sheet.Extent::isTable)) {
      filled.values().removeIf(extent -> !extent.isTable());
    }
    if (filled.size() != 1) {
      String problem =
          wanted != null
              ? "has no sheet " + Quote.of(wanted)
              : filled.isEmpty() ? "has no visible sheet with cells" : "has several sheets";
      throw new CommandException(
          "The workbook %s; name one of %s with --sheet."
              .formatted(problem, names(filled.isEmpty() ? tabs : List.copyOf(filled.keySet()))));
    }
    Tab tab = filled.firstEntry().getKey();
    List<Tab> others = tabs.stream().filter(other -> !other.equals(tab)).toList();
    String note =
        "The listings are the rows of the sheet %s%s."
            .formatted(Quote.of(tab.name()), others.isEmpty() ? "" : ", not of " + names(others));
    return new Sheet(
        tab.part(), note, filled.firstEntry().getValue(), totals(tab), lookups(links), shape);
  }

  /** The rows that the sheet's tables declare as their totals. */
  private BitSet totals(Tab tab) throws IOException {
    var rows = new BitSet();
    for (Link link : links(tab.part()).values()) {
      if (link.kind().equals("table")) {
        parts.read(
            link.part(),
            null,
            xml -> {
              if (xml.nextElement() && xml.attribute("totalsRowCount").equals("1")) {
                rows.set(Math.min(Sheet.row(xml.attribute("ref")), Sheet.MAX_ROWS));
              }
              return rows;
            });
      }
    }
    return rows;
  }

  static boolean isTrue(String flag) {
    return flag.equals("1") || flag.equals("true");
  }

  private Lookups lookups(Map<String, Link> links) throws IOException {
    Optional<String> strings = part(links, "sharedStrings").filter(parts::has);
    Optional<String> styles = part(links, "styles");
    return new Lookups(
        strings.isEmpty()
            ? SharedStrings.NONE
            : parts.read(strings.get(), null, SharedStrings::read),
        styles.isEmpty() ? List.of() : parts.read(styles.get(), null, this::readFormats),
        from1904,
        uncalculated);
  }

  private static String names(List<Tab> tabs) {
    return Quote.all(tabs.stream().map(Tab::name).toList());
  }

  private List<Tab> readTabs(Xml xml, Map<String, Link> links) throws XMLStreamException {
    while (xml.nextElement()) {
      if (xml.name().equals("workbookPr")) {
        from1904 |= isTrue(xml.attribute("date1904"));
      } else if (xml.name().equals("calcPr")) {
        uncalculated =
            isTrue(xml.attribute("fullCalcOnLoad"))
                || List.of("0", "false").contains(xml.attribute("calcOnSave"));
      } else if (xml.name().equals("sheet")) {
        Link link = links.get(xml.attribute("id"));
        if (link == null) {
          throw parts.damaged(null);
        } else if (link.kind().equals("worksheet")) {
          boolean hidden = List.of("hidden", "veryHidden").contains(xml.attribute("state"));
          tabs.add(new Tab(xml.attribute("name"), link.part(), hidden));
          requireFew(tabs.size());
        }
      }
    }
    return tabs;
  }

  /** The format of each style, which cells refer to by its place. */
  private List<CellFormat> readFormats(Xml xml) throws XMLStreamException {
    var own = new HashMap<Integer, CellFormat>();
    var formats = new ArrayList<CellFormat>();
    while (xml.nextElement()) {
      String list = xml.name();
      while ((list.equals("numFmts") || list.equals("cellXfs")) && xml.nextChild()) {
        int id = Integer.parseInt("0" + xml.attribute("numFmtId"));
        if (list.equals("numFmts")) {
          String code = xml.attribute("formatCode");
          own.put(id, code.length() > 255 ? CellFormat.GENERAL : CellFormat.of(code));
        } else {
          formats.add(own.computeIfAbsent(id, CellFormat::builtIn));
        }
        requireFew(Math.max(own.size(), formats.size()));
        xml.skip();
      }
    }
    return formats;
  }

  /** The parts that a part refers to, by their ids. The archive itself is the empty name. */
  private Map<String, Link> links(String part) throws IOException {
    String folder = FilenameUtils.getPath(part);
    String name = folder + "_rels/" + FilenameUtils.getName(part) + ".rels";
    var links = new HashMap<String, Link>();
    if (!parts.has(name)) {
      return links;
    }
    return parts.read(
        name,
        null,
        xml -> {
          while (xml.nextElement()) {
            String target = xml.attribute("Target");
            String path = target.startsWith("/") ? target.substring(1) : folder + target;
            String kind = FilenameUtils.getName(xml.attribute("Type"));
            if (!kind.equals("hyperlink")) { // A sheet may have one in every row.
              links.put(
                  xml.attribute("Id"),
                  new Link(kind, Objects.toString(FilenameUtils.normalize(path, true), "")));
            }
            requireFew(links.size());
          }
          return links;
        });
  }

  private static Optional<String> part(Map<String, Link> links, String kind) {
    return links.values().stream()
        .filter(link -> link.kind().equals(kind))
        .map(Link::part)
        .findAny();
  }

  private void requireFew(int entries) {
    if (entries > MAX_ENTRIES) {
      throw parts.damaged(null);
    }
  }
}
