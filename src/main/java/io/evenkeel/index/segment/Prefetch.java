package io.evenkeel.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * Collects addresses that several parts of a search are about to read, and reads them in one loop,
 * so that their cache misses overlap. Each must be readable. One thread uses it.
 */
public final class Prefetch {
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int MOST = 512;
  private static final int LINE = 64;

  private final long[] addresses = new long[MOST];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private int sum;

  /** Past its room, a new address takes the place of an earlier one. */
  public void add(long address) {
    addresses[count++ & (MOST - 1)] = address;
  }

  /** Adds each line from one address up to another. */
  public void addRange(long from, long to) {
    for (long line = from & -LINE, end = (to + LINE - 1) & -LINE; line < end; line += LINE) {
      addresses[count++ & (MOST - 1)] = line;
    }
  }

  /** Adds the lines of a bitmap in which a set has slots. */
  public void addBitmap(long bitmap, Slots set) {
    int end = count;
    for (long left = set.runs; left != 0 && end < MOST - Byte.SIZE; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = set.summaries[run];
      for (int line = 0; line < Byte.SIZE; line++) {
        addresses[end] = bitmap + LINE * (8L * run + line);
        end += (int) (-(summary >>> (Byte.SIZE * line) & 0xFF) >>> 63);
      }
    }
    count = end;
  }

  /** Drops what was added, which a search that failed may have left. */
  public void clear() {
    count = 0;
  }

  /** Runs it if much more would overfill it. */
  public void runIfLong() {
    if (count > MOST / 2) {
      run();
    }
  }

  public void run() {
    int read = 0;
    for (int i = 0, end = Math.min(count, MOST); i < end; i++) {
      read += MEMORY.get(JAVA_BYTE, addresses[i]);
    }
    sum = read;
    count = 0;
  }
}
