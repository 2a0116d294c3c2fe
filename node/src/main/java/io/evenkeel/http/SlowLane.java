package io.evenkeel.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds all long renderings together to a few cores' worth of turns, so that the threads of cheap
 * searches find a core free when they wake. Thread-safe.
 */
final class SlowLane {
  private final int cores;

  /** When the turns that have been granted so far are used up. */
  private final AtomicLong bookedUntilNanos = new AtomicLong(System.nanoTime());

  SlowLane(int cores) {
    this.cores = cores;
  }

  /** Books a turn of that length, and returns how long to wait before taking it. */
  long book(long turnNanos, long nowNanos) {
    long each = turnNanos / cores;
    long until =
        bookedUntilNanos.updateAndGet(booked -> nowNanos + Math.max(0, booked - nowNanos) + each);
    return until - each - nowNanos;
  }
}
