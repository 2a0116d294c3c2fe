package io.evenkeel.index.delta;

import io.evenkeel.index.segment.Slots;
import org.apache.lucene.util.ArrayUtil;

/**
 * Each slot's row and column on a grid of about 20 km, which repeats after 256 of each. A delta's
 * slots are in no order of place, so a radius reads all of them, at two bytes each. A {@link #copy}
 * shares the arrays.
 */
final class Grid {
  private static final int SHIFT = 22;

  /** For each word, its 64 rows and then its 64 columns. */
  private byte[] squares = {};

  /** The slots that have several points, and so are near everything. */
  private long[] scattered = {};

  Grid copy() {
    var copy = new Grid();
    copy.squares = squares;
    copy.scattered = scattered;
    return copy;
  }

  void add(int slot, long[] points) {
    int word = slot >>> 6;
    if (word >= scattered.length) {
      scattered = ArrayUtil.grow(scattered, word + 1);
      squares = ArrayUtil.growExact(squares, 2 * Long.SIZE * scattered.length);
    }
    if (points.length == 1) {
      squares[slot + Long.SIZE * word] = (byte) (points[0] >> (Integer.SIZE + SHIFT));
      squares[slot + Long.SIZE * (word + 1)] = (byte) (points[0] >> SHIFT);
    } else {
      scattered[word] |= 1L << slot;
    }
  }

  long heapBytes() {
    return squares.length + 8L * scattered.length;
  }

  /** As {@code NumberField.near}. */
  void near(int south, int north, int west, int east, Slots in, Slots out) {
    int rows = Math.min(0xFF, (north >> SHIFT) - (south >> SHIFT));
    int wrapped = west > east ? 1 << (Integer.SIZE - SHIFT) : 0;
    int columns = Math.min(0xFF, (east >> SHIFT) - (west >> SHIFT) + wrapped);

    out.set(in);
    long used = 0;
    for (long runs = out.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      int end = Math.min(scattered.length, (run + 1) * Slots.WORDS);
      GridVectors.keep(
          squares,
          scattered,
          south >> SHIFT,
          rows,
          west >> SHIFT,
          columns,
          out.words,
          run * Slots.WORDS,
          end);
      used |= out.summarise(run);
    }
    out.runs = used;
  }
}
