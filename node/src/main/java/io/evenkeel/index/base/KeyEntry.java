package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Bm25;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The layout of one key's entry: a header, the term's bytes, and its postings in one of two forms.
 *
 * <ul>
 *   <li>A <em>list</em> has a 16-bit start for each run that the term is in, and one more. Then
 *       each posting takes three bytes: 12 bits of slot, and 12 of {@link Detail}.
 *   <li>A <em>bitmap</em> has a long for each word. Then each word has an int: the postings before
 *       it, and a byte of peak. Then each posting has 16 bits of detail.
 * </ul>
 *
 * <p>A <em>peak</em> is the highest saturation, rounded up to 255ths.
 */
final class KeyEntry {
  static final int COUNT = 0;
  static final int NUMBER = 4;
  static final int RUNS = 8;
  static final int TERM_LENGTH = 16;
  static final int PEAK = 18;

  /** How many starts a list has room for, or 0 in a bitmap. */
  static final int STARTS = 19;

  static final int TERM = 20;

  static final int POSTING_BYTES = 3;
  static final float PEAK_STEPS = 255;

  /** As a rule, a key in more than one slot of this many has a bitmap. */
  static final int BITMAP_FROM = 32;

  private KeyEntry() {}

  static int peak(int frequency, byte norm, float averageLength) {
    float saturation = Bm25.score(1, frequency, Bm25.lengthFactor(norm, averageLength));
    return Math.min(0xFF, (int) (saturation * PEAK_STEPS) + 1);
  }

  static boolean takesBitmap(int postings, int slots, int bitmapFrom) {
    return postings > Math.max(slots / bitmapFrom, Slots.WORDS);
  }

  /** Where a list's starts begin: an even way into the entry, so that each is read whole. */
  static long body(long entry) {
    return entry + TERM + ((Memory.u16(entry + TERM_LENGTH) + 1) & -2);
  }

  /** Where a bitmap's words begin. */
  static long aligned(long body) {
    return (body + 63) & -64L;
  }

  static int words(int slots) {
    return (slots + 63) >>> 6;
  }

  static BytesRef term(long entry, BytesRefBuilder buffer) {
    return Memory.read(entry + TERM, Memory.u16(entry + TERM_LENGTH), buffer);
  }

  static boolean spells(long entry, BytesRef term) {
    if (Memory.u16(entry + TERM_LENGTH) != term.length) {
      return false;
    }
    if (term.length > 0 && term.offset + term.length >= Long.BYTES) {
      return spellsByLongs(entry + TERM, term);
    }
    int differs = 0;
    for (int i = 0; i < term.length; i++) {
      differs |= Memory.u8(entry + TERM + i) ^ (term.bytes[term.offset + i] & 0xFF);
    }
    return differs == 0;
  }

  /** The last long ends with the term, and so may begin before it. */
  private static boolean spellsByLongs(long spelling, BytesRef term) {
    int last = term.length - Long.BYTES;
    int before = Byte.SIZE * Math.max(0, -last);
    long differs = difference(spelling, term, last);
    differs = Memory.LITTLE_ENDIAN ? differs >>> before : differs << before;
    for (int at = 0; at < last; at += Long.BYTES) {
      differs |= difference(spelling, term, at);
    }
    return differs == 0;
  }

  private static long difference(long spelling, BytesRef term, int at) {
    return Memory.i64(spelling + at)
        ^ (long) BitUtil.VH_NATIVE_LONG.get(term.bytes, term.offset + at);
  }

  static BasePostings postings(BaseTerms field, long entry, Postings.Buffer buffer) {
    return Memory.u8(entry + STARTS) == 0
        ? new BitmapPostings(field, entry, buffer)
        : new ListPostings(field, entry, buffer);
  }
}
