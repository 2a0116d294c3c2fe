package io.evenkeel.server;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells whether a busy server is still too cold to cover for a neighbour, so that the next machine
 * should not be stopped yet. An idle one never is, since no search would be held up, and none would
 * come to warm it. Any thread may ask. See journal/restarting.md.
 */
final class RunningIn {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** With fewer searches than this in a period, it has time for them however cold it is. */
  private static final int BUSY_SEARCHES = 50;

  /** A gap this long in a cold server's searches is no sign that clients have gone. */
  private static final int IDLE_PERIODS = 4;

  /** After 20 s of them, the rest of the compiling is not worth waiting for. */
  private static final int MOST_BUSY_PERIODS = 80;

  private final Loop loop;
  private final LongSupplier searches;
  private long searched;
  private int busyPeriods;
  private int idlePeriods = IDLE_PERIODS;
  private volatile boolean cold;

  RunningIn(Loop loop, LongSupplier searches) {
    this.loop = loop;
    this.searches = searches;
  }

  void start() {
    loop.schedule(PERIOD, this::look);
  }

  boolean isCold() {
    return cold;
  }

  private void look() {
    long before = searched;
    searched = searches.getAsLong();
    idlePeriods = searched - before < BUSY_SEARCHES ? Math.min(idlePeriods + 1, IDLE_PERIODS) : 0;
    boolean busy = idlePeriods < IDLE_PERIODS;
    busyPeriods += busy ? 1 : 0;
    boolean warm = searched >= CompilerPriority.WARM_SEARCHES || busyPeriods > MOST_BUSY_PERIODS;
    cold = busy && !warm;
    if (!warm) {
      start();
    }
  }
}
