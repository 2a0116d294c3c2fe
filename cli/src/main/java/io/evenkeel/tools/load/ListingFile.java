package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** A file of listings, gzipped or not. Its first line tells its format, unless that is given. */
final class ListingFile {
  /** {@code JSON} is an array, or objects that span lines. */
  enum Format {
    JSONL,
    JSON,
    CSV
  }

  private static final int BUFFER_SIZE = 1 << 16;

  /** More than the largest listing, so an object that is longer must hold several. */
  private static final int PEEK_CHARS = 3 << 20;

  private static final int ROWS_AHEAD = 128;

  /** How zip archives start, as .xlsx and .ods files do, and how .xls files do. */
  private static final Set<String> WORKBOOKS = Set.of("504b0304", "d0cf11e0");

  private interface Reading<T> {
    T from(BufferedReader text, long skipped) throws IOException;
  }

  private final Path path;
  private final Charset encoding;
  private final Shape shape;

  /** Those of a table, once it has been scanned. */
  private @Nullable Backslashes backslashes;

  ListingFile(Path path, Charset encoding, Shape shape) {
    this.path = path;
    this.encoding = encoding;
    this.shape = shape;
  }

  Path path() {
    return path;
  }

  Shape shape() {
    return shape;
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
      throw new CommandException(path + " is not a plain file; it must be read twice.");
    }
    open(Progress.reading(task, path), (text, skipped) -> read(text, skipped, sink));
  }

  /** Closes the bytes. */
  private <T> T open(InputStream bytes, Reading<T> reading) throws IOException {
    try (bytes;
        var text =
            new BufferedReader(
                new JoinedFiles(new InputStreamReader(unzipped(bytes), encoding.newDecoder())),
                BUFFER_SIZE)) {
      long skipped = 0;
      while (skipped < shape.skipLines() && text.readLine() != null) {
        skipped++;
      }
      return reading.from(text, skipped);
    } catch (CharacterCodingException e) {
      throw new CommandException(
          "%s is not %s text; name its --encoding, such as windows-1252 or UTF-16."
              .formatted(path, encoding),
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
    boolean detected = shape.rows().isEmpty();
    List<String> rows =
        detected ? List.of(Envelope.find(start, start.length() < PEEK_CHARS)) : shape.rows();
    if (!rows.contains(Envelope.NONE)) {
      sink.accept(new FileRow.Note("The listings are the objects in " + Quote.all(rows) + "."));
      OtherLists others = JsonRows.readDocument(text, rows, skipped, sink);
      if (detected) {
        others.requireNoListings(rows.getFirst()).ifPresent(sink);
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
    if (declared) {
      text.readLine();
    }
    char found = declared ? first.charAt(4) : CsvRows.separatorOf(first);
    char separator = Objects.requireNonNullElse(shape.separator(), found);
    Boolean escapes = shape.escapes();
    if (escapes == null) {
      Backslashes scanned = backslashes(separator);
      escapes = scanned.areEscapes();
      scanned.note().ifPresent(sink);
    }
    new CsvRows(shape, separator, escapes, sink).read(text, skipped + (declared ? 1 : 0));
  }

  /** They decide where cells end, so the whole table is scanned before any is read. */
  private Backslashes backslashes(char separator) throws IOException {
    if (backslashes == null) {
      backslashes =
          open(
              Files.newInputStream(path),
              (text, skipped) -> Backslashes.scan(text, separator, skipped));
    }
    return backslashes;
  }

  private static Format formatOf(String firstLine) {
    String start = firstLine.strip();
    if (start.startsWith("```") || start.startsWith("//") || start.startsWith("<")) {
      throw new CommandException(
          "The file starts with %s, which is not JSON or CSV; try --skip-lines or --format."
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
    var start = CharBuffer.allocate(PEEK_CHARS);
    text.mark(PEEK_CHARS + 1);
    while (start.hasRemaining() && text.read(start) >= 0) {
      // A read may stop short.
    }
    text.reset();
    return start.flip().toString();
  }

  private InputStream unzipped(InputStream bytes) throws IOException {
    var buffered = new BufferedInputStream(bytes, BUFFER_SIZE);
    buffered.mark(4);
    byte[] magic = buffered.readNBytes(4);
    buffered.reset();
    if (WORKBOOKS.contains(HexFormat.of().formatHex(magic))) {
      throw new CommandException(
          path + " is a workbook or a zip archive; save the sheet as CSV, or unpack the file.");
    }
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
