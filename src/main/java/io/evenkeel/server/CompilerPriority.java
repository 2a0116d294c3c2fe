package io.evenkeel.server;

import io.evenkeel.runtime.Background;
import io.evenkeel.runtime.Loop;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Decides when compiling becomes background work. A cold server's searches wait for the compiler,
 * and a warm one's only compete with it. A server is warm once it has been searched a lot and the
 * compiler has then had little to do for a while.
 */
final class CompilerPriority {
  private static final long WARM_SEARCHES = 100_000;
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration LITTLE_WORK = PERIOD.dividedBy(10);

  /** A process has one compiler, however many runs of the server it sees. */
  private static final AtomicBoolean LOWERED = new AtomicBoolean();

  private CompilerPriority() {}

  static void lowerOnceWarm(Loop loop, LongSupplier searches) {
    lowerOnceWarm(
        loop,
        searches,
        CompilerPriority::compiledMillis,
        () -> {
          if (!LOWERED.getAndSet(true)) {
            Background.addCompiler();
          }
        });
  }

  static void lowerOnceWarm(
      Loop loop, LongSupplier searches, LongSupplier compiledMillis, Runnable lower) {
    boolean searched = searches.getAsLong() >= WARM_SEARCHES;
    long before = searched ? compiledMillis.getAsLong() : 0;
    loop.schedule(
        PERIOD,
        () -> {
          if (searched && compiledMillis.getAsLong() - before <= LITTLE_WORK.toMillis()) {
            lower.run();
          } else {
            lowerOnceWarm(loop, searches, compiledMillis, lower);
          }
        });
  }

  private static long compiledMillis() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return compiler == null ? 0 : compiler.getTotalCompilationTime();
  }
}
