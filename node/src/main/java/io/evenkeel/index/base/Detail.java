package io.evenkeel.index.base;

import io.evenkeel.index.segment.Postings;
import org.apache.lucene.util.SmallFloat;

/**
 * The 12 bits that a posting has beside its slot, so that scoring it reads nothing else.
 *
 * <p>Five are the norm, less a floor that the field sets, or 0 if it is out of that range. Seven
 * are the frequency together with a <em>hint</em>: the part of the text in which the term first
 * comes. The more often it comes, the less a hint is worth, so the coarser the hint is.
 */
final class Detail {
  static final int BITS = 12;

  /** A hint counts thirty-seconds of the text. */
  static final int HINT_BITS = 5;

  static final int HINTS = 1 << HINT_BITS;

  /** This frequency means as many or more. */
  static final int MOST_FREQUENCY = 75;

  private static final int CODE_BITS = 7;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int NORMS = 1 << (BITS - CODE_BITS);
  private static final byte[] CODES = new byte[(MOST_FREQUENCY + 1) * HINTS];
  private static final byte[] FREQUENCIES = new byte[CODE_MASK + 1];
  private static final byte[] FIRST_HINTS = new byte[CODE_MASK + 1];

  private static final int[] FREQUENCIES_AND_HINTS = new int[CODE_MASK + 1];

  static {
    int code = 0;
    for (int frequency = 1; frequency <= MOST_FREQUENCY; frequency++) {
      int hintsPerCode = frequency <= 3 ? 1 << (frequency - 1) : HINTS;
      for (int hint = 0; hint < HINTS; hint += hintsPerCode, code++) {
        FREQUENCIES[code] = (byte) frequency;
        FIRST_HINTS[code] = (byte) hint;
        FREQUENCIES_AND_HINTS[code] =
            frequency == MOST_FREQUENCY ? Integer.MAX_VALUE : frequency * HINTS + hint;
        for (int same = hint; same < hint + hintsPerCode; same++) {
          CODES[frequency * HINTS + same] = (byte) code;
        }
      }
    }
  }

  private Detail() {}

  /** The floor that puts the average length in the middle of the norms that fit. */
  static int normFloor(float averageLength) {
    return Math.max(0, (SmallFloat.intToByte4((int) averageLength) & 0xFF) - NORMS / 2);
  }

  /** What a unit's place in a text of that many is multiplied by, to put its hint above 32 bits. */
  static long hintsPerUnit(int units) {
    return ((long) HINTS << 32) / (units + 1);
  }

  /** The bits that all the details of one listing's text share. */
  static int ofNorm(byte norm, int floor) {
    int above = (norm & 0xFF) - floor;
    return above > 0 && above < NORMS ? above << CODE_BITS : 0;
  }

  /** The other bits, from the frequency times {@link #HINTS} plus the hint. */
  static int ofTerm(int frequencyAndHint) {
    return CODES[Math.min(frequencyAndHint, CODES.length - 1)];
  }

  /** What {@link #ofTerm} would turn into the same bits, with the highest frequency that would. */
  static int frequencyAndHint(int detail) {
    return FREQUENCIES_AND_HINTS[detail & CODE_MASK];
  }

  static int frequency(int detail) {
    return FREQUENCIES[detail & CODE_MASK];
  }

  /** The term comes no more often than this. */
  static int mostTimes(int detail) {
    int frequency = frequency(detail);
    return frequency == MOST_FREQUENCY ? Integer.MAX_VALUE : frequency;
  }

  /** The term first comes in this thirty-second of the text, or a later one. */
  static int hint(int detail) {
    return FIRST_HINTS[detail & CODE_MASK];
  }

  static boolean hasNorm(int detail) {
    return detail > CODE_MASK;
  }

  static int norm(int detail, int floor) {
    return floor + (detail >>> CODE_BITS);
  }

  /** Whether {@link #presence} is exact. */
  static boolean isWhole(int detail) {
    return hasNorm(detail) && (detail & CODE_MASK) != CODE_MASK;
  }

  static int presence(int detail, int floor) {
    return Postings.presence(frequency(detail), norm(detail, floor));
  }
}
