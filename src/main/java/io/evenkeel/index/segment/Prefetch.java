package io.evenkeel.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * Collects addresses that several lookups are about to read, and reads them in one loop, so that
 * their cache misses overlap. Each must be readable. One thread uses it.
 */
public final class Prefetch {
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int MOST = 512;

  private final long[] addresses = new long[MOST];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private int sum;

  /** Past its room, a new address takes the place of an earlier one. */
  public void add(long address) {
    addresses[count++ & (MOST - 1)] = address;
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
