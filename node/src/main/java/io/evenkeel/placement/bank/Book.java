package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.procedures.IntIntProcedure;
import io.evenkeel.placement.bank.BankMessage.Rows;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** One node's tables for one term. Its sheets share their rows, one for each word. */
final class Book {
  private final LongIntHashMap rows = new LongIntHashMap();
  private final LongArrayList words = new LongArrayList();
  private final LongArrayList addedIn = new LongArrayList();
  private long edition = 1;

  int size() {
    return words.size();
  }

  long word(int row) {
    return words.get(row);
  }

  /** The word's row, or -1. */
  int find(long word) {
    return rows.getOrDefault(word, -1);
  }

  /** The word's row, which is added if it has none. */
  int rowOf(long word) {
    int row = find(word);
    if (row < 0) {
      row = words.size();
      rows.put(word, row);
      words.add(word);
      addedIn.add(edition);
    }
    return row;
  }

  /** The words of the last rows, which were added after that edition. */
  long[] addedSince(long since) {
    int from = size();
    while (from > 0 && addedIn.get(from - 1) > since) {
      from--;
    }
    return Arrays.copyOfRange(words.buffer, from, size());
  }

  /** The number that changes have now. */
  long edition() {
    return edition;
  }

  /** Returns that number, and gives later changes a higher one. */
  long endEdition() {
    return edition++;
  }

  /** Some values for each word, which start at 0, and when each row last changed. */
  final class Sheet {
    private final int width;
    private int[] values = {};
    private long[] changedIn = {};
    private long lastChangedIn;

    Sheet(int width) {
      this.width = width;
    }

    int get(int row, int column) {
      return row < changedIn.length ? values[row * width + column] : 0;
    }

    void set(int row, int column, int value) {
      if (get(row, column) != value) {
        touch(row);
        values[row * width + column] = value;
      }
    }

    boolean has(int row) {
      return row < changedIn.length && changedIn[row] > 0;
    }

    /** Has the row sent, whether or not it changes. */
    void touch(int row) {
      if (row >= changedIn.length) {
        changedIn = Arrays.copyOf(changedIn, size() + size() / 8 + 16);
        values = Arrays.copyOf(values, changedIn.length * width);
      }
      changedIn[row] = edition;
      lastChangedIn = edition;
    }

    boolean hasChangedSince(long since) {
      return lastChangedIn > since;
    }

    Rows changedSince(long since) {
      if (!hasChangedSince(since)) {
        return Rows.NONE;
      }
      var changed = new IntArrayList();
      var theirs = new IntArrayList();
      for (int row = 0, before = 0; row < changedIn.length; row++) {
        if (changedIn[row] > since) {
          changed.add(row - before);
          before = row;
          theirs.add(values, row * width, width);
        }
      }
      return new Rows(changed.toArray(), theirs.toArray());
    }

    /** Takes the rows that came by that link, and names each to the listener. */
    void take(Rows theirs, Link link, IntConsumer taken) {
      int[] own = link.rowsOf(theirs);
      for (int i = 0; i < own.length; i++) {
        touch(own[i]);
        System.arraycopy(theirs.values(), i * width, values, own[i] * width, width);
        taken.accept(own[i]);
      }
    }

    /** The same for a sheet of one cumulative value. The listener hears by how much each rose. */
    void takeRises(Rows theirs, Link link, IntIntProcedure risen) {
      int[] own = link.rowsOf(theirs);
      for (int i = 0; i < own.length; i++) {
        risen.apply(own[i], theirs.values()[i] - get(own[i], 0));
        set(own[i], 0, theirs.values()[i]);
      }
    }
  }
}
