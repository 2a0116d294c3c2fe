package io.evenkeel.placement.counts;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides how much of its even share a slow server gives up. Every server answers every search, so
 * the slowest sets the rate for all, and the promise bounds only the busiest. All servers run the
 * same searches, which makes their times comparable.
 *
 * <p>It goes step by step and watches the effect, because part of a search's cost does not depend
 * on the number of listings.
 */
public final class Shedding {
  /**
   * It lets a machine that is always slower serve up to half as much. It is off because each step
   * moves a tenth of a share at once, which on 12 machines took p99 from 60 ms to as much as 940,
   * and because folds make a healthy server look slow. Turn it on, on every server, only where one
   * machine sets the rate for good. See journal/shedding-listings.md.
   */
  public static final boolean ENABLED = Boolean.getBoolean("evenkeel.shedListings");

  /** Long enough for one step's moves to be done. */
  public static final Duration PERIOD = Duration.ofSeconds(20);

  private static final int STEPS = 5;
  private static final float MOST = 0.5f;

  /** It sheds above the first multiple of its neighbours' time, and takes back below the second. */
  private static final float SLOW = 1.3f;

  private static final float RECOVERED = 1.05f;

  /**
   * A server that searches for less of its time holds nobody up, and its figure is mostly noise.
   */
  private static final float BUSY = 0.1f;

  /** Running totals of the searches that a server has run on its own listings, and their time. */
  public record Work(LongSupplier searches, LongSupplier nanos) {}

  private final Work work;
  private long searchesBefore;
  private long nanosBefore;
  private float nanosPerSearch;
  private boolean busy;
  private int steps;

  public Shedding(Work work) {
    this.work = work;
  }

  /** Ends a period. */
  public void measure() {
    long searches = work.searches().getAsLong();
    long nanos = work.nanos().getAsLong();
    nanosPerSearch =
        searches == searchesBefore
            ? 0
            : (float) (nanos - nanosBefore) / (searches - searchesBefore);
    busy = nanos - nanosBefore >= BUSY * PERIOD.toNanos();
    searchesBefore = searches;
    nanosBefore = nanos;
  }

  /** Takes a step, given the median of the neighbours' times, or 0 if they have had no searches. */
  public void compareWith(float usualNanos) {
    if (nanosPerSearch > 0 && usualNanos > 0) {
      if (busy && nanosPerSearch > SLOW * usualNanos) {
        steps = Math.min(STEPS, steps + 1);
      } else if (nanosPerSearch < RECOVERED * usualNanos) {
        steps = Math.max(0, steps - 1);
      }
    }
  }

  /** A search's time here in the last period, or 0 if there was none. */
  public float nanosPerSearch() {
    return nanosPerSearch;
  }

  /** The part of its share that the server gives up. */
  public float part() {
    return MOST * steps / STEPS;
  }
}
