package io.evenkeel.router;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Whether a router has stayed in touch with the other nodes. One that has not may have been cut off
 * from its clients too. The close of a client that gave up meanwhile comes late or never, so no
 * request from before the silence may change anything after it. One thread ticks, and any may ask.
 */
final class Contact {
  static final Duration TICK = Duration.ofMillis(100);
  static final Duration SILENCE = Duration.ofSeconds(2);

  /** Just over the time between two checks of the coordinators, whose answers usually do. */
  private static final Duration QUIET = Duration.ofMillis(1200);

  private final Clock clock;
  private final BooleanSupplier heard;
  private final Runnable ping;
  private volatile long heardNanos;

  /** The last time that was seen to end a whole silence. */
  private volatile long silentNanos;

  /**
   * Starts in touch.
   *
   * @param heard whether any node's message has come since it was last asked
   * @param ping asks some server for a message
   */
  Contact(Clock clock, BooleanSupplier heard, Runnable ping) {
    this.clock = clock;
    this.heard = heard;
    this.ping = ping;
    heardNanos = clock.nowNanos();
    silentNanos = heardNanos;
  }

  void tick() {
    boolean news = heard.getAsBoolean();
    long now = clock.nowNanos();
    if (now - heardNanos >= SILENCE.toNanos()) {
      silentNanos = now;
    }
    if (news) {
      heardNanos = now;
    } else if (now - heardNanos >= QUIET.toNanos()) {
      ping.run();
    }
  }

  /** The permit of a request that starts now. It ends once a whole silence has passed within it. */
  Permit permit() {
    long startNanos = clock.nowNanos();
    return () -> {
      long lastHeard = heardNanos;
      long silent = silentNanos;
      if (silent - startNanos >= SILENCE.toNanos()) {
        return Permit.State.ENDED;
      }
      // After a stall, the tick that will end it may have yet to run.
      return clock.nowNanos() - Math.max(lastHeard, startNanos) >= SILENCE.toNanos()
          ? Permit.State.IN_DOUBT
          : Permit.State.HOLDS;
    };
  }
}
