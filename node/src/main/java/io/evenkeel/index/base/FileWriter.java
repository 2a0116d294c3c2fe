package io.evenkeel.index.base;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link BaseFile} from start to end, to its file and to the memory that will be searched.
 * It does not sync: a file that a crash cuts short fails its checksum.
 */
final class FileWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = Packing.BLOCK_BYTES;
  private static final int ALIGNMENT = 64;

  private final Path path;
  private final FileChannel channel;
  private final Cancellation cancellation;
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment buffer = arena.allocate(BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private final CopyRoom room;

  // A file that may be mapped has neither. It is plain, and is opened once it is written.
  private final @Nullable GrowingCopy copy;
  private final Packing.@Nullable Writer packing;

  private long flushed;
  private int buffered;

  /** Whether blocks go only to the file. */
  private boolean skipping;

  private long skipped;

  /** {@code level} is one of those of {@link Packing}. */
  FileWriter(Path path, CopyRoom room, int level, Cancellation cancellation) throws IOException {
    this.path = path;
    this.room = room;
    this.cancellation = cancellation;
    try {
      copy = room.maps() ? null : new GrowingCopy(room, 0);
      channel = FileChannel.open(path, CREATE_NEW, WRITE);
    } catch (IOException e) {
      freeMemory();
      throw e;
    }
    packing = room.maps() ? null : new Packing.Writer(channel, level, arena);
  }

  /** Keeps nothing in memory until {@link #keepRest}. Call it before the first section. */
  void keepOnlyTail() {
    skipping = true;
  }

  /** The sections from here on are in memory once the file is finished. */
  void keepRest() {
    skipping = false;
  }

  /** A name beside this file's, for one temporary file at a time. */
  Path spillPath() {
    return path.resolveSibling(path.getFileName() + ".spill");
  }

  /**
   * Starts a section and returns where it starts, which is never 0. Some padding comes first, so
   * that a read a little past the end of the section before is harmless.
   */
  long section() throws IOException {
    append(MemorySegment.ofArray(new byte[2 * ALIGNMENT + (-buffered & (ALIGNMENT - 1))]));
    return flushed + buffered;
  }

  long section(MemorySegment contents) throws IOException {
    long start = section();
    append(contents);
    return start;
  }

  void append(MemorySegment contents) throws IOException {
    for (long at = 0; at < contents.byteSize(); ) {
      int length = (int) Math.min(contents.byteSize() - at, BUFFER_BYTES - buffered);
      MemorySegment.copy(contents, at, buffer, buffered, length);
      at += length;
      buffered += length;
      if (buffered == BUFFER_BYTES) {
        flush();
      }
    }
  }

  /** Ends the file, which the caller then holds. */
  BaseFile finish(byte[] table) throws IOException {
    long start = section(MemorySegment.ofArray(table));
    checksum.update(buffer.asSlice(0, buffered).asByteBuffer());
    append(MemorySegment.ofBuffer(Footer.of(start, checksum)));
    if (buffered > 0) {
      flush();
    }
    if (copy == null || packing == null) {
      return BaseFile.open(path, room, cancellation);
    }
    packing.finish();
    channel.close();
    return new BaseFile(path, copy.take(), skipped, true, room);
  }

  private void flush() throws IOException {
    ByteBuffer bytes = buffer.asSlice(0, buffered).asByteBuffer();
    checksum.update(bytes);
    if (copy == null || packing == null) {
      Packing.write(channel, bytes);
    } else if (skipping) {
      copy.skip(buffered);
      skipped += buffered;
      packing.add(bytes);
    } else if (copy.add(bytes)) {
      packing.add(bytes);
    } else {
      throw new NoMemoryException(flushed + buffered);
    }
    flushed += buffered;
    buffered = 0;
    cancellation.check();
  }

  private void freeMemory() {
    if (copy != null) {
      copy.close();
    }
    arena.close();
  }

  @Override
  public void close() throws IOException {
    if (packing != null) {
      packing.close();
    }
    freeMemory();
    channel.close();
  }
}
