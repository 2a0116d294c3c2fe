package io.evenkeel.fanout;

/** Until when somebody waits for some work. Thread-safe. */
final class Deadline {
  final long arrivedNanos;
  private final long atNanos;
  private volatile boolean cancelled;

  Deadline(long arrivedNanos, long atNanos) {
    this.arrivedNanos = arrivedNanos;
    this.atNanos = atNanos;
  }

  boolean isCancelled() {
    return cancelled;
  }

  void cancel() {
    cancelled = true;
  }

  /** Not positive once nobody waits. */
  long leftNanos(long nowNanos) {
    return cancelled ? 0 : atNanos - nowNanos;
  }
}
