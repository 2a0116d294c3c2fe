package io.evenkeel.forward;

import java.time.Duration;

/** Whether one forwarder is answering. While replies flow through it, it is never pinged. */
final class Pulse {
  private static final long QUIET_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PING_AGAIN_NANOS = Duration.ofMillis(500).toNanos();

  private long nextPingNanos;
  private long pingedNanos;
  private boolean owesPong;

  Pulse(long nowNanos) {
    nextPingNanos = nowNanos;
  }

  /** Whether to ping it now. If so, it owes an answer from then on. */
  boolean takePing(long nowNanos) {
    if (nowNanos - nextPingNanos < 0) {
      return false;
    }
    owesSince(nowNanos);
    nextPingNanos = nowNanos + PING_AGAIN_NANOS;
    return true;
  }

  void owesSince(long nanos) {
    if (!owesPong || nanos - pingedNanos < 0) {
      pingedNanos = nanos;
    }
    owesPong = true;
  }

  void heard(long nowNanos) {
    owesPong = false;
    nextPingNanos = nowNanos + QUIET_NANOS;
  }

  long silentNanos(long nowNanos) {
    return owesPong ? nowNanos - pingedNanos : 0;
  }
}
