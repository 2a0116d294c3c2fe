package io.evenkeel.index.segment;

/**
 * Cache lines that are about to be read. They are listed first and then {@linkplain Prefetch
 * fetched} in one short loop, so that the processor asks for all of them at once. One thread uses
 * it.
 */
public final class Lines {
  private static final int CAPACITY = 256;

  private final long[] addresses = new long[CAPACITY];
  private int count;

  public void add(long address) {
    if (count == CAPACITY) {
      fetch();
    }
    addresses[count++] = address;
  }

  public void add(long from, long to) {
    for (long at = from & -Prefetch.LINE; at < to; at += Prefetch.LINE) {
      add(at);
    }
  }

  /** Adds the lines of the bitmap at an address in which a set has slots. */
  public void addBitmap(long bitmap, Slots set) {
    for (long runs = set.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      if (count > CAPACITY - 8) {
        fetch();
      }
      long summary = set.summaries[run];
      int end = count;
      for (int word = 0; word < Slots.WORDS; word += 8) {
        addresses[end] = bitmap + (long) Long.BYTES * ((run << 6) + word);
        end += (int) (-((summary >>> word) & 0xFF) >>> 63);
      }
      count = end;
    }
  }

  public void fetch() {
    int listed = count;
    count = 0;
    if (listed > 0) {
      Prefetch.each(addresses, listed);
    }
  }
}
