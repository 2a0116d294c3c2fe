package io.evenkeel.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * The JDK's clocks, pauses, threads and chance, for code that has no {@link Loop} to take them
 * from. On a real node each method is the JDK call that it names. A simulator binds its own to the
 * threads of each of its nodes. Thread-safe.
 */
public final class Platform {
  /** What stands in for the JDK on a simulated node. */
  public interface Simulated extends Loop {
    void parkNanos(long nanos);

    /** Runs the task on a thread that may block. */
    void spawn(Runnable task);
  }

  public static final ScopedValue<Simulated> SIMULATED = ScopedValue.newInstance();

  /** Apart, so that a command which measures no thread does not load the management classes. */
  private static final class Meter {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  private Platform() {}

  /** {@link System#nanoTime}. */
  public static long nanoTime() {
    return SIMULATED.isBound() ? SIMULATED.get().nowNanos() : System.nanoTime();
  }

  /** {@link ThreadMXBean#getCurrentThreadCpuTime}. */
  public static long threadCpuNanos() {
    return SIMULATED.isBound() ? nanoTime() : Meter.THREADS.getCurrentThreadCpuTime();
  }

  /** {@link LockSupport#parkNanos(long)}. */
  public static void parkNanos(long nanos) {
    if (SIMULATED.isBound()) {
      SIMULATED.get().parkNanos(nanos);
    } else {
      LockSupport.parkNanos(nanos);
    }
  }

  /** {@link CompletableFuture#completeOnTimeout}. */
  public static <T> CompletableFuture<T> orElse(
      CompletableFuture<T> future, T value, Duration time) {
    if (!SIMULATED.isBound()) {
      return future.completeOnTimeout(value, time.toNanos(), NANOSECONDS);
    }
    SIMULATED.get().schedule(time, () -> future.complete(value));
    return future;
  }

  /** Completes after that time, on a thread that must not be blocked. */
  public static CompletableFuture<?> after(Duration time) {
    return orElse(new CompletableFuture<>(), true, time);
  }

  /** {@link ThreadLocalRandom#current}. */
  public static RandomGenerator random() {
    return SIMULATED.isBound() ? SIMULATED.get().random() : ThreadLocalRandom.current();
  }

  /** The executor itself, which must give each task a thread at once. */
  public static Executor threads(Executor real) {
    return SIMULATED.isBound() ? SIMULATED.get()::spawn : real;
  }
}
