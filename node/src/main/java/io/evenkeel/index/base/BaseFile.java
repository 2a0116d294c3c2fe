package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.schema.analysis.TextLibraries;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that {@link FileWriter} wrote: sections, a table, and a footer. The footer is where the
 * table starts, the {@link TextLibraries} that made its terms, the format, and the checksum of all
 * that comes before the checksum.
 *
 * <p>Its memory is a <em>copy</em> that was checked after it was read, so no damage to the file can
 * reach it. If its {@link CopyRoom} allows that, the file itself is mapped at the same address
 * while the copy has no room.
 */
final class BaseFile {
  private static final int FOOTER_BYTES = 20;
  private static final int BYTES_AT_ONCE = 4 << 20;

  /**
   * Makes every change to an open file's memory. That takes many milliseconds, and its last holder
   * may be a search.
   */
  static final ScheduledExecutorService CLOSER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("unmap").daemon().factory());

  private final Path path;
  private final MemorySegment memory;
  private final CopyRoom room;
  private final int checksum;
  private volatile boolean copied;

  private BaseFile(Path path, MemorySegment memory, boolean copied, CopyRoom room) {
    this.path = path;
    this.memory = memory;
    this.copied = copied;
    this.room = room;
    checksum = checksumIn(memory);
  }

  /** Checks it, and throws if it is not whole. */
  static BaseFile open(Path path, CopyRoom room, Cancellation cancellation) throws IOException {
    long bytes = checkFooter(path);
    MemorySegment copy = copy(path, bytes, room);
    if (copy == null && !room.maps()) {
      throw new NoMemoryException(bytes);
    }
    MemorySegment memory =
        checked(path, copy != null ? copy : Pages.ofFile(path, bytes), cancellation);
    var file = new BaseFile(path, memory, copy != null, room);
    room.add(file);
    return file;
  }

  /** Returns the file's length, or throws if its footer shows that it is of no use. */
  static long checkFooter(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      long bytes = channel.size();
      ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES).order(ByteOrder.nativeOrder());
      if (bytes < FOOTER_BYTES
          || channel.read(footer, bytes - FOOTER_BYTES) < FOOTER_BYTES
          || footer.getInt(Long.BYTES + Integer.BYTES) != Base.FORMAT) {
        throw unusable(path);
      }
      int libraries = footer.getInt(Long.BYTES);
      if (libraries != TextLibraries.STAMP) {
        throw new IOException(
            "%s has the terms of %s, and this server runs %s"
                .formatted(
                    path,
                    TextLibraries.describe(libraries),
                    TextLibraries.describe(TextLibraries.STAMP)));
      }
      return bytes;
    }
  }

  /** Gives null if there is no room, which other processes may also take meanwhile. */
  private static @Nullable MemorySegment copy(Path path, long bytes, CopyRoom room)
      throws IOException {
    if (!room.has(bytes, 0)) {
      return null;
    }
    MemorySegment copy = Pages.anonymous(bytes);
    long at = 0;
    try (var channel = FileChannel.open(path)) {
      while (at < bytes && room.has(bytes, at)) {
        ByteBuffer part = copy.asSlice(at, Math.min(BYTES_AT_ONCE, bytes - at)).asByteBuffer();
        if (channel.read(part) < 0) {
          throw unusable(path);
        }
        at += part.position();
      }
      return at < bytes ? null : copy;
    } finally {
      if (at < bytes) {
        Pages.free(copy);
      }
    }
  }

  /** Returns the memory, or else frees it and throws. */
  private static MemorySegment checked(Path path, MemorySegment memory, Cancellation cancellation)
      throws IOException {
    try {
      if (!isIntact(memory, cancellation)) {
        throw unusable(path);
      }
      return memory;
    } catch (IOException | RuntimeException e) {
      Pages.free(memory);
      throw e;
    }
  }

  private static IOException unusable(Path path) {
    return new IOException(path + " is unfinished, damaged or of another format");
  }

  boolean isCopied() {
    return copied;
  }

  /**
   * Puts the file in the place of its copy, or a copy in the place of the file. It changes nothing
   * if the file is damaged or gone, or if a copy has no room. Call it on {@link #CLOSER}.
   */
  void exchange() throws IOException {
    MemorySegment other = copied ? Pages.ofFile(path, bytes()) : copy(path, bytes(), room);
    if (other == null) {
      return;
    }
    if (checksumIn(checked(path, other, new Cancellation())) != checksum
        || !Pages.move(other, memory)) {
      Pages.free(other);
      throw new IOException(path + " cannot be mapped again");
    }
    copied = !isCopied();
  }

  boolean isIntact(Cancellation cancellation) {
    return isIntact(memory, cancellation);
  }

  private static boolean isIntact(MemorySegment memory, Cancellation cancellation) {
    long checked = memory.byteSize() - Integer.BYTES;
    try {
      var checksum = new CRC32C();
      // Copied first, because a disk that fails under a copy throws, and under a checksum kills.
      byte[] part = new byte[(int) Math.min(checked, 64 << 10)];
      for (long at = 0; at < checked; at += part.length) {
        int length = (int) Math.min(part.length, checked - at);
        MemorySegment.copy(memory, JAVA_BYTE, at, part, 0, length);
        checksum.update(part, 0, length);
        if (at % BYTES_AT_ONCE == 0) {
          cancellation.check();
        }
      }
      return (int) checksum.getValue() == checksumIn(memory);
    } catch (InternalError unreadable) {
      return false;
    }
  }

  private static int checksumIn(MemorySegment memory) {
    return Memory.i32(memory.address() + memory.byteSize() - Integer.BYTES);
  }

  Path path() {
    return path;
  }

  long address() {
    return memory.address();
  }

  long bytes() {
    return memory.byteSize();
  }

  byte[] table() {
    long end = bytes() - FOOTER_BYTES;
    long start = Memory.i64(address() + end);
    return memory.asSlice(start, end - start).toArray(JAVA_BYTE);
  }

  void close() {
    CLOSER.execute(
        () -> {
          room.remove(this);
          Pages.free(memory);
        });
  }
}
