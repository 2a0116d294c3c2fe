package io.evenkeel.index.base;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A delta's memory, which is to it what the file is to a base. It is handed out from start to end,
 * zeroed, and none is used twice, so a reader may go on with a part that the writer has replaced.
 *
 * <p>When it is full it moves to a larger block. So the writer keeps <em>places</em>, which count
 * from {@link #start}, and holds no address across {@link #take}. The old block stays as it was,
 * for its readers. One thread writes, and the last holder frees every block.
 */
public final class Region {
  /** As in a file, a read a little past the end of any part is harmless. */
  private static final int PADDING = 1024;

  /** A block takes pages only as they are used, so a large step costs nothing. */
  private static final long[] BLOCK_BYTES = {32 << 10, 1 << 20, 128 << 20};

  @SuppressWarnings("restricted")
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** The use of all regions is counted in steps of this, so that few takes write a shared word. */
  private static final long COUNTED_BYTES = 256 << 10;

  private static final AtomicLong ALL_USED_BYTES = new AtomicLong();

  private final AtomicInteger holders = new AtomicInteger(1);
  private final LongArrayList blocks = new LongArrayList();
  private long start;
  private long capacity;

  /** Nothing is at place 0. */
  private long used = Long.BYTES;

  private long counted;

  static long allUsedBytes() {
    return ALL_USED_BYTES.get();
  }

  long start() {
    return start;
  }

  public long usedBytes() {
    return used;
  }

  /** Returns the place of that many bytes. The alignment is a power of two, up to 64. */
  long take(long bytes, int alignment) {
    long place = (used + alignment - 1) & -alignment;
    if (place + bytes + PADDING > capacity) {
      move(place + bytes + PADDING);
    }
    used = place + bytes;
    if (used - counted >= COUNTED_BYTES) {
      ALL_USED_BYTES.addAndGet(used - counted);
      counted = used;
    }
    return place;
  }

  private void move(long needed) {
    if (needed > Integer.MAX_VALUE) {
      throw new IllegalStateException("a delta cannot take " + needed + " bytes");
    }
    long larger = Math.min(Integer.MAX_VALUE, 2 * needed);
    for (int i = BLOCK_BYTES.length - 1; i >= 0 && BLOCK_BYTES[i] >= needed; i--) {
      larger = BLOCK_BYTES[i];
    }

    long block = HugePages.allocate(larger + 64);
    blocks.add(block);
    long aligned = (block + 63) & -64L;
    if (start != 0) {
      copy(start, aligned, used);
    }
    start = aligned;
    capacity = larger;
  }

  static void copy(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }

  static void copy(char[] from, long to, int count) {
    MemorySegment.copy(from, 0, ALL, ValueLayout.JAVA_CHAR_UNALIGNED, to, count);
  }

  public void retain() {
    if (holders.getAndIncrement() <= 0) {
      throw new IllegalStateException("the delta is closed");
    }
  }

  public void release() {
    if (holders.decrementAndGet() != 0) {
      return;
    }
    if (capacity > BLOCK_BYTES[1]) {
      BaseFile.CLOSER.execute(this::free);
    } else {
      free();
    }
  }

  private void free() {
    for (int i = 0; i < blocks.size(); i++) {
      HugePages.free(blocks.get(i));
    }
    ALL_USED_BYTES.addAndGet(-counted);
  }

  /** An array in the region, which is copied when it grows. */
  final class Array {
    private long place;
    private long bytes;

    long place() {
      return place;
    }

    long address() {
      return start + place;
    }

    /** Makes it that long at least, and returns its address. */
    long reserve(long needed) {
      return reserve(needed, 2 * bytes);
    }

    /** The same, but if it has to grow then to {@code ample} at least. */
    long reserve(long needed, long ample) {
      if (needed > bytes) {
        long larger = Math.max(needed, ample);
        long to = take(larger, 64);
        copy(start + place, start + to, bytes);
        place = to;
        bytes = larger;
      }
      return start + place;
    }
  }
}
