package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.index.segment.Slots;

/**
 * The slots in which one <em>common</em> term of a text field follows another, unless the two have
 * {@linkplain FieldKeys postings as a pair}. A phrase with a rarer term has few listings to check.
 *
 * <p>There are millions of such pairs, and most are in a few slots, so they get no entries. Each is
 * shuffled to a <em>bucket</em> and a <em>tag</em>, which together are its alone. A bucket has
 * three bytes for each time that one of its pairs comes: the slot and the tag, in order of slot.
 */
final class PairLists {
  static final int TAG_BITS = Detail.HINT_BITS;
  static final int BYTES_EACH = 3;

  /** A part of a bucket that is no longer is read through. A longer one is split. */
  private static final int SHORT = 256;

  private static final int PARTS = 16;

  /**
   * The sections, as in {@link Contents}.
   *
   * @param common the terms below this number are common
   * @param starts a long for each bucket and one more: its place in {@code lists}
   */
  record Sections(int common, long lists, long starts) {
    static final Sections NONE = new Sections(0, 0, 0);
  }

  private final int common;
  private final long lists;
  private final long starts;

  PairLists(Sections sections, long file) {
    common = sections.common;
    lists = file + sections.lists;
    starts = file + sections.starts;
  }

  /** How many bits a bucket and a tag take. */
  static int bits(int common) {
    int least = Integer.numberOfTrailingZeros(Sightings.KEYS_IN_PILE) + TAG_BITS;
    return Math.max(least, Integer.SIZE - Integer.numberOfLeadingZeros(common * common - 1));
  }

  /** A pair's bucket above its tag. Multiplying by an odd number loses nothing. */
  static int shuffled(int first, int second, int common, int bits) {
    return ((first * common + second) * 0x9E37_79B1) & ((1 << bits) - 1);
  }

  boolean has(int first, int second) {
    return first < common && second < common;
  }

  PhraseIndex.PairList of(int first, int second) {
    int shuffled = shuffled(first, second, common, bits(common));
    long start = starts + 8L * (shuffled >>> TAG_BITS);
    long bytes = Memory.i64(start + 8) - Memory.i64(start);
    return new Bucket(
        lists + Memory.i64(start), (int) (bytes / BYTES_EACH), Sightings.hint(shuffled));
  }

  private record Bucket(long address, int size, int tag) implements PhraseIndex.PairList {
    private int entry(int index) {
      return Memory.first(Memory.i32(place(index)), Byte.SIZE);
    }

    private long place(int index) {
      return address + (long) BYTES_EACH * index;
    }

    private int slot(int index) {
      return Sightings.slot(entry(index));
    }

    /** 1 if an entry is of this pair, and otherwise 0. */
    private int isOwn(int entry) {
      return ((Sightings.hint(entry) ^ tag) - 1) >>> 31;
    }

    private static int step(int length) {
      return Math.max(SHORT / 2, Math.ceilDiv(length, PARTS));
    }

    @Override
    public void addTo(long[] bitmap, long runs) {
      addTo(bitmap, runs, 0, size, Long.SIZE - 1);
    }

    /** No entry of the part is past {@code lastRun}. */
    private void addTo(long[] bitmap, long runs, int from, int to, int lastRun) {
      if (to - from <= SHORT || Long.bitCount(runs) > PARTS) {
        Prefetch.range(place(from), place(Math.min(to, from + 4 * SHORT)));
        for (int i = from; i < to; i++) {
          int entry = entry(i);
          bitmap[Sightings.slot(entry) >>> 6] |= (long) isOwn(entry) << Sightings.slot(entry);
        }
        return;
      }
      for (int at = from, step = step(to - from); at < to; at += step) {
        int last = at + step < to ? slot(at + step) >>> Slots.RUN_SHIFT : lastRun;
        if ((runs & ((2L << last) - (1L << (slot(at) >>> Slots.RUN_SHIFT)))) != 0) {
          addTo(bitmap, runs, at, Math.min(to, at + step), last);
        }
      }
    }

    @Override
    public void frequencies(int[] slots, int count, int[] out, int[] room) {
      int index = 0;
      for (int from = 0, to; from < count; from = to) {
        int run = slots[from] >>> Slots.RUN_SHIFT;
        for (to = from; to < count && slots[to] >>> Slots.RUN_SHIFT == run; to++) {
          room[slots[to] & (Slots.RUN - 1)] = 0;
        }
        int last = slots[to - 1];
        for (index = firstReaching(slots[from], index);
            index < size && slot(index) <= last;
            index++) {
          room[slot(index) & (Slots.RUN - 1)] += isOwn(entry(index));
        }
        for (int i = from; i < to; i++) {
          out[i] = room[slots[i] & (Slots.RUN - 1)];
        }
      }
    }

    /** The first entry of a slot that it has, which is not before {@code from}. */
    private int firstReaching(int slot, int from) {
      int index = from;
      for (int left = size - from; left > 1; ) {
        int half = left >>> 1;
        index += half & ((slot(index + half - 1) - slot) >> 31);
        left -= half;
      }
      return index;
    }
  }
}
