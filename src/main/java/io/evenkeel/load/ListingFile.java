package io.evenkeel.load;

import io.evenkeel.client.CommandException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A file of listings, gzipped or not. Its first line tells its format, unless that is given.
 *
 * @param skipLines lines above the data or the headings, such as a title
 */
record ListingFile(
    Path path,
    Charset encoding,
    @Nullable Format format,
    @Nullable Character separator,
    int skipLines) {

  /** {@code JSON} is an array, or objects that span lines. */
  enum Format {
    JSONL,
    JSON,
    CSV
  }

  private static final int BUFFER_SIZE = 1 << 16;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /** Hands over every row in order, under a progress bar that names the task. */
  void read(String task, Consumer<Row> sink) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new CommandException(path + " is not a plain file; it must be read twice.");
    }
    try (InputStream bytes = Progress.reading(task, path);
        var text =
            new BufferedReader(
                new InputStreamReader(unzipped(bytes), encoding.newDecoder()), BUFFER_SIZE)) {
      read(text, sink);
    } catch (CharacterCodingException e) {
      throw new CommandException(
          "%s is not %s text; name its --encoding, such as windows-1252 or UTF-16."
              .formatted(path, encoding),
          e);
    } catch (ZipException | EOFException e) {
      throw new CommandException(path + " is a damaged or incomplete gzip file.", e);
    }
  }

  private void read(BufferedReader text, Consumer<Row> sink) throws IOException {
    text.mark(1);
    if (text.read() != BYTE_ORDER_MARK) {
      text.reset();
    }
    long skipped = 0;
    while (skipped < skipLines && text.readLine() != null) {
      skipped++;
    }
    String first = peekAtFirstLine(text);
    switch (format == null ? formatOf(first) : format) {
      case JSONL -> JsonRows.readLines(text, skipped, sink);
      case JSON -> JsonRows.readDocument(text, skipped, sink);
      case CSV -> readTable(text, first, skipped, sink);
    }
  }

  private void readTable(BufferedReader text, String first, long skipped, Consumer<Row> sink)
      throws IOException {
    if (first.matches("sep=.")) { // How a file tells Excel its separator.
      text.readLine();
      CsvRows.read(text, separator == null ? first.charAt(4) : separator, skipped + 1, sink);
    } else {
      CsvRows.read(text, separator == null ? CsvRows.separatorOf(first) : separator, skipped, sink);
    }
  }

  private static Format formatOf(String firstLine) {
    String start = firstLine.strip();
    if (start.startsWith("```") || start.startsWith("//") || start.startsWith("<")) {
      throw new CommandException(
          "The file starts with %s, which is not JSON or CSV; try --skip-lines or --format."
              .formatted(Quote.of(start)));
    }
    if (start.matches("(?s)\\[\\s*(\\{.*|])?") || start.equals("{")) {
      return Format.JSON;
    }
    return start.startsWith("{") ? Format.JSONL : Format.CSV;
  }

  private static String peekAtFirstLine(BufferedReader text) throws IOException {
    char[] start = new char[BUFFER_SIZE / 2];
    text.mark(BUFFER_SIZE);
    int length = Math.max(0, text.read(start));
    text.reset();
    return new String(start, 0, length)
        .lines()
        .filter(line -> !line.isBlank())
        .findFirst()
        .orElse("");
  }

  private static InputStream unzipped(InputStream bytes) throws IOException {
    var buffered = new BufferedInputStream(bytes, BUFFER_SIZE);
    buffered.mark(2);
    int magic = buffered.read() | buffered.read() << 8;
    buffered.reset();
    return magic == GZIPInputStream.GZIP_MAGIC
        ? new GZIPInputStream(buffered, BUFFER_SIZE)
        : buffered;
  }
}
