package io.evenkeel.index.kernel;

import java.io.IOException;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;

/** Each slot's stored numbers or points in one field. Having several is the slow case. */
final class SlotValues {
  private static final long[][] NO_SEVERAL = new long[0][];

  private final long[] first;
  private final long[] present;
  private final long[] hasSeveral;
  private volatile long[][] several = NO_SEVERAL;
  private long severalBytes;

  SlotValues(Table table) {
    first = new long[table.capacity()];
    present = new long[table.words()];
    hasSeveral = new long[table.words()];
  }

  void extend(String field, Extent covered, Edition edition) throws IOException {
    edition.readFrom(
        covered.nextSerial(),
        (segment, firstDoc, slots) -> {
          SortedNumericDocValues values = DocValues.getSortedNumeric(segment.reader(), field);
          Edition.forEachSlot(values, firstDoc, slots, covered.size(), slot -> read(slot, values));
        });
  }

  private void read(int slot, SortedNumericDocValues values) throws IOException {
    Words.set(present, slot);
    first[slot] = values.nextValue();
    if (values.docValueCount() > 1) {
      long[] all = new long[values.docValueCount()];
      all[0] = first[slot];
      for (int i = 1; i < all.length; i++) {
        all[i] = values.nextValue();
      }
      if (several.length == 0) {
        several = new long[first.length][];
      }
      several[slot] = all;
      Words.set(hasSeveral, slot);
      severalBytes += Long.BYTES * (all.length + 2L);
    }
  }

  long bytes() {
    return Long.BYTES * (first.length + 2L * present.length) + 4L * several.length + severalBytes;
  }

  /** A bitmap of the slots with any value. */
  long[] present() {
    return present;
  }

  boolean anyHasSeveral() {
    return several.length > 0;
  }

  /** A bitmap of the slots with more than one. */
  long[] hasSeveral() {
    return hasSeveral;
  }

  /** The smallest value of a slot that has one. */
  long first(int slot) {
    return first[slot];
  }

  /** A slot's values in ascending order. */
  long[] all(int slot) {
    if (Words.get(hasSeveral, slot)) {
      return several[slot];
    }
    return Words.get(present, slot) ? new long[] {first[slot]} : new long[0];
  }

  /** Those of a word's slots that have several values, one of which passes the test. */
  long severalWithAny(int word, long slots, LongPredicate test) {
    long found = 0;
    for (long rest = anyHasSeveral() ? slots & hasSeveral[word] : 0; rest != 0; rest &= rest - 1) {
      for (long value : several[Words.lowest(word, rest)]) {
        found |= test.test(value) ? Long.lowestOneBit(rest) : 0;
      }
    }
    return found;
  }

  /** The largest or smallest measure of a slot's values. */
  long pick(int slot, boolean useMax, long missing, LongUnaryOperator measure) {
    if (!Words.get(present, slot)) {
      return missing;
    }
    long picked = measure.applyAsLong(first[slot]);
    if (anyHasSeveral() && Words.get(hasSeveral, slot)) {
      for (long value : several[slot]) {
        long next = measure.applyAsLong(value);
        picked = useMax ? Math.max(picked, next) : Math.min(picked, next);
      }
    }
    return picked;
  }
}
