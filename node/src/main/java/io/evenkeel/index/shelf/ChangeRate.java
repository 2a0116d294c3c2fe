package io.evenkeel.index.shelf;

/** How fast the slots of one or more shelves are filled and killed. Thread-safe. */
public final class ChangeRate {
  /** It is a mean over about this long, so a pause does not end a bulk load. */
  private static final double SECONDS = 2;

  /** Shelves with more listings than this are expected to change faster, in proportion. */
  private static final double USUAL_LISTINGS = 400_000;

  private long listings;
  private double perSecond;
  private int sinceRead;
  private long readAtNanos;

  public ChangeRate(long nowNanos) {
    readAtNanos = nowNanos;
  }

  synchronized void add(int changes) {
    sinceRead += changes;
  }

  synchronized double perSecond() {
    return perSecond;
  }

  /** The rate that would change shelves of the usual size as quickly, if these are larger. */
  synchronized double pace() {
    return perSecond / Math.max(1, listings / USUAL_LISTINGS);
  }

  /** Notes that a shelf has that many more listings, or fewer. */
  synchronized void grow(long more) {
    listings += more;
  }

  synchronized void update(long nowNanos) {
    // Another thread may have read the clock later, and come first.
    long passedNanos = Math.max(0, nowNanos - readAtNanos);
    double halfDecay = Math.exp(-passedNanos / 1e9 / 2 / SECONDS);
    perSecond = (perSecond * halfDecay + sinceRead / SECONDS) * halfDecay;
    sinceRead = 0;
    readAtNanos += passedNanos;
  }
}
