package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What {@link FileWriter} wrote: sections, a table, and a {@link Footer}. On disk it is {@linkplain
 * Packing compressed}, unless it may have to be mapped.
 *
 * <p>Its memory is a <em>copy</em> that its fold made, or that was checked after it was read, so no
 * damage to the file can reach it. If its {@link CopyRoom} allows that, the file itself is mapped
 * at the same address while the copy has no room. The copy of a {@link PagedOutBase} has only the
 * file's last blocks, its <em>tail</em>.
 */
final class BaseFile {
  private static final int BYTES_AT_ONCE = 64 << 10;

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

  /** Where the tail starts, and its checksum. Both are 0 if the whole file is in memory. */
  private final long tailAt;

  private final int tailChecksum;

  /** Takes over the memory, which must be whole from {@code tailAt} on. */
  BaseFile(Path path, MemorySegment memory, long tailAt, boolean copied, CopyRoom room) {
    this.tailAt = tailAt;
    tailChecksum = tailAt == 0 ? 0 : checksumOf(memory.asSlice(tailAt), room, new Cancellation());
    this.path = path;
    this.memory = memory;
    this.copied = copied;
    this.room = room;
    checksum = checksumIn(memory);
    room.add(this);
  }

  /** Checks it, and throws if it is not whole. */
  static BaseFile open(Path path, CopyRoom room, Cancellation cancellation) throws IOException {
    if (room.maps()) {
      Packing.unpack(path);
    }
    Footer footer = Footer.read(path);
    try (var copy = new GrowingCopy(room, footer.plainBytes())) {
      boolean fits = Packing.read(path, footer, copy::add);
      if (!fits && !room.maps()) {
        throw new NoMemoryException(footer.plainBytes());
      }
      MemorySegment memory = fits ? copy.take() : Pages.ofFile(path, footer.plainBytes());
      return new BaseFile(path, checked(path, memory, room, cancellation), 0, fits, room);
    }
  }

  /** Gives null if there is no room. */
  private static @Nullable MemorySegment copy(Path path, Footer footer, CopyRoom room)
      throws IOException {
    try (var copy = new GrowingCopy(room, footer.plainBytes())) {
      return Packing.read(path, footer, copy::add) ? copy.take() : null;
    }
  }

  /** Returns the memory, or else frees it and throws. */
  private static MemorySegment checked(
      Path path, MemorySegment memory, CopyRoom room, Cancellation cancellation)
      throws IOException {
    try {
      if (!isIntact(memory, room, cancellation)) {
        throw Footer.unusable(path);
      }
      return memory;
    } catch (IOException | RuntimeException e) {
      Pages.free(memory);
      throw e;
    }
  }

  /**
   * A new copy of its blocks from the one with that place on. It is null if that is the first, or
   * if files are mapped, which lets Linux do the paging.
   */
  @Nullable BaseFile tailFrom(long place) throws IOException {
    long from = place & -Packing.BLOCK_BYTES;
    if (from == 0 || room.maps()) {
      return null;
    }
    try (var copy = new GrowingCopy(room, 0)) {
      copy.skip(from);
      for (long at = from; at < bytes(); at += Packing.BLOCK_BYTES) {
        long length = Math.min(Packing.BLOCK_BYTES, bytes() - at);
        copy.add(memory.asSlice(at, length).asByteBuffer());
      }
      return new BaseFile(path, copy.take(), from, true, room);
    }
  }

  boolean isWhole() {
    return tailAt == 0;
  }

  /** That of the whole file. */
  int checksum() {
    return checksum;
  }

  boolean isCopied() {
    return copied;
  }

  /**
   * Puts the file in the place of its copy, or a copy in the place of the file. It changes nothing
   * if the file is damaged or gone, or if a copy has no room. Call it on {@link #CLOSER}.
   */
  void exchange() throws IOException {
    MemorySegment other =
        copied ? Pages.ofFile(path, bytes()) : copy(path, new Footer(bytes(), false), room);
    if (other == null) {
      return;
    }
    if (checksumIn(checked(path, other, room, new Cancellation())) != checksum
        || !Pages.move(other, memory)) {
      Pages.free(other);
      throw new IOException(path + " cannot be mapped again");
    }
    copied = !isCopied();
  }

  boolean isIntact(Cancellation cancellation) {
    return isWhole()
        ? isIntact(memory, room, cancellation)
        : checksumOf(memory.asSlice(tailAt), room, cancellation) == tailChecksum;
  }

  /** Reads the file through, and keeps none of it. */
  boolean isIntactOnDisk(Cancellation cancellation) {
    try {
      return Packing.read(
          path,
          Footer.read(path),
          _ -> {
            cancellation.check();
            return true;
          });
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isIntact(MemorySegment memory, CopyRoom room, Cancellation cancellation) {
    try {
      return checksumOf(memory.asSlice(0, memory.byteSize() - Integer.BYTES), room, cancellation)
          == checksumIn(memory);
    } catch (InternalError unreadable) {
      return false;
    }
  }

  private static int checksumOf(MemorySegment memory, CopyRoom room, Cancellation cancellation) {
    var checksum = new CRC32C();
    // Copied first, because a disk that fails under a copy throws, and under a checksum kills.
    ByteBuffer safe = room.maps() ? ByteBuffer.allocate(BYTES_AT_ONCE) : null;
    for (long at = 0, end = memory.byteSize(); at < end; at += BYTES_AT_ONCE) {
      ByteBuffer part = memory.asSlice(at, Math.min(BYTES_AT_ONCE, end - at)).asByteBuffer();
      checksum.update(safe == null ? part : safe.clear().put(part).flip());
      cancellation.check();
    }
    return (int) checksum.getValue();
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

  long bytesInMemory() {
    return bytes() - tailAt;
  }

  byte[] table() {
    long end = bytes() - Footer.BYTES;
    long start = Memory.i64(address() + end);
    return memory.asSlice(start, end - start).toArray(JAVA_BYTE);
  }

  void close() {
    CLOSER.execute(
        () -> {
          Pages.free(memory);
          room.remove(this);
        });
  }
}
