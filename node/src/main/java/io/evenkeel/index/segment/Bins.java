package io.evenkeel.index.segment;

/**
 * A field of which a slot has one number at most, cut twice. The coarse bins have bitmaps, to
 * filter and sort by. The fine ones are a byte for each slot, to count by.
 */
public abstract class Bins {
  public static final int MOST = 128;

  /** This is also the fine bin of a slot that has no value. */
  public static final int MOST_FINE = 255;

  /** The coarse bins from one up to another. */
  public record Span(int from, int to) {}

  private final Cuts cuts;
  private final Cuts fine;

  protected Bins(Cuts cuts, Cuts fine) {
    this.cuts = cuts;
    this.fine = fine;
  }

  public final Cuts cuts() {
    return cuts;
  }

  public final Cuts fine() {
    return fine;
  }

  /** Sets {@code out} to the slots of {@code in} whose coarse bin is from one up to the other. */
  public abstract void match(int fromBin, int toBin, Slots in, Slots out);

  /** The same for the slots that are below a bin, or have no value. */
  public abstract void matchBelow(int bin, Slots in, Slots out);

  /** The address of the bitmap of the slots in a bin or a higher one. */
  public abstract long bitmapFrom(int bin);

  /** Whether every slot has a value. */
  public abstract boolean isFull();

  /** Writes the value of each slot, or {@code missing}. */
  public abstract void values(int[] slots, int count, long missing, long[] out);

  /** Writes the fine bin of each slot from one index up to another, from the start of the array. */
  public abstract void fineBins(int[] slots, int from, int to, int[] out);

  /** How many of all the segment's slots, dead ones too, have a value of at most that. */
  public abstract int countAtMost(long value);
}
