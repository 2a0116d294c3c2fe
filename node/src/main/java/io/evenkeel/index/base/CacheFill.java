package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.index.segment.Slots;

/**
 * Brings memory into the cache ahead of a loop that will read it.
 *
 * <p>A processor looks only a few hundred instructions ahead. A loop that does twenty of them for
 * each cache line therefore waits for few lines at once, at 40 ns or more each. The loops here do
 * nothing but fetch.
 */
final class CacheFill {
  private CacheFill() {}

  /** Fetches the lines at the first of some places, which count from {@code start}. */
  static void each(long start, long[] places, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.u8(start + places[i]);
    }
    Prefetch.keep(sum);
  }

  /** Fetches a bitmap's words for a wide set. For a narrow one that gains nothing. */
  static void ifWide(long bitmap, Slots set) {
    for (long left = set.isWide() ? set.runs : 0; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      int first = (run << 6) + Long.numberOfTrailingZeros(set.summaries[run]);
      int end = (run << 6) + Slots.WORDS - Long.numberOfLeadingZeros(set.summaries[run]);
      Prefetch.range(bitmap + 8L * first, bitmap + 8L * end);
    }
  }
}
