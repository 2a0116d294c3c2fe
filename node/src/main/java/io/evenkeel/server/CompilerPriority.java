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
  static final long WARM_SEARCHES = 25_000;

  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A process has one compiler, however many runs of the server it sees. */
  private static final AtomicBoolean LOWERED = new AtomicBoolean();

  private CompilerPriority() {}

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
    if (searches.getAsLong() >= WARM_SEARCHES) {
      lower.run();
    } else {
      loop.schedule(PERIOD, () -> lowerOnceWarm(loop, searches, lower));
    }
  }
}
