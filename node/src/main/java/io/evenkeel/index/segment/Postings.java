package io.evenkeel.index.segment;

/**
 * The listings of one term in one segment. One thread uses it.
 *
 * <p>A listing's <em>saturation</em> for a term is its BM25 score at a weight of 1. Its
 * <em>presence</em> is all that the score needs: the term's frequency, shifted up by a byte, and
 * the norm.
 */
public abstract class Postings {
  /** A peak is rounded up to so many parts. */
  public static final int PEAK_STEPS = 255;

  /** Working memory, which all the postings of one thread share. */
  public static final class Buffer {
    public final long[] words = new long[Slots.WORDS];
    public final int[] slots = new int[Slots.RUN + Slots.LIST_SPARE];
    public final char[] bySlot = new char[Slots.RUN];
    public final TokenBuffer tokens = new TokenBuffer();

    public final Lines lines = new Lines();
    public final int[] peaks = new int[Segment.MAX_SLOTS / Long.SIZE];
    private final long[] bitmap = new long[Segment.MAX_SLOTS / Long.SIZE];

    /** A word for each 64 slots, of which those runs are 0. It is valid until the next call. */
    public long[] emptyBitmap(long runs) {
      SlotVectors.zero(bitmap, runs);
      return bitmap;
    }
  }

  public static int presence(int frequency, int norm) {
    return frequency << Byte.SIZE | (norm & 0xFF);
  }

  public static int frequency(int presence) {
    return presence >>> Byte.SIZE;
  }

  public static int norm(int presence) {
    return presence & 0xFF;
  }

  /** The number of the term, or {@link TermField#NO_TERM} if these are not one term's. */
  public abstract int number();

  /** How many slots it has. */
  public abstract int count();

  /** A bit for each run in which it has a slot. */
  public abstract long runs();

  /** Sets {@code out}, which may be {@code in}, to the slots of {@code in} that it has. */
  public abstract void match(Slots in, Slots out);

  /** The address of its bitmap, or 0 if it has none. */
  public long bitmap() {
    return 0;
  }

  /** Writes the 64 words of one of its runs, and returns their summary. */
  public abstract long read(int run, long[] words);

  /** Writes the presences of some slots, which are in order. The frequency is 0 where it is not. */
  public abstract void presences(int[] slots, int count, int[] out);

  /** No listing's saturation is higher, at the field's own average length. */
  public abstract float peak();

  /** Adds to a bitmap those of a set's slots that it has. Slots outside the set may get rubbish. */
  public void addTo(long[] bitmap, Slots in) {
    long[] words = new long[Slots.WORDS];
    for (long left = in.runs & runs(); left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      for (long used = read(run, words); used != 0; used &= used - 1) {
        bitmap[(run << 6) + Slots.lowest(used)] |= words[Slots.lowest(used)];
      }
    }
  }

  /** About how many postings {@link #addPeaks} would read in those runs. */
  public int peaksCost(long runs) {
    return Integer.MAX_VALUE;
  }

  /**
   * To the {@linkplain BoundVectors bound} of each word of a set, adds the weight times a peak that
   * none of the word's slots exceeds.
   */
  public void addPeaks(Slots set, int weight, int[] bounds) {
    throw new UnsupportedOperationException();
  }
}
