package io.evenkeel.index.match;

/**
 * Widens a bound by more than rounding can move a score. That is a part of the score, and near 0 a
 * fixed amount too, since there rounding can double a score or take all of it.
 */
final class Slack {
  static final float FACTOR = 1.00001f;

  private Slack() {}

  /** A bound of 0 stays 0. */
  static float above(double most) {
    return (float) (most * FACTOR) + (most > 0 ? Float.MIN_NORMAL : 0);
  }

  static float below(float least) {
    return least / FACTOR - Float.MIN_NORMAL;
  }
}
