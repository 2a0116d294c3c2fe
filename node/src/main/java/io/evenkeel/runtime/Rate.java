package io.evenkeel.runtime;

import java.time.Duration;

/** How much of something there has lately been each second, as an exponential moving average. */
public final class Rate {
  private final double windowNanos;
  private double sum;
  private long atNanos;

  /** What was added one window ago counts for 1/e of what it did. Not thread-safe. */
  public Rate(Duration window, long nowNanos) {
    windowNanos = (double) window.toNanos();
    atNanos = nowNanos;
  }

  public void add(long nowNanos, double amount) {
    sum = sumAt(nowNanos) + amount;
  }

  public double perSecond(long nowNanos) {
    return sumAt(nowNanos) * 1e9 / windowNanos;
  }

  /** Threads read the clock before they take their turn, so an earlier time counts as the last. */
  private double sumAt(long nowNanos) {
    if (nowNanos - atNanos > 0) {
      sum *= StrictMath.exp((atNanos - nowNanos) / windowNanos);
      atNanos = nowNanos;
    }
    return sum;
  }
}
