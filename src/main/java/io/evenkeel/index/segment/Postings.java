package io.evenkeel.index.segment;

/**
 * The listings of one term in one segment, read a run at a time. One thread uses it.
 *
 * <p>A listing's <em>saturation</em> for a term is its BM25 score at a weight of 1.
 */
public abstract class Postings {
  /** Room for one run. Each postings that is in use needs its own. */
  public static final class Buffer {
    public final long[] words = new long[Slots.WORDS];

    /** For each word in use, how many of the term's listings come before it. */
    public final char[] before = new char[Slots.WORDS];

    public final TokenBuffer tokens = new TokenBuffer();
  }

  /** The number of the term, or {@link TermField#NO_TERM} if these are not one term's. */
  public abstract int number();

  /** How many slots it has. */
  public abstract int count();

  /** A bit for each run in which it has a slot. */
  public abstract long runs();

  /** Sets {@code out}, which may be {@code in}, to the slots of {@code in} that it has. */
  public abstract void match(int run, Slots in, Slots out);

  /** Writes the term's frequency in some slots that it has, all of the run last matched. */
  public abstract void frequencies(int[] slots, int count, int[] out);

  /** No listing's saturation is higher, at the field's own average length. */
  public abstract float peak();

  /** May remove slots whose saturation, at the field's own average length, is below that. */
  public void keepReaching(int run, float saturation, Slots slots) {}
}
