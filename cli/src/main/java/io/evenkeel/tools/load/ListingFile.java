package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.wire.Hashes;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** A file of listings, gzipped or not. Its start tells its format, unless that is given. */
final class ListingFile {
  /** {@code JSON} is an array, or objects that span lines. */
  enum Format {
    JSONL,
    JSON,
    CSV,
    XML,
    XLSX
  }

  private static final int BUFFER_SIZE = 1 << 16;

  /** More than the largest listing, so an object that is longer must hold several. */
  static final int MAX_ROW_CHARS = 3 << 20;

  private static final int ROWS_AHEAD = 128;

  // How files start, with a character for each byte.
  private static final String ZIP = "PK\3\4";
  private static final String XLS = "\320\317\21\340";

  /** A tag. In UTF-16 it has a byte order mark, and otherwise what is before it is passed over. */
  private static final String XML = "(?:\357\273\277)?[ \t\r\n]*+(?=<)|(?=\377\376<|\376\377\0<)";

  private interface Reading<T> {
    T from(BufferedReader text, long skipped) throws IOException;
  }

  private record XmlFeed(XmlOutline document, List<XmlOutline> listings, XmlFields fields) {}

  private final Path path;
  private final @Nullable Charset encoding;
  private final Shape shape;
  private final FeedRecord record;
  private final Supplier<XmlFields> xmlFields;

  /** That of a table, once it has been scanned. */
  private @Nullable Dialect dialect;

  /** That of XML, likewise. */
  private @Nullable XmlFeed feed;

  /** That of a workbook, likewise. */
  private @Nullable Sheet sheet;

  ListingFile(Path path, @Nullable Charset encoding, Shape shape) {
    this(
        path,
        encoding,
        shape,
        FeedRecord.empty(),
        () -> new XmlFields(shape.mapped(), Map.of(), false));
  }

  /** The record settles what the shape leaves open, and gains what the file settles. */
  ListingFile(
      Path path,
      @Nullable Charset encoding,
      Shape shape,
      FeedRecord record,
      Supplier<XmlFields> xmlFields) {
    this.record = record;
    this.xmlFields = xmlFields;
    this.path = path;
    this.encoding = encoding;
    this.shape = shape;
  }

  Path path() {
    return path;
  }

  /** As {@link #read}, but the sink runs on another thread, while the next rows are parsed. */
  void readAhead(String task, Consumer<FileRow> sink) throws IOException {
    var handoff = new Handoff<FileRow>(ROWS_AHEAD, rows -> rows.forEach(sink));
    read(task, row -> handoff.add(row, 1));
    handoff.flush();
    handoff.await();
  }

