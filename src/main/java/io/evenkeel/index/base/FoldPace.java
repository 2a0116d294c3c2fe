package io.evenkeel.index.base;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Has a fold rest often, so that a search that shares its core never waits long. */
public final class FoldPace {
  /**
   * Rests keep a fold from holding a core for long. They are off while they are compared with a low
   * priority alone; turn them on where threads have no priorities. See journal/yielding.md.
   */
  private static final boolean RESTS = Boolean.getBoolean("evenkeel.foldsRest");

  private static final long WORK_NANOS = Duration.ofMillis(1).toNanos();
  private static final long REST_NANOS = 5 * WORK_NANOS;

  /** A fold calls after each listing or term, and the clock is dearer than a term. */
  private static final int CALLS_BETWEEN_LOOKS = 32;

  private final BooleanSupplier mayRest;
  private volatile boolean cancelled;
  private int calls;
  private long workingSinceNanos = System.nanoTime();

  public FoldPace(BooleanSupplier mayRest) {
    this.mayRest = mayRest;
  }

  /** One that never rests. */
  public static FoldPace full() {
    return new FoldPace(() -> false);
  }

  /** Makes the fold give up. Any thread may call it. */
  public void cancel() {
    cancelled = true;
  }

  /** Notes a short step of work. */
  void step() {
    steps(1);
  }

  void steps(int count) {
    calls += count;
    if (calls >= CALLS_BETWEEN_LOOKS) {
      look();
    }
  }

  /** Notes a long step, such as a write to the file. */
  void look() {
    calls = 0;
    if (cancelled) {
      throw new CancellationException();
    } else if (System.nanoTime() - workingSinceNanos >= WORK_NANOS) {
      if (RESTS && mayRest.getAsBoolean()) {
        LockSupport.parkNanos(REST_NANOS);
      }
      workingSinceNanos = System.nanoTime();
    }
  }
}
