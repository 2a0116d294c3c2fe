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

  /** Fetches an array's entries for some slots, or for any other indexes that are in order. */
  static void entries(long array, int bytesEach, int[] indexes, int from, int to) {
    if (to - from > 1
        && (long) bytesEach * (indexes[to - 1] - indexes[from]) / Prefetch.LINE < to - from) {
      Prefetch.range(
          array + (long) bytesEach * indexes[from], array + (long) bytesEach * indexes[to - 1] + 1);
      return;
    }
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += Memory.u8(array + (long) bytesEach * indexes[i]);
    }
    Prefetch.keep(sum);
  }

  /** Fetches a bitmap's words for a wide set. Those for a narrow one are fetched among others. */
  static void ifWide(long bitmap, Slots set) {
    for (long left = set.isWide() ? set.runs : 0; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      int first = (run << 6) + Long.numberOfTrailingZeros(set.summaries[run]);
      int end = (run << 6) + Slots.WORDS - Long.numberOfLeadingZeros(set.summaries[run]);
      Prefetch.range(bitmap + 8L * first, bitmap + 8L * end);
    }
  }
}
