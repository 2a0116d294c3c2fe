package io.evenkeel.index.delta;

import io.evenkeel.index.segment.TermField;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Numbers terms in order of arrival. A {@link #copy} shares the arrays, and shows only the terms
 * that had come when it was made. That is safe without a lock: later terms only fill cells that
 * were empty, and an array that grows is replaced.
 */
final class Dictionary {
  /** Half of a term's hash and its number plus one, or 0. */
  private long[] cells;

  private byte[] bytes;
  private int[] starts;
  private int size;

  Dictionary() {
    this(new long[16], new byte[0], new int[1], 0);
  }

  private Dictionary(long[] cells, byte[] bytes, int[] starts, int size) {
    this.cells = cells;
    this.bytes = bytes;
    this.starts = starts;
    this.size = size;
  }

  Dictionary copy() {
    return new Dictionary(cells, bytes, starts, size);
  }

  int size() {
    return size;
  }

  int termBytes() {
    return starts[size];
  }

  int find(byte[] term, int from, int to, long hash) {
    int mask = cells.length - 1;
    int key = (int) (hash >>> 32);
    for (int at = key & mask; ; at = (at + 1) & mask) {
      long cell = cells[at];
      int number = (int) cell - 1;
      if (number < 0 || number >= size) {
        return TermField.NO_TERM;
      } else if ((int) (cell >>> 32) == key
          && Arrays.equals(bytes, starts[number], starts[number + 1], term, from, to)) {
        return number;
      }
    }
  }

  /** Adds a term that it lacks, and returns its number. */
  int add(byte[] term, int from, int to, long hash) {
    if (2 * size >= cells.length) {
      grow();
    }
    int start = starts[size];
    bytes = ArrayUtil.grow(bytes, start + to - from);
    System.arraycopy(term, from, bytes, start, to - from);
    starts = ArrayUtil.grow(starts, size + 2);
    starts[++size] = start + to - from;
    place(cells, (hash & ~0xFFFF_FFFFL) | size);
    return size - 1;
  }

  private void grow() {
    long[] larger = new long[4 * cells.length];
    for (long cell : cells) {
      if (cell != 0) {
        place(larger, cell);
      }
    }
    cells = larger;
  }

  private static void place(long[] cells, long cell) {
    int mask = cells.length - 1;
    int at = (int) (cell >>> 32) & mask;
    while (cells[at] != 0) {
      at = (at + 1) & mask;
    }
    cells[at] = cell;
  }

  /** Points {@code out} at a term's bytes. */
  BytesRef term(int number, BytesRef out) {
    out.bytes = bytes;
    out.offset = starts[number];
    out.length = starts[number + 1] - starts[number];
    return out;
  }
}
