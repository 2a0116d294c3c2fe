package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import java.time.Duration;

/**
 * The timetable of a graceful shutdown. A server first gives notice: it goes on serving, and closes
 * each connection after a response. Then it refuses new requests, then it tells the writes that are
 * still running to stop and report, and then it gives up. Any thread may ask.
 */
public final class Departure {
  /** Time for a load balancer to see that the server is not ready. */
  static final Duration NOTICE = Duration.ofSeconds(5);

  static final Duration LAST_WRITE = Duration.ofSeconds(18);
  static final Duration LIMIT = Duration.ofSeconds(20);

  /** A server that has had no request for this long has nobody to give notice to. */
  private static final Duration QUIET = Duration.ofMillis(500);

  private final Clock clock;
  private volatile long beganNanos;
  private volatile long requestNanos;
  private volatile boolean begun;

  public Departure(Clock clock) {
    this.clock = clock;
  }

  void begin() {
    beganNanos = clock.nowNanos();
    requestNanos = beganNanos;
    begun = true;
  }

  public boolean hasBegun() {
    return begun;
  }

  /** Ends soon enough for a long write to answer with what it has done. */
  public Permit permit() {
    return () -> isPast(LAST_WRITE) ? Permit.State.ENDED : Permit.State.HOLDS;
  }

  /** Throws a 503 once the notice has run out. */
  void admit() {
    if (isPast(NOTICE)) {
      throw new ApiException(
          503, "node_closed_exception", "this router is stopping; send the request to another");
    }
    if (begun) {
      requestNanos = clock.nowNanos();
    }
  }

  boolean hasGivenNotice() {
    return isPast(NOTICE) || clock.nowNanos() - requestNanos >= QUIET.toNanos();
  }

  boolean isOverdue() {
    return isPast(LIMIT);
  }

  private boolean isPast(Duration time) {
    return begun && clock.nowNanos() - beganNanos >= time.toNanos();
  }
}
