package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;

/**
 * How long a server may ignore a probe before its work goes to others. On busy machines live
 * servers often take longer than the least, and covering them makes the machines busier still. So
 * each false alarm adds to it, and it settles where there is about one a second.
 */
final class Patience {
  private static final double LEAST_MILLIS = 80;
  private static final double MOST_MILLIS = 500;

  /** What a false alarm adds, and a second takes away. */
  private static final double STEP_MILLIS = 20;

  private static final int LEAST_LIMIT_MILLIS = 1500;

  /**
   * So that the longest limit is about as long as starved servers may take to evict one another.
   */
  private static final int LIMIT_FACTOR = 15;

  private final Clock clock;
  private double raisedToMillis = LEAST_MILLIS;
  private long raisedAtNanos;

  Patience(Clock clock) {
    this.clock = clock;
    raisedAtNanos = clock.nowNanos();
  }

  int millis() {
    double seconds = (clock.nowNanos() - raisedAtNanos) / 1e9;
    return (int) Math.max(LEAST_MILLIS, raisedToMillis - STEP_MILLIS * seconds);
  }

  /** How long to wait for a share that nobody else can answer, before naming its owner. */
  int limitMillis() {
    return LEAST_LIMIT_MILLIS + LIMIT_FACTOR * (millis() - (int) LEAST_MILLIS);
  }

  /** For a server that was thought silent, and has answered. */
  void falseAlarm() {
    raisedToMillis = Math.min(MOST_MILLIS, millis() + STEP_MILLIS);
    raisedAtNanos = clock.nowNanos();
  }
}
