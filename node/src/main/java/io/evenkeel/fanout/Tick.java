package io.evenkeel.fanout;

import java.time.Duration;

/**
 * A moment on the routers' shared clock at which they all send a frame.
 *
 * @param stride how many ticks apart frames are being sent. It is a power of two and divides the
 *     number, so nodes that disagree about it still meet on the longer stride's ticks
 */
record Tick(long number, int stride) {
  static final long NANOS = Duration.ofMillis(10).toNanos();

  /** The time from one frame to the next. */
  long periodNanos() {
    return stride * NANOS;
  }

  Tick next() {
    return new Tick(number + stride, stride);
  }
}
