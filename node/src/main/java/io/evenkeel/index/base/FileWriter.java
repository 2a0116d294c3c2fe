package io.evenkeel.index.base;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenkeel.schema.analysis.TextLibraries;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Writes a {@link BaseFile} from start to end. It never syncs: a file that a crash cuts short fails
 * its checksum, and its listings are indexed again.
 */
final class FileWriter implements AutoCloseable {
  /** Whole, aligned writes of this size let Linux hold the file in huge pages. */
  private static final int BUFFER_BYTES = 2 << 20;

  private static final int ALIGNMENT = 64;

  private final Path path;
  private final FileChannel channel;
  private final Cancellation cancellation;
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment buffer = arena.allocate(BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private long flushed;
  private int buffered;

  FileWriter(Path path, Cancellation cancellation) throws IOException {
    this.path = path;
    this.cancellation = cancellation;
    try {
      channel = FileChannel.open(path, CREATE_NEW, WRITE);
    } catch (IOException e) {
      arena.close();
      throw e;
    }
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

  void finish(byte[] table) throws IOException {
    long start = section(MemorySegment.ofArray(table));
    append(MemorySegment.ofArray(new long[] {start}));
    append(MemorySegment.ofArray(new int[] {TextLibraries.STAMP, Base.FORMAT}));
    flush();
    append(MemorySegment.ofArray(new int[] {(int) checksum.getValue()}));
    flush();
  }

  private void flush() throws IOException {
    ByteBuffer bytes = buffer.asSlice(0, buffered).asByteBuffer();
    checksum.update(bytes);
    for (bytes.rewind(); bytes.hasRemaining(); ) {
      channel.write(bytes);
    }
    flushed += buffered;
    buffered = 0;
    cancellation.check();
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }
}
