package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * A file that {@link FileWriter} wrote: sections, a table, and a footer. The footer is where the
 * table starts, the format, and the checksum of all that comes before the checksum.
 */
final class MappedFile {
  private static final int FOOTER_BYTES = 16;
  private static final int CHECKED_AT_ONCE = 4 << 20;

  /** Unmapping a large file takes many milliseconds, and its last holder may be a search. */
  static final ScheduledExecutorService CLOSER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("unmap").daemon().factory());

  private final Path path;
  private final Arena arena;
  private final MemorySegment memory;

  private MappedFile(Path path, Arena arena, MemorySegment memory) {
    this.path = path;
    this.arena = arena;
    this.memory = memory;
  }

  /** Checks it, but keeps none of its pages in the process until {@link #loadSoon}. */
  @SuppressWarnings("MustBeClosedChecker") // The file that it returns closes the arena.
  static MappedFile open(Path path, Cancellation cancellation) throws IOException {
    Arena arena = Arena.ofShared();
    try (var channel = FileChannel.open(path)) {
      MemorySegment memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      HugePages.advise(memory);
      var file = new MappedFile(path, arena, memory);
      if (!file.check(cancellation, true)) {
        throw new IOException(path + " is unfinished, damaged or of another format");
      }
      return file;
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  /**
   * Brings in every page, so that no search waits for one. It first gives the files that this one
   * replaces a moment to go, so that the process never needs room for both.
   */
  void loadSoon() {
    var _ = CLOSER.schedule(this::load, 1, TimeUnit.SECONDS);
  }

  private void load() {
    if (memory.scope().isAlive()) {
      memory.load();
    }
  }

  boolean isIntact(Cancellation cancellation) {
    return check(cancellation, false);
  }

  private boolean check(Cancellation cancellation, boolean unload) {
    long checked = bytes() - Integer.BYTES;
    try {
      if (bytes() < FOOTER_BYTES || Memory.i32(address() + checked - 4) != Base.FORMAT) {
        return false;
      }
      var checksum = new CRC32C();
      // Copied first, because a disk that fails under a copy throws, and under a checksum kills.
      byte[] part = new byte[(int) Math.min(checked, 64 << 10)];
      for (long at = 0; at < checked; at += part.length) {
        int length = (int) Math.min(part.length, checked - at);
        MemorySegment.copy(memory, JAVA_BYTE, at, part, 0, length);
        checksum.update(part, 0, length);
        if (at % CHECKED_AT_ONCE == 0) {
          cancellation.check();
          if (unload && at > 0) {
            memory.asSlice(at - CHECKED_AT_ONCE, CHECKED_AT_ONCE).unload();
          }
        }
      }
      return (int) checksum.getValue() == Memory.i32(address() + checked);
    } catch (InternalError unreadable) {
      return false;
    }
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
          memory.unload(); // Closing first waits for every thread.
          arena.close();
        });
  }
}
