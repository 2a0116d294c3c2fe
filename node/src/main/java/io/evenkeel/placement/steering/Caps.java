package io.evenkeel.placement.steering;

/** How many listings with a word one server may have. */
public final class Caps {
  /** The most that the busiest server may have of a tracked word, as a multiple of the mean. */
  public static final double PROMISE = 1.3;

  /**
   * The highest cap, as a multiple of the mean. The hundredth up to the promise is for whoever
   * audits it, and cannot count all servers at one instant.
   */
  public static final double LIMIT = 1.29;

  /** Untracked words are capped by this part of the rarest tracked mean, which leaves it credit. */
  public static final float FLOOR_PART = 0.85f;

  /** No cap is lower. */
  public static final int LEAST = at(Means.FLOOR);

  private Caps() {}

  /** The cap of a word whose mean is sure to stay at least that. */
  public static int at(double mean) {
    return (int) (LIMIT * mean);
  }
}
