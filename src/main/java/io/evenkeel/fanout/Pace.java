package io.evenkeel.fanout;

import java.time.Duration;

/**
 * When the next frames may leave. Much of a small frame's cost is waking every server, and frames
 * that left at once would shrink until that had used up all spare CPU. So they leave a few times
 * further apart than they take, which leaves servers room for their other work and adds little to a
 * quick search. While no search overlaps another, none waits.
 */
final class Pace {
  /** Frames that take this long are large enough already. */
  private static final long LONG_FRAME_NANOS = Duration.ofMillis(6).toNanos();

  private static final long OVERLAP_REMEMBERED_NANOS = Duration.ofMillis(100).toNanos();

  /** The typical time is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  private final int spacing;
  private long typicalNanos;
  private long sentAtNanos;
  private long overlappedAtNanos;

  Pace(int spacing, long nowNanos) {
    this.spacing = spacing;
    sentAtNanos = nowNanos;
    overlappedAtNanos = nowNanos - OVERLAP_REMEMBERED_NANOS;
  }

  long waitNanos(long nowNanos, boolean framesAreOut) {
    if (framesAreOut) {
      overlappedAtNanos = nowNanos;
    } else if (nowNanos - overlappedAtNanos >= OVERLAP_REMEMBERED_NANOS) {
      return 0;
    }
    return Math.max(0, spacing * typicalNanos - (nowNanos - sentAtNanos));
  }

  void sent(long nowNanos, int searches) {
    sentAtNanos = nowNanos;
    overlappedAtNanos = searches > 1 ? nowNanos : overlappedAtNanos;
  }

  /** Notes how long a cheap frame was fresh. */
  void took(long nanos) {
    typicalNanos += (Math.min(nanos, LONG_FRAME_NANOS) - typicalNanos) / FRAMES_AVERAGED;
  }
}