  /** Hands over every row in order, under a progress bar that names the task. */
  void read(String task, Consumer<FileRow> sink) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new CommandException(
          path
              + " is not a plain file; it must be read twice, so join a folder's files or save a stream as one.");
    }
    String start;
    try (InputStream file = Files.newInputStream(path);
        InputStream bytes = unzipped(file)) {
      start = new String(bytes.readNBytes(BUFFER_SIZE), ISO_8859_1);
    }
    Format format = shape.format();
    Matcher xml =
        Pattern.compile("(?:[^\n]*+\n){%d}(?:%s)".formatted(Math.max(0, shape.skipLines()), XML))
            .matcher(start);
    boolean hasTag = xml.lookingAt();
    if (start.startsWith(XLS)) {
      throw new CommandException(
          path + " is an old workbook, or one with a password; save it as plain .xlsx or CSV.");
    } else if (format == Format.XLSX || start.startsWith(ZIP)) {
      readWorkbook(task, start.startsWith(ZIP), sink);
    } else if (shape.sheet() != null) {
      throw new CommandException("--sheet is for a workbook, which " + path + " is not.");
    } else if (format == Format.XML || (format == null && hasTag)) {
      readXml(task, hasTag ? xml.group() : "", sink);
    } else {
      open(Progress.reading(task, path), (text, skipped) -> read(text, skipped, sink));
    }
  }

  private void readWorkbook(String task, boolean isZip, Consumer<FileRow> sink) throws IOException {
    if (!isZip || (shape.format() != null && shape.format() != Format.XLSX)) {
      throw new CommandException(
          "%s is %sa workbook, so leave out --format.".formatted(path, isZip ? "" : "not "));
    }
    try (InputStream file = Files.newInputStream(path);
        InputStream bytes = unzippedUnlessBomb(file);
        var parts = WorkbookParts.open(path, isGzipped() ? bytes : null)) {
      sheet = sheet == null ? Workbook.sheet(parts, shape) : sheet;
      sheet.read(parts, task, sink);
    }
  }

  private void readXml(String task, String before, Consumer<FileRow> sink) throws IOException {
    if (feed == null) {
      XmlOutline document = openXml(Files.newInputStream(path), before, XmlOutline::of);
      List<XmlOutline> listings = XmlListings.find(document, shape.rows(), record);
      XmlFields fields = xmlFields.get();
      listings.forEach(listing -> fields.add(listing, record));
      feed = new XmlFeed(document, listings, fields);
    }
    XmlFeed known = feed;
    boolean trusted = shape.noNotices() || known.listings().stream().allMatch(XmlListings::isJob);
    var notices = new Notices(new MixedTables().andThen(sink));
    openXml(
        Progress.reading(task, path),
        before,
        xml -> {
          new XmlRows(xml, known.listings(), known.fields(), trusted ? sink : notices)
              .read(known.document());
          return known;
        });
    notices.finish();
  }

  /** Closes the file. */
  private <T> T openXml(InputStream file, String before, Xml.Reading<T> reading)
      throws IOException {
    try (file;
        InputStream bytes = unzippedUnlessBomb(file)) {
      bytes.skipNBytes(before.length());
      long skipped = before.chars().filter(c -> c == '\n').count();
      return Xml.read(path.toString(), bytes, encoding, skipped, reading);
    }
  }

  /** Closes the bytes. */
  private <T> T open(InputStream bytes, Reading<T> reading) throws IOException {
    Charset charset = Objects.requireNonNullElse(encoding, UTF_8);
    try (bytes;
        var text =
            new BufferedReader(
                new JoinedFiles(new InputStreamReader(unzipped(bytes), charset.newDecoder())),
                BUFFER_SIZE)) {
      long skipped = 0;
      while (skipped < shape.skipLines() && text.readLine() != null) {
        skipped++;
      }
      return reading.from(text, skipped);
    } catch (CharacterCodingException e) {
      throw new CommandException(
          "%s is not %s text; name its --encoding, such as windows-1252 or UTF-16."
              .formatted(path, charset),
          e);
    }
  }

  private Format read(BufferedReader text, long skipped, Consumer<FileRow> sink)
      throws IOException {
    String start = peek(text);
    String first = start.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    Format format = shape.format() == null ? formatOf(first) : shape.format();
    if (format == Format.CSV) {
      readTable(text, first, skipped, sink);
    } else if (shape.noNotices()) {
      readJson(text, start, format, skipped, sink);
    } else {
      var notices = new Notices(sink);
      readJson(text, start, format, skipped, notices);
      notices.finish();
    }
    return format;
  }

  private void readJson(
      BufferedReader text, String start, Format format, long skipped, Consumer<FileRow> sink)
      throws IOException {
    ObjectNode known = record.section("json_rows").withObjectProperty(Envelope.outerKeys(start));
    List<String> earlier = known.path("rows").valueStream().map(JsonNode::asText).toList();
    List<String> rows = shape.rows();
    boolean detected = rows.isEmpty();
    if (detected
        && !earlier.isEmpty()
        && earlier.stream().allMatch(one -> Envelope.names(start, one))) {
      rows = earlier;
    } else if (detected) {
      rows = List.of(Envelope.find(start, start.length() < MAX_ROW_CHARS));
    }
    if (!detected || !rows.contains(Envelope.NONE)) {
      rows.forEach(known.putArray("rows")::add);
    }
    if (!rows.contains(Envelope.NONE)) {
      sink.accept(new FileRow.Note("The listings are the objects in " + Quote.all(rows) + "."));
      OtherLists others = JsonRows.readDocument(text, rows, skipped, sink);
      if (detected) {
        others.requireNoListings(rows, known.path("left_out")).ifPresent(sink);
      } else {
        others.paths().forEach(known.putArray("left_out")::add);
      }
    } else if (format == Format.JSON) {
      JsonRows.readDocument(text, rows, skipped, sink);
    } else {
      JsonRows.readLines(text, skipped, sink);
    }
  }

  private void readTable(BufferedReader text, String first, long skipped, Consumer<FileRow> sink)
      throws IOException {
    boolean declared = first.matches("sep=."); // How a file tells Excel its separator.
    String top =
        declared && text.readLine() != null ? peek(text).lines().findFirst().orElse("") : first;
    char found = declared ? first.charAt(4) : CsvRows.separatorOf(first);
    char separator = Objects.requireNonNullElse(shape.separator(), found);
    if (dialect == null) {
      DialectSurvey signs = signs(separator, declared);
      String headings = shape.columns().isEmpty() ? top : String.join(",", shape.columns());
      ObjectNode answers =
          record
              .section("dialects")
              .withObjectProperty(Long.toHexString(Hashes.of(separator + headings)));
      Optional.ofNullable(shape.quotes()).ifPresent(given -> answers.put("quotes", given));
      Optional.ofNullable(shape.escapes()).ifPresent(given -> answers.put("escapes", given));
      dialect = signs.settle(answers);
      signs.notes(dialect, shape).forEach(sink);
    }
    CsvRows.read(text, skipped + (declared ? 1 : 0), dialect, shape, sink);
  }

  private DialectSurvey signs(char separator, boolean declared) throws IOException {
    DialectSurvey.Table table =
        reading ->
            open(
                Files.newInputStream(path),
                (text, skipped) -> {
                  reading.from(text, declared && text.readLine() != null ? skipped + 1 : skipped);
                  return text;
                });
    return new DialectSurvey(table, separator, shape.columns().size());
  }

  private static Format formatOf(String firstLine) {
    String start = firstLine.strip();
    if (start.matches("--( .*)?|/\\*.*")) {
      throw CsvRows.sqlRefusal();
    }
    if (start.startsWith("```") || start.startsWith("//") || start.startsWith("<")) {
      throw new CommandException(
          "The file starts with %s, which is not JSON, CSV or XML; try --skip-lines or --format."
              .formatted(Quote.of(start)));
    }
    if (start.matches("(?s)\\[[\\s\\[]*+([{\\]].*)?|\\[\\s*\\[\\s*[\"\\d].*")
        || start.equals("{")
        || start.matches("\\{.*[\\[{]")) {
      return Format.JSON;
    }
    return start.startsWith("{") ? Format.JSONL : Format.CSV;
  }

  private static String peek(BufferedReader text) throws IOException {
    var start = CharBuffer.allocate(MAX_ROW_CHARS);
    text.mark(MAX_ROW_CHARS + 1);
    while (start.hasRemaining() && text.read(start) >= 0) {
      // A read may stop short.
    }
    text.reset();
    return start.flip().toString();
  }

  private boolean isGzipped() throws IOException {
    try (InputStream file = Files.newInputStream(path)) {
      byte[] magic = file.readNBytes(2);
      return GzipCompressorInputStream.matches(magic, magic.length);
    }
  }

  private InputStream unzippedUnlessBomb(InputStream file) throws IOException {
    BoundedInputStream counted = BoundedInputStream.builder().setInputStream(file).get();
    return ZipBombs.checked(path, counted::getCount, unzipped(counted));
  }

  private InputStream unzipped(InputStream bytes) throws IOException {
    var buffered = new BufferedInputStream(bytes, BUFFER_SIZE);
    buffered.mark(4);
    byte[] magic = buffered.readNBytes(4);
    buffered.reset();
    if (!GzipCompressorInputStream.matches(magic, magic.length)) {
      return buffered;
    }
    // The JDK's reader takes a damaged header after the first member for the end of the file.
    try {
      return new ProxyInputStream(
          GzipCompressorInputStream.builder()
              .setInputStream(buffered)
              .setDecompressConcatenated(true)
              .get()) {
        @Override
        protected void handleIOException(IOException e) {
          throw damaged(e);
        }
      };
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private CommandException damaged(IOException cause) {
    return new CommandException(path + " is a damaged or incomplete gzip file.", cause);
  }
}
