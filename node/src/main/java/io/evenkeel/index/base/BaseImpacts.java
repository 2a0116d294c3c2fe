package io.evenkeel.index.base;

import io.evenkeel.index.segment.ImpactOrder;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;

/** A field's {@link ImpactOrder} in a base. */
final class BaseImpacts implements ImpactOrder {
  /**
   * Where its sections start.
   *
   * @param stacked whether some text has more terms than its length, as synonyms can make it
   * @param lengths for each length, a bitmap
   * @param starts an int for each key and one more: where its repeats start
   * @param repeats an int for each slot that has a key more than once
   */
  record Sections(boolean stacked, int keys, long lengths, long starts, long repeats) {}

  private final boolean stacked;
  private final int keys;
  private final long lengths;
  private final long bitmapBytes;
  private final long starts;
  private final long repeats;

  BaseImpacts(Sections sections, long file, int slots) {
    stacked = sections.stacked;
    keys = sections.keys;
    lengths = file + sections.lengths;
    bitmapBytes = 8L * bitmapWords(slots);
    starts = file + sections.starts;
    repeats = file + sections.repeats;
  }

  static int bitmapWords(int slots) {
    return Slots.WORDS * Slots.runsOf(slots);
  }

  @Override
  public int shortest(int terms) {
    return stacked ? 0 : Math.min(terms, LONGEST);
  }

  @Override
  public void match(int length, Slots in, Slots out) {
    out.setAnd(in, lengths + length * bitmapBytes, 0);
  }

  @Override
  public int repeats(Postings term) {
    if (!(term instanceof BasePostings own) || own.key() < 0 || own.key() >= keys) {
      return -1;
    }
    return start(own.key() + 1) - start(own.key());
  }

  @Override
  public int repeats(Postings term, Slots among, int[] out) {
    int key = ((BasePostings) term).key();
    int count = 0;
    for (int i = start(key), end = start(key + 1); i < end; i++) {
      int slot = Memory.i32(repeats + 4L * i);
      out[count] = slot;
      count += among.has(slot);
    }
    return count;
  }

  private int start(int key) {
    return Memory.i32(starts + 4L * key);
  }
}
