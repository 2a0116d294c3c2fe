package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Prefetch;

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
}
