package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The memory and time that rendering one response may take. A read is refused when it runs out of
 * either, or when its client has left. A write has been applied by then and must be reported, so it
 * is only counted. For the rendering thread, apart from {@link #cancel}.
 */
final class RenderBudget {
  private static final long TURN_NANOS = Duration.ofMillis(1).toNanos();

  /** A rendering is long after this many turns, which a highlighted page of ten never takes. */
  private static final int FREE_TURNS = 10;

  private static final SlowLane LONG_RENDERINGS =
      new SlowLane(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private final MemoryBudget.Claim claim;
  private final Duration limit;
  private final boolean refusable;
  private long startNanos;
  private long turnStartNanos;
  private int turns;
  private volatile boolean cancelled;

  RenderBudget(MemoryBudget.Claim claim, Duration limit, boolean refusable) {
    this.claim = claim;
    this.limit = limit;
    this.refusable = refusable;
  }

  void start() {
    startNanos = System.nanoTime();
    turnStartNanos = startNanos;
  }

  void cancel() {
    cancelled = true;
    if (refusable) {
      claim.abandon();
    }
  }

  void takeBytes(int bytes) {
    if (refusable) {
      claim.add(bytes);
    } else {
      claim.addRegardless(bytes);
    }
  }

  /**
   * Called between steps. Nothing preempts a virtual thread, so here it lets others have a turn.
   */
  void checkTime() {
    if (!Thread.currentThread().isVirtual()) {
      return; // Only quick responses are rendered elsewhere.
    }
    long now = System.nanoTime();
    if (refusable && (cancelled || now - startNanos > limit.toNanos())) {
      throw new ApiException(
          408,
          "timeout_exception",
          "the response was not ready within " + limit.toSeconds() + " seconds; ask for less");
    }
    if (now - turnStartNanos > TURN_NANOS) {
      giveWay();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread's yield does hand over its carrier.
  private void giveWay() {
    boolean isLong = refusable && ++turns > FREE_TURNS;
    long waitNanos = isLong ? LONG_RENDERINGS.book(TURN_NANOS, System.nanoTime()) : 0;
    if (waitNanos > 0) {
      LockSupport.parkNanos(waitNanos);
    } else {
      Thread.yield();
    }
    turnStartNanos = System.nanoTime();
  }

  /** The error for a response past the limit on size. */
  ApiException tooLong(int maxBytes) {
    String reason = "the response would be larger than " + maxBytes + " bytes; ";
    return refusable
        ? ApiException.badRequest(reason + "ask for fewer listings or fields")
        : new ApiException(
            500, "write_outcome_unknown_exception", reason + "the writes may be applied");
  }
}
