package io.evenkeel.server;

import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Decides when compiling becomes background work. A cold server's searches wait for the compiler.
 * Once their own code is compiled, they only compete with it, though it has minutes of work left on
 * code that runs less often. See journal/restarting.md.
 */
final class CompilerPriority {
  /** A router's rehearsal sends a few more than this. */
  private static final long WARM_SEARCHES = 25_000;

  private static final Duration PERIOD = Duration.ofMillis(500);

  /**
   * On a slow machine a rehearsal runs out of time first, after 20 s. So a server is also warm once
   * it has been searched busily for this many periods.
   */
  private static final int WARM_PERIODS = 30;

  private static final long SEARCHES_IN_BUSY_PERIOD = 20;

  /** A process has one compiler, however many runs of the server it sees. */
  private static final AtomicBoolean LOWERED = new AtomicBoolean();

  private final Loop loop;
  private final LongSupplier searches;
  private final Runnable lower;
  private long answeredBefore;
  private int busyPeriods;

  private CompilerPriority(Loop loop, LongSupplier searches, Runnable lower) {
    this.loop = loop;
    this.searches = searches;
    this.lower = lower;
  }

  static void lowerOnceWarm(Loop loop, LongSupplier searches) {
    lowerOnceWarm(
        loop,
        searches,
        () -> {
          if (!LOWERED.getAndSet(true)) {
            Background.addCompiler();
          }
        });
  }

  static void lowerOnceWarm(Loop loop, LongSupplier searches, Runnable lower) {
    new CompilerPriority(loop, searches, lower).review();
  }

  private void review() {
    long answered = searches.getAsLong();
    busyPeriods += answered - answeredBefore >= SEARCHES_IN_BUSY_PERIOD ? 1 : 0;
    answeredBefore = answered;
    if (answered >= WARM_SEARCHES || busyPeriods >= WARM_PERIODS) {
      lower.run();
    } else {
      loop.schedule(PERIOD, this::review);
    }
  }
}
