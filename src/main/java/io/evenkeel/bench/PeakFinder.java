package io.evenkeel.bench;

import java.util.function.Predicate;

/**
 * Finds the highest rate that holds: short steps bracket it and halve the gap, and then a long step
 * must hold too, at a lower rate each time that it does not. The upper end of the bracket must
 * break twice, or one hiccup or a cold start would cap the result.
 */
record PeakFinder(double shortSeconds, double longSeconds) {
  private static final double STRIDE = 1.3;
  private static final double CLOSE_ENOUGH = 1.08;
  private static final double RETREAT = 0.9;
  private static final int MAX_SHORT_STEPS = 16;
  private static final int MAX_LONG_STEPS = 8;

  /** Returns whether there is a peak. If so, it is the last step that {@code holds} ran. */
  boolean find(double guess, Predicate<Pace.Open> holds) {
    double rate = bracket(guess, holds);
    for (int tries = 0; rate > 0 && tries < MAX_LONG_STEPS; tries++) {
      if (holds.test(new Pace.Open(rate, longSeconds, true))) {
        return true;
      }
      rate *= tries < 2 ? RETREAT : RETREAT * RETREAT;
    }
    return false;
  }

  private double bracket(double guess, Predicate<Pace.Open> holds) {
    double held = 0;
    double broke = Double.POSITIVE_INFINITY;
    double rate = guess;
    for (int steps = 0; steps < MAX_SHORT_STEPS; steps++) {
      boolean secondChance = rate >= broke;
      if (holds.test(new Pace.Open(rate, shortSeconds, true))) {
        held = rate;
        broke = secondChance ? Double.POSITIVE_INFINITY : broke;
      } else if (secondChance) {
        break;
      } else {
        broke = rate;
      }
      rate = next(held, broke);
    }
    return held;
  }

  private static double next(double held, double broke) {
    if (held == 0) {
      return broke / STRIDE;
    } else if (Double.isInfinite(broke)) {
      return held * STRIDE;
    }
    return broke > held * CLOSE_ENOUGH ? Math.sqrt(held * broke) : broke;
  }
}
