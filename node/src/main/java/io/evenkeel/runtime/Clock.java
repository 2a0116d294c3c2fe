package io.evenkeel.runtime;

/** A monotonic clock. Only differences between readings on one node mean anything. */
@FunctionalInterface
public interface Clock {
  /** The machine's own, which counts the time for which it was suspended. */
  Clock SYSTEM = BootClock::nowNanos;

  long nowNanos();
}
