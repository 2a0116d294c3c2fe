package io.evenkeel.placement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The mean from which a word is tracked: 32, not counting what the cluster has grown in the last 15
 * seconds. A load that adds more than a few percent between two reports is placed nearly blind, and
 * moves need that long to level it. In steady traffic the floor is 32.
 */
public final class Floor {
  private static final long SPAN_NANOS = Duration.ofSeconds(15).toNanos();

  private record Sample(long nanos, double listings) {}

  private final Deque<Sample> recent = new ArrayDeque<>();
  private boolean noted;
  private double settled;

  /** The floor, given the mean number of listings a server now and {@link #settled} of it. */
  public static double of(double listings, double settled) {
    return listings <= Math.max(1, settled)
        ? Means.FLOOR
        : Means.FLOOR * listings / Math.max(1, settled);
  }

  /** Notes the mean number of listings a server. The first note is taken to have held for long. */
  public void note(double listings, long nowNanos) {
    settled = noted ? settled(nowNanos) : listings;
    noted = true;
    recent.add(new Sample(nowNanos, listings));
  }

  /** Starts again for a new index, whose growth is not measured from the last one's size. */
  void restart() {
    recent.clear();
    noted = true;
    settled = 0;
  }

  /** The mean number of listings a server 15 seconds ago. */
  public double settled(long nowNanos) {
    while (!recent.isEmpty() && nowNanos - recent.getFirst().nanos() >= SPAN_NANOS) {
      settled = recent.removeFirst().listings();
    }
    return settled;
  }
}
