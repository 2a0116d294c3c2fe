package io.evenkeel.index.segment;

/**
 * The listings of one term in one segment. One thread uses it.
 *
 * <p>A listing's <em>saturation</em> for a term is its BM25 score at a weight of 1. Its
 * <em>presence</em> is all that the score needs: the term's frequency, shifted up by a byte, and
 * the norm.
 */
public abstract class Postings {
  /** Working memory for one run, which all the postings of one thread share. */
  public static final class Buffer {
    public final long[] words = new long[Slots.WORDS];
    public final char[] bySlot = new char[Slots.RUN];
    public final TokenBuffer tokens = new TokenBuffer();

    /** Takes the sum of reads that are made only to bring memory into the cache. */
    public int touched;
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

  /** Writes the 64 words of one of its runs, and returns their summary. */
  public abstract long read(int run, long[] words);

  /** Writes the presences of some slots that it has, which are in order. */
  public abstract void presences(int[] slots, int count, int[] out);

  /** No listing's saturation is higher, at the field's own average length. */
  public abstract float peak();

  /** May remove slots whose saturation, at the field's own average length, is below that. */
  public void keepReaching(float saturation, Slots slots) {}
}
