package io.evenkeel.runtime;

/** A monotonic clock. Only differences between readings on one node mean anything. */
@FunctionalInterface
public interface Clock {
  long nowNanos();
}
