package io.evenkeel.index.shelf;

/** How fast the slots of one or more shelves are filled and killed. Confined to their thread. */
public final class ChangeRate {
  /** It is a mean over about this long, so a pause does not end a bulk load. */
  private static final double SECONDS = 2;

  private double perSecond;
  private int sinceRead;
  private long readAtNanos;

  public ChangeRate(long nowNanos) {
    readAtNanos = nowNanos;
  }

  void add(int changes) {
    sinceRead += changes;
  }

  double perSecond() {
    return perSecond;
  }

  void update(long nowNanos) {
    double halfDecay = Math.exp((readAtNanos - nowNanos) / 1e9 / 2 / SECONDS);
    perSecond = (perSecond * halfDecay + sinceRead / SECONDS) * halfDecay;
    sinceRead = 0;
    readAtNanos = nowNanos;
  }
}
