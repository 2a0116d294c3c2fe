package io.evenkeel.coordinator;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The file {@code map.log} in a coordinator's folder. */
final class FileDisk implements DurableFile {
  /** Several times the file's size at 2,000 servers. */
  private static final long RESERVE_BYTES = 16 << 20;

  private final DiskReserve reserve;
  private final Path folder;
  private final Path file;

  FileDisk(Path folder) {
    this.folder = folder.toAbsolutePath();
    file = this.folder.resolve("map.log");
    reserve = new DiskReserve(this.folder, RESERVE_BYTES);
  }

  @Override
  public byte[] read() {
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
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
  public void replace(byte[] bytes) {
    try {
      DurableFiles.createFolder(folder);
      reserve.draw(bytes.length);
      Path fresh = folder.resolve("map.log.new");
      Files.write(fresh, bytes, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
      Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
      syncFolder(folder);
      reserve.fill();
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
