package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.Vectors;

/**
 * Writes tokens as 16-bit units. The commonest terms take one unit, and the others two, a high and
 * a low. As in UTF-16, the three kinds are apart, so a phrase is found by looking for its units.
 */
final class TokenUnits {
  /** Repeats a unit four times in a long. */
  static final long EACH = 0x0001_0001_0001_0001L;

  private static final long LOW_BITS = 0x7FFF * EACH;
  private static final int HIGH = 0xC000;

  /** So many terms take one unit. */
  static final int SHORT_TERMS = HIGH;

  private static final int LOW = 0xE000;
  private static final int HALF_BITS = 13;
  private static final int HALF = (1 << HALF_BITS) - 1;

  /** Values from here on are gaps. */
  private static final int GAPS = 1 << (2 * HALF_BITS - 1);

  private TokenUnits() {}

  /** Writes a token in an array that has room for two units, and returns where it ends. */
  static int write(int token, char[] out, int at) {
    int value = token >= 0 ? token : GAPS + Math.min(GAPS - 1, TermField.increment(token));
    int two = (HIGH - 1 - value) >> 31;
    out[at] = (char) ((value & ~two) | ((HIGH | value >>> HALF_BITS) & two));
    out[at + 1] = (char) (LOW | (value & HALF));
    return at + 1 - two;
  }

  /** The same for the first tokens of an array. */
  static int write(int[] tokens, int length, char[] out, int at) {
    int end = at;
    for (int i = 0; i < length; i++) {
      end = write(tokens[i], out, end);
    }
    return end;
  }

  /** How many units a token takes. */
  static int length(int token) {
    return 1 + (((HIGH - 1 - token) | token) >>> 31);
  }

  /** The token that starts at an address. */
  static int read(long address) {
    return token(value(address));
  }

  /** Reads the tokens between two addresses into an array with a spare entry, and counts them. */
  static int read(long from, long to, int[] out) {
    int count = 0;
    int units = (int) (to - from) >>> 1;
    for (int i = 0; i < units; i++) {
      // Every unit is read as if it began a token, so that no step waits for the one before.
      out[count] = token(value(from + 2L * i));
      count += (Memory.u16(from + 2L * i) - LOW) >>> 31;
    }
    return count;
  }

  /**
   * Adds the first positions of a term in the text between two addresses. As decoding every token
   * would, but it passes four units at a time while none is the term or half of a token.
   */
  static void find(long from, long to, int term, int most, IntArrayList out) {
    long wanted = sought(term);
    int left = most;
    int position = 0;
    long at = from;
    while (at < to && left > 0) {
      long notable = notable(at, wanted);
      if (notable == 0) {
        at += Long.BYTES;
        position += 4;
        continue;
      }
      int plain =
          Long.numberOfTrailingZeros(Memory.LITTLE_ENDIAN ? notable : Long.reverse(notable)) >>> 4;
      at += 2L * plain;
      position += plain;
      int token = at < to ? read(at) : TermField.NO_TERM;
      if (token == term) {
        out.add(position);
        left--;
      }
      position += token < 0 ? TermField.increment(token) - 1 : 1;
      at += 2L * length(token);
    }
  }

  /** How often a term that takes one unit is in the text between two addresses. */
  static int count(long from, long to, int term) {
    int count = 0;
    for (long at = from; at < to; at += Vectors.BYTES) {
      long within = (1L << (Math.min(to - at, Vectors.BYTES) >>> 1)) - 1;
      count += Long.bitCount(Vectors.places(at, (char) term) & within);
    }
    return count;
  }

  /** Where the token that ends at an address starts. */
  static long before(long address) {
    return address - (Memory.u16(address - 2) < LOW ? 2 : 4);
  }

  /** The last unit of a token, four times over. */
  static long sought(int token) {
    return (token < HIGH ? token : LOW | (token & HALF)) * EACH;
  }

  /** The top bit of each of four units that is the wanted, or half of a token or gap. */
  static long notable(long address, long wanted) {
    long four = Memory.i64(address);
    return (zeroUnits(four ^ wanted) | (four & four << 1)) & ~LOW_BITS;
  }

  /** The top bit of each of four units that is zero, and no other bit. */
  private static long zeroUnits(long four) {
    return ~(((four & LOW_BITS) + LOW_BITS) | four | LOW_BITS);
  }

  private static int value(long address) {
    int first = Memory.u16(address);
    int two = (HIGH - 1 - first) >> 31;
    int joined = (first & HALF) << HALF_BITS | (Memory.u16(address + 2) & HALF);
    return (first & ~two) | (joined & two);
  }

  private static int token(int value) {
    int isGap = (GAPS - 1 - value) >> 31;
    return (value & (GAPS - 1)) ^ isGap;
  }
}
