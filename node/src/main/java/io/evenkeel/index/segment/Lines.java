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

  public void fetch() {
    int listed = count;
    count = 0;
    Prefetch.each(addresses, listed);
  }
}
