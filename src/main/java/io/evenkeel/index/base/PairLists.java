package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.PhraseIndex;
import io.evenkeel.index.segment.Slots;
import org.apache.lucene.util.ArrayUtil;

/**
 * The slots in which one <em>common</em> term of a text field follows another, unless the two have
 * {@linkplain Keys postings as a pair}. A phrase with a rarer term has few listings to check.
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
      return Memory.first(Memory.i32(address + (long) BYTES_EACH * index), Byte.SIZE);
    }

    @Override
    public void find(Slots among, IntArrayList slots, IntArrayList frequencies) {
      find(0, size, among, slots, frequencies);
    }

    private void find(int from, int to, Slots among, IntArrayList slots, IntArrayList frequencies) {
      if (to - from <= SHORT) {
        read(from, to, among, slots, frequencies);
        return;
      }
      int step = Math.max(SHORT / 2, Math.ceilDiv(to - from, PARTS));
      int touched = 0;
      for (int at = from; at < to; at += step) {
        touched += entry(at);
      }
      Fetch.keep(touched);
      for (int at = from; at < to; at += step) {
        int end = Math.min(to, at + step);
        long runs = (2L << runOf(end - 1)) - (1L << runOf(at));
        if ((runs & among.runs) != 0) {
          find(at, end, among, slots, frequencies);
        }
      }
    }

    private int runOf(int index) {
      return Sightings.slot(entry(index)) >>> Slots.RUN_SHIFT;
    }

    private void read(int from, int to, Slots among, IntArrayList slots, IntArrayList frequencies) {
      Fetch.range(address + (long) BYTES_EACH * from, address + (long) BYTES_EACH * to);
      int first = slots.size();
      slots.buffer = ArrayUtil.grow(slots.buffer, first + to - from);
      int[] found = slots.buffer;
      int end = first;
      for (int i = from; i < to; i++) {
        int entry = entry(i);
        found[end] = Sightings.slot(entry);
        end += ((Sightings.hint(entry) ^ tag) - 1) >>> 31;
      }
      frequencies.buffer = ArrayUtil.grow(frequencies.buffer, end);
      int size = first;
      for (int i = first; i < end; i++) {
        int slot = found[i];
        if (size > 0 && found[size - 1] == slot) {
          frequencies.buffer[size - 1]++;
        } else {
          found[size] = slot;
          frequencies.buffer[size] = 1;
          size += among.has(slot);
        }
      }
      slots.elementsCount = size;
      frequencies.elementsCount = size;
    }
  }
}
