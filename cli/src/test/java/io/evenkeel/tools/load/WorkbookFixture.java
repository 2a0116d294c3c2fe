package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;

/** Builds a workbook part by part, and reads it as {@code load} does. */
abstract class WorkbookFixture {
  static final String HEADINGS = row(text("Title"), text("Pay"));
  static final String COOK = row(text("Cook"), number("12"));

  @TempDir Path folder;

  final Map<String, String> parts = new LinkedHashMap<>();
  String tabs = "";
  String links = link("strings", "sharedStrings", "/xl/strings.xml");
  Boolean hiddenRows;
  int level = Deflater.DEFAULT_COMPRESSION;

  void sheet(String name, String rows, String... merged) {
    String ranges =
        Stream.of(merged).map("<mergeCell ref='%s'/>"::formatted).collect(Collectors.joining());
    String xml =
        "<worksheet><sheetData>%s</sheetData><mergeCells>%s</mergeCells></worksheet>"
            .formatted(rows, ranges);
    if (parts.put("xl/" + name + ".xml", xml) == null) {
      tabs += "<sheet name='%s' r:id='%s'/>".formatted(name, name);
      links += link(name, "worksheet", name + ".xml");
    }
  }

  void styles(String own, Integer... formats) {
    String styles =
        Stream.of(formats).map("<xf numFmtId='%d'/>"::formatted).collect(Collectors.joining());
    parts.put(
        "xl/styles.xml",
        "<styleSheet><numFmts>%s</numFmts><cellStyleXfs><xf/></cellStyleXfs><cellXfs>%s</cellXfs></styleSheet>"
            .formatted(own, styles));
    links += link("styles", "styles", "styles.xml");
  }

  static String link(String id, String kind, String target) {
    return "<Relationship Id='%s' Type='urn:relationships/%s' Target='%s'/>"
        .formatted(id, kind, target);
  }

  static String row(String... cells) {
    return "<row>" + String.join("", cells) + "</row>";
  }

  static String text(String text) {
    return "<c t='inlineStr'><is><t>" + text + "</t></is></c>";
  }

  static String number(String stored) {
    return "<c><v>" + stored + "</v></c>";
  }

  static String styled(int style, String stored) {
    return "<c s='" + style + "'><v>" + stored + "</v></c>";
  }

  byte[] zip() throws IOException {
    parts.put(
        "_rels/.rels", "<all>" + link("main", "officeDocument", "xl/workbook.xml") + "</all>");
    parts.put("xl/_rels/workbook.xml.rels", "<all>" + links + "</all>");
    parts.put("xl/workbook.xml", "<workbook xmlns:r='urn:r'>" + tabs + "</workbook>");
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(level);
      for (var part : parts.entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  Sample read() throws IOException {
    return read(0, null);
  }

  Sample read(int skipLines, String sheet) throws IOException {
    var shape =
        new Shape(
            null,
            null,
            skipLines,
            List.of(),
            false,
            null,
            null,
            List.of(),
            sheet,
            false,
            hiddenRows,
            Map.of());
    return Sample.read(folder, zip(), Sample.NO_CHOICES, shape);
  }

  void assertRefused(byte[] workbook, String... words) {
    assertThatThrownBy(() -> Sample.read(folder, workbook, Sample.NO_CHOICES))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll(words);
  }
}
