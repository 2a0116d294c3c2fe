package io.evenkeel.placement.counts;

import com.carrotsearch.hppc.BitMixer;

/** A hash table from longs to ints, in {@link OffHeap}. A key that it lacks has the value 0. */
final class ScratchMap implements AutoCloseable {
  private static final long CELL_BYTES = Long.BYTES + Integer.BYTES;
  private static final long FIRST_CELLS = 256;

  private final OffHeap scratch;
  private OffHeap.Region cells;

  /** One less than the number of cells, which is a power of two. */
  private long mask = FIRST_CELLS - 1;

  private long size;

  ScratchMap(OffHeap scratch) {
    this.scratch = scratch;
    cells = scratch.region();
    cells.reserve(FIRST_CELLS * CELL_BYTES);
  }

  int get(long key) {
    return valueIn(cells, cellOf(key));
  }

  /** Reads the key's first cell, whichever key that has. */
  int prefetch(long key) {
    return valueIn(cells, home(key));
  }

  void put(long key, int value) {
    long cell = cellOf(key);
    boolean present = valueIn(cells, cell) != 0;
    if (value != 0) {
      fill(cell, key, value);
      if (!present && 4 * ++size > 3 * mask) {
        grow();
      }
    } else if (present) {
      size--;
      empty(cell);
    }
  }

  /** The cell that has the key, or else the empty one where it would go. */
  private long cellOf(long key) {
    long cell = home(key);
    while (valueIn(cells, cell) != 0 && keyIn(cells, cell) != key) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  private long home(long key) {
    return BitMixer.mix64(key) & mask;
  }

  /** Moves later keys back, so that no empty cell lies between a key and its home. */
  private void empty(long cell) {
    long gap = cell;
    for (long next = (gap + 1) & mask; valueIn(cells, next) != 0; next = (next + 1) & mask) {
      long key = keyIn(cells, next);
      if (((next - home(key)) & mask) >= ((next - gap) & mask)) {
        fill(gap, key, valueIn(cells, next));
        gap = next;
      }
    }
    fill(gap, 0, 0);
  }

  private void grow() {
    try (OffHeap.Region old = cells) {
      long oldCells = mask + 1;
      mask = 2 * oldCells - 1;
      cells = scratch.region();
      cells.reserve(2 * oldCells * CELL_BYTES);
      for (long cell = 0; cell < oldCells; cell++) {
        if (valueIn(old, cell) != 0) {
          fill(cellOf(keyIn(old, cell)), keyIn(old, cell), valueIn(old, cell));
        }
      }
    }
  }

  private void fill(long cell, long key, int value) {
    cells.setLong(cell * CELL_BYTES, key);
    cells.setInt(cell * CELL_BYTES + Long.BYTES, value);
  }

  private static long keyIn(OffHeap.Region cells, long cell) {
    return cells.getLong(cell * CELL_BYTES);
  }

  private static int valueIn(OffHeap.Region cells, long cell) {
    return cells.getInt(cell * CELL_BYTES + Long.BYTES);
  }

  @Override
  public void close() {
    cells.close();
  }
}
