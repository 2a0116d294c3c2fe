package io.evenkeel.fanout;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * The part of the machine's cores that has lately been idle, or NaN if that is unknown. It is read
 * on a loop, and only while somebody asks. Thread-safe.
 */
final class RecentIdle implements DoubleSupplier {
  private static final long FRESH_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;
  private final DoubleSupplier sinceLastCall;
  private final AtomicLong readNanos;
  private volatile double part = Double.NaN;

  RecentIdle(Loop loop, DoubleSupplier sinceLastCall) {
    this.loop = loop;
    this.sinceLastCall = sinceLastCall;
    readNanos = new AtomicLong(loop.nowNanos());
  }

  @Override
  public double getAsDouble() {
    long now = loop.nowNanos();
    long last = readNanos.get();
    if (now - last >= FRESH_NANOS && readNanos.compareAndSet(last, now)) {
      loop.execute(() -> part = sinceLastCall.getAsDouble());
    }
    return part;
  }
}
