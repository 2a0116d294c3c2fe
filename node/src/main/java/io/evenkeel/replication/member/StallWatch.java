package io.evenkeel.replication.member;

import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;

/** Notices a position that stays put while it has somewhere to go. */
public final class StallWatch {
  private final Clock clock;
  private final long limitNanos;
  private long position;
  private long movedNanos;
  private long askedNanos;

  public StallWatch(Clock clock, long limitNanos) {
    this.limitNanos = limitNanos;
    this.clock = clock;
    movedNanos = clock.nowNanos();
    askedNanos = movedNanos;
  }

  /** Ask on every tick: a gap between calls starts the time again. */
  public boolean stalled(boolean behind, long newPosition) {
    return stalled(behind, newPosition, 0);
  }

  /** The same, with that much added to the limit. */
  public boolean stalled(boolean behind, long newPosition, long extraNanos) {
    long now = clock.nowNanos();
    if (!behind || newPosition != position || now - askedNanos > Timing.SECOND) {
      position = newPosition;
      movedNanos = now;
    }
    askedNanos = now;
    return now - movedNanos > limitNanos + extraNanos;
  }

  /** Whether half of the limit had passed when it was last asked. */
  public boolean isStalling() {
    return askedNanos - movedNanos > limitNanos / 2;
  }
}
