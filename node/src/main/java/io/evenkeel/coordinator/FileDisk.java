package io.evenkeel.coordinator;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;

/** The file {@code map.log} in a coordinator's folder. */
final class FileDisk implements DurableFile {
  /** Several times the file's size at 2,000 servers. */
  private static final long RESERVE_BYTES = 16 << 20;

  /** A larger file is mapped, which holds its room on the disk until the mapping is collected. */
  private static final long MOST_BYTES_ON_HEAP = 64 << 20;

  private final DiskReserve reserve;
  private final Path folder;
  private final Path file;

  FileDisk(Path folder) {
    this.folder = folder.toAbsolutePath();
    file = this.folder.resolve("map.log");
    reserve = new DiskReserve(this.folder, RESERVE_BYTES);
  }

  @Override
  public MemorySegment contents() {
    try {
      if (!Files.exists(file)) {
        return MemorySegment.ofArray(new byte[0]);
      } else if (Files.size(file) <= MOST_BYTES_ON_HEAP) {
        return MemorySegment.ofArray(Files.readAllBytes(file));
      }
      try (var channel = FileChannel.open(file, READ)) {
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      }
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void append(byte[] bytes) {
    try {
      reserve.drawToAppend(file, bytes.length);
      Files.write(file, bytes, APPEND);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void sync() {
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.force(false);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void replace(Iterator<byte[]> parts) {
    try {
      DurableFiles.createFolder(folder);
      Path fresh = folder.resolve("map.log.new");
      reserve.draw(0); // Room for the new file's entry in the folder.
      try (var channel = FileChannel.open(fresh, CREATE, WRITE, TRUNCATE_EXISTING)) {
        OutputStream out = Channels.newOutputStream(channel);
        while (parts.hasNext()) {
          byte[] part = parts.next();
          reserve.draw(part.length);
          out.write(part);
        }
        channel.force(true);
      }
      Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
      syncFolder(folder);
      reserve.fill();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void saveBeside(String name, byte[] contents) {
    try {
      reserve.draw(contents.length);
      DurableFiles.replace(folder.resolve(name), contents);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private static void syncFolder(Path folder) throws IOException {
    try (var channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private UncheckedIOException failed(IOException cause) {
    return new UncheckedIOException("Cannot use " + file + ": " + cause, cause);
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
