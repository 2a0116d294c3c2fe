package io.evenkeel.replication.leases;

import io.evenkeel.replication.Timing;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** How much of this machine has been idle over the last several seconds. Confined to the loop. */
final class IdleAverage {
  private static final long READ_EVERY = 2 * Timing.SECOND;
  private static final double WEIGHT = 0.3;

  private final DoubleSupplier sinceLastCall;
  private long readNanos;
  private double part = Double.NaN;

  IdleAverage(DoubleSupplier sinceLastCall, long nowNanos) {
    this.sinceLastCall = sinceLastCall;
    readNanos = nowNanos;
  }

  /** Null if it is unknown. */
  @Nullable Integer percent(long nowNanos) {
    if (nowNanos - readNanos >= READ_EVERY) {
      readNanos = nowNanos;
      double read = sinceLastCall.getAsDouble();
      part = Double.isNaN(part) ? read : part + WEIGHT * (read - part);
    }
    return Double.isNaN(part) ? null : (int) (100 * part);
  }
}
