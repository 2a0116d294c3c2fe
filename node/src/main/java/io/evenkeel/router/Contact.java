package io.evenkeel.router;

import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Whether a router has stayed in touch with most of the coordinators, or most of some group. No one
 * machine or zone has either. A router that has not may have been cut off from its clients too. The
 * close of a client that gave up meanwhile comes late or never, so no request from before the
 * silence may change anything after it. One thread ticks, and any may ask.
 */
final class Contact {
  static final Duration TICK = Duration.ofMillis(100);
  static final Duration SILENCE = Duration.ofSeconds(2);
  static final Duration LOST = Duration.ofSeconds(10);

  /** After so long without word it asks the coordinators, and after twice as long groups too. */
  private static final Duration QUIET = Duration.ofMillis(200);

  /** A gap of this length may be a cut too, and holds requests up. */
  private static final Duration GAP = Duration.ofMillis(700);

  /** TCP doubles its pauses, so it resends within a cut's length of its end, and this much. */
  private static final Duration FIRST_RESEND = Duration.ofMillis(300);

  /** Asks some nodes, and gives for each whether it answers. */
  interface Poll extends Supplier<List<CompletableFuture<Boolean>>> {}

  private final Clock clock;
  private final Poll coordinators;
  private final Poll someGroup;
  private final AtomicBoolean heard = new AtomicBoolean();
  private volatile long heardNanos;

  /** The last time that was seen to end a whole silence. */
  private volatile long silentNanos;

  /** The same for a gap, and when any close that was lost in it has come. */
  private volatile long gapNanos;

  private volatile long clearNanos;

  Contact(Clock clock, Poll coordinators, Poll someGroup) {
    this.clock = clock;
    this.coordinators = coordinators;
    this.someGroup = someGroup;
    heardNanos = clock.nowNanos();
    silentNanos = heardNanos;
    gapNanos = heardNanos;
    clearNanos = heardNanos;
  }

  void tick() {
    boolean news = heard.getAndSet(false);
    long now = clock.nowNanos();
    if (now - heardNanos >= SILENCE.toNanos()) {
      silentNanos = now;
    }
    if (now - heardNanos >= GAP.toNanos()) {
      long gap = Math.min(now - heardNanos, SILENCE.toNanos());
      clearNanos = now + gap + FIRST_RESEND.toNanos();
      gapNanos = now;
    }
    if (news) {
      heardNanos = now;
    }
    if (now - heardNanos >= QUIET.toNanos()) {
      listenForMost(coordinators.get());
    }
    if (now - heardNanos >= 2 * QUIET.toNanos()) {
      listenForMost(someGroup.get());
    }
  }

  private void listenForMost(List<CompletableFuture<Boolean>> answers) {
    var count = new AtomicInteger();
    for (CompletableFuture<Boolean> answer : answers) {
      answer.thenAccept(
          came -> {
            if (came && 2 * count.incrementAndGet() > answers.size()) {
              heard.set(true);
            }
          });
    }
  }

  /** Whether the silence has gone on so long that clients should use another router. */
  boolean isLost() {
    return clock.nowNanos() - heardNanos >= LOST.toNanos();
  }

  /**
   * Whether a request that is about to begin has lain here through a gap, as in a frozen router's
   * socket. Its names may have come to mean other things, and a proxy may be hiding its close.
   */
  boolean hasHeld(Arrived request) {
    long dueNanos = request.earliestNanos() + GAP.toNanos();
    long lastHeard = heardNanos;
    long now = clock.nowNanos();
    long lastInGap = now - lastHeard >= GAP.toNanos() ? now : gapNanos;
    return lastInGap - dueNanos >= 0;
  }

  /** The permit of a request of that age. It ends once a whole silence has passed within it. */
  Permit permit(Duration age) {
    long startNanos = clock.nowNanos() - age.toNanos();
    return () -> {
      long lastHeard = heardNanos;
      long silent = silentNanos;
      if (silent - startNanos >= SILENCE.toNanos()) {
        return Permit.State.ENDED;
      }
      long now = clock.nowNanos();
      boolean inGap = now - Math.max(lastHeard, startNanos) >= GAP.toNanos();
      boolean afterGap = gapNanos - startNanos >= GAP.toNanos() && now - clearNanos < 0;
      return inGap || afterGap ? Permit.State.SUSPENDED : Permit.State.HOLDS;
    };
  }
}
