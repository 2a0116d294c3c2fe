package io.evenkeel.tools.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.runtime.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** The zip archive that an .xlsx file is. Each part is held to its stated size and checksum. */
final class WorkbookParts implements Closeable {
  private final Path path;
  private final ZipFile zip;
  private final Map<String, ZipArchiveEntry> parts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private long unpacked;

  private WorkbookParts(Path path, FileChannel file) {
    this.path = path;
    try {
      zip = ZipFile.builder().setSeekableByteChannel(file).get();
    } catch (IOException e) {
      throw damaged(e);
    }
    Collections.list(zip.getEntries()).forEach(part -> parts.put(part.getName(), part));
  }

  /**
   * Opens the file.
   *
   * @param gunzipped its content if it is gzipped, which is copied, since a zip is read from its
   *     end
   */
  static WorkbookParts open(Path path, @Nullable InputStream gunzipped) throws IOException {
    FileChannel file = gunzipped == null ? FileChannel.open(path) : scratch();
    try {
      if (gunzipped != null) {
        gunzipped.transferTo(Channels.newOutputStream(file));
      }
      return new WorkbookParts(path, file);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  static FileChannel scratch() throws IOException {
    return FileChannel.open(Files.createTempFile("workbook", null), READ, WRITE, DELETE_ON_CLOSE);
  }

  Path path() {
    return path;
  }

  boolean has(String name) {
    return parts.containsKey(name);
  }

  /** With a task, a progress bar names it. */
  <T> T read(String name, @Nullable String task, Xml.Reading<T> reading) throws IOException {
    ZipArchiveEntry part = parts.get(name);
    if (part == null || !zip.canReadEntryData(part)) {
      throw damaged(null);
    }
    // Any number of sheets may name one part. A task reads the chosen sheet again.
    unpacked += task == null ? Math.min(part.getSize(), 1L << 50) : 0;
    ZipBombs.check(path, Files.size(path), unpacked);
    var sum = new CRC32();
    var bytes =
        new ProxyInputStream(
            new CheckedInputStream(
                BoundedInputStream.builder()
                    .setInputStream(zip.getInputStream(part))
                    .setMaxCount(part.getSize())
                    .get(),
                sum)) {
          @Override
          protected void afterRead(int count) {
            if (count < 0 && sum.getValue() != part.getCrc()) {
              throw damaged(null);
            }
          }

          @Override
          protected void handleIOException(IOException e) {
            throw damaged(e);
          }
        };
    try (InputStream shown = task == null ? bytes : Progress.reading(task, bytes, part.getSize())) {
      T result = Xml.read("%s in %s".formatted(Quote.of(name), path), shown, null, 0, reading);
      shown.transferTo(OutputStream.nullOutputStream());
      return result;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw damaged(e);
    }
  }

  CommandException damaged(@Nullable Exception cause) {
    String message = path + " is a damaged or incomplete workbook; save it again, as .xlsx or CSV.";
    return cause == null ? new CommandException(message) : new CommandException(message, cause);
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
