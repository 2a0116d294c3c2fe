package io.evenkeel.placement.counts;

import org.jspecify.annotations.Nullable;

/**
 * Numbers words as they first come, so that the common ones share a few cache lines. Each has a row
 * in {@link OffHeap}, with its total and perhaps its name.
 */
final class WordRows {
  /** No word has this number, and its total is always 0. */
  static final int UNKNOWN = 0;

  private static final long ROW_BYTES = 16;

  /** In a row that is not in use, the next such row is here. */
  private static final int WORD = 0;

  private static final int TOTAL = 8;

  /** Where its name begins, in units, or 0 if it has none. */
  private static final int NAME = 12;

  /** A name is its word's number, its length and its bytes, padded to a multiple of this. */
  private static final long NAME_UNIT = 8;

  private final ScratchMap numbers;
  private final OffHeap.Region rows;
  private final OffHeap.Region names;
  private int end = UNKNOWN + 1;
  private int firstFree = UNKNOWN;
  private long namesEnd = NAME_UNIT;
  private long deadNameBytes;

  WordRows(OffHeap scratch) {
    numbers = new ScratchMap(scratch);
    rows = scratch.region();
    rows.reserve(ROW_BYTES);
    names = scratch.region();
  }

  /** All numbers are below this. */
  int end() {
    return end;
  }

  /** The word's number, or {@link #UNKNOWN}. */
  int find(long word) {
    return numbers.get(word);
  }

  /** Reads where {@link #find} will look first. */
  int prefetch(long word) {
    return numbers.prefetch(word);
  }

  /** Numbers a word that has no number. */
  int add(long word) {
    int number = firstFree;
    if (number == UNKNOWN) {
      number = end++;
      rows.reserve(end * ROW_BYTES);
    } else {
      firstFree = (int) word(number);
    }
    rows.setLong(number * ROW_BYTES + WORD, word);
    numbers.put(word, number);
    return number;
  }

  /** Frees the number of a word whose total is 0, and that has no name. */
  void remove(int number) {
    numbers.put(word(number), UNKNOWN);
    rows.setLong(number * ROW_BYTES + WORD, firstFree);
    firstFree = number;
  }

  long word(int number) {
    return rows.getLong(number * ROW_BYTES + WORD);
  }

  int total(int number) {
    return rows.getInt(number * ROW_BYTES + TOTAL);
  }

  void setTotal(int number, int total) {
    rows.setInt(number * ROW_BYTES + TOTAL, total);
  }

  boolean isNamed(int number) {
    return nameAt(number) != 0;
  }

  byte @Nullable [] name(int number) {
    return isNamed(number) ? nameFrom(nameAt(number)) : null;
  }

  /** Names a word that has no name. */
  void setName(int number, byte[] name) {
    names.reserve(namesEnd + spanOf(name.length));
    names.setInt(namesEnd, number);
    names.setInt(namesEnd + Integer.BYTES, name.length);
    names.setBytes(namesEnd + NAME_UNIT, name);
    rows.setInt(number * ROW_BYTES + NAME, Math.toIntExact(namesEnd / NAME_UNIT));
    namesEnd += spanOf(name.length);
  }

  void dropName(int number) {
    if (isNamed(number)) {
      deadNameBytes += spanOf(lengthFrom(nameAt(number)));
      rows.setInt(number * ROW_BYTES + NAME, 0);
      if (2 * deadNameBytes > namesEnd) {
        packNames();
      }
    }
  }

  private void packNames() {
    long oldEnd = namesEnd;
    namesEnd = NAME_UNIT;
    deadNameBytes = 0;
    for (long at = NAME_UNIT, span; at < oldEnd; at += span) {
      span = spanOf(lengthFrom(at));
      int number = names.getInt(at);
      if (nameAt(number) == at) {
        setName(number, nameFrom(at));
      }
    }
  }

  private long nameAt(int number) {
    return NAME_UNIT * rows.getInt(number * ROW_BYTES + NAME);
  }

  private byte[] nameFrom(long at) {
    return names.getBytes(at + NAME_UNIT, lengthFrom(at));
  }

  private int lengthFrom(long at) {
    return names.getInt(at + Integer.BYTES);
  }

  private static long spanOf(int length) {
    return NAME_UNIT * (1 + Math.ceilDiv(length, NAME_UNIT));
  }
}
