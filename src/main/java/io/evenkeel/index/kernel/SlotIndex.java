package io.evenkeel.index.kernel;

import com.carrotsearch.hppc.BitMixer;
import java.util.function.IntPredicate;

/** A hash table of slots, whose keys are in their rows. One thread adds while others look up. */
final class SlotIndex {
  /** A slot plus one, or 0 for none. */
  private final int[] cells;

  SlotIndex(int capacity) {
    cells = new int[capacity + capacity / 2];
  }

  void add(long key, int slot) {
    int cell = home(key);
    while (cells[cell] != 0) {
      cell = next(cell);
    }
    cells[cell] = slot + 1;
  }

  /** The first slot that passes the test, among those added with the key and some others. */
  int find(long key, IntPredicate test) {
    for (int cell = home(key); cells[cell] != 0; cell = next(cell)) {
      if (test.test(cells[cell] - 1)) {
        return cells[cell] - 1;
      }
    }
    return SegmentSlots.NONE;
  }

  /** The slot in a cell, or {@link SegmentSlots#NONE} if the cell ends a search. */
  int slot(int cell) {
    return cells[cell] - 1;
  }

  /** The first cell to look in for a key. */
  int home(long key) {
    return (int) Math.unsignedMultiplyHigh(BitMixer.mix64(key), cells.length);
  }

  int next(int cell) {
    return cell + 1 == cells.length ? 0 : cell + 1;
  }
}
