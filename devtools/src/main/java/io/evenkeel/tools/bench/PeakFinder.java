package io.evenkeel.tools.bench;

/**
 * Finds the highest rate that holds for a whole step, to within 8%. It works down from the guess,
 * because a step that cannot hold gives up early and so costs little. The last step that held is
 * the highest that did.
 */
public record PeakFinder(double seconds, Trial trial) {
  private static final double STRIDE = 1.08;
  private static final double LONG_STRIDE = STRIDE * STRIDE;
  private static final int MAX_STEPS = 14;

  /** Runs one step. */
  public interface Trial {
    Finding run(SendSchedule.Open pace);
  }

  public enum Finding {
    HELD,
    BROKE,
    /** It broke so soon that the peak is probably well below. */
    BROKE_AT_ONCE
  }

  public void searchFrom(double guess) {
    double held = 0;
    double broke = Double.POSITIVE_INFINITY;
    double rate = guess;
    for (int steps = 0; steps < MAX_STEPS && !adjacent(held, broke); steps++) {
      Finding finding = trial.run(new SendSchedule.Open(rate, seconds, true));
      if (finding == Finding.HELD) {
        held = rate;
      } else {
        broke = rate;
      }
      if (held == 0) {
        rate /= finding == Finding.BROKE_AT_ONCE ? LONG_STRIDE : STRIDE;
      } else {
        rate = Double.isInfinite(broke) ? held * LONG_STRIDE : Math.sqrt(held * broke);
      }
    }
  }

  private static boolean adjacent(double held, double broke) {
    return broke < held * Math.sqrt(STRIDE * LONG_STRIDE);
  }
}
