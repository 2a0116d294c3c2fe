package io.evenkeel.fanout;

import io.prometheus.metrics.core.metrics.Counter;

/** Limits hedges to a fraction of the owners asked, so that one slow server starts no storm. */
final class HedgeBudget {
  private static final Counter HEDGED =
      Counter.builder()
          .name("evenkeel_hedged_owners")
          .help("Owners asked a second time in a frame for being late")
          .withoutExemplars()
          .register();
  private static final double MAX_SAVED = 100;

  private final double fraction;
  private double saved;

  HedgeBudget(double fraction) {
    this.fraction = fraction;
  }

  void earn(int owners) {
    saved = Math.min(MAX_SAVED, saved + owners * fraction);
  }

  boolean spend(int owners) {
    if (saved < owners) {
      return false;
    }
    saved -= owners;
    HEDGED.inc(owners);
    return true;
  }
}
