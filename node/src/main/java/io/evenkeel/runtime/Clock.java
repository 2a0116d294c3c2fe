package io.evenkeel.runtime;

/** A monotonic clock. Only differences between readings on one node mean anything. */
@FunctionalInterface
public interface Clock {
  /** The machine's own, which counts the time for which it was suspended. */
  Clock SYSTEM = BootClock::nowNanos;

  long nowNanos();

  /** How far two machines' clocks can come apart in that time. Their rates may differ by 2%. */
  static long drift(long nanos) {
    return nanos / 50;
  }
}
