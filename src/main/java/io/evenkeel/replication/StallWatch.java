package io.evenkeel.replication;

import io.evenkeel.runtime.Clock;

/** Notices a position that stays put while it has somewhere to go. */
final class StallWatch {
  private final Clock clock;
  private final long limitNanos;
  private long position;
  private long movedNanos;
  private long askedNanos;

  StallWatch(Clock clock, long limitNanos) {
    this.limitNanos = limitNanos;
    this.clock = clock;
    movedNanos = clock.nowNanos();
    askedNanos = movedNanos;
  }

  /** Ask on every tick: a gap between calls starts the time again. */
  boolean stalled(boolean behind, long newPosition) {
    long now = clock.nowNanos();
    if (!behind || newPosition != position || now - askedNanos > Timing.SECOND) {
      position = newPosition;
      movedNanos = now;
    }
    askedNanos = now;
    return now - movedNanos > limitNanos;
  }
}
