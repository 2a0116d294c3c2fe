package io.evenkeel.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's time since boot. {@link System#nanoTime} stops while the machine is suspended, so by that
 * clock a server would wake to find its leases still running.
 */
public final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private static final int CLOCK_MONOTONIC_COARSE = 6;

  private static final MethodHandle CLOCK_GETTIME = function("clock_gettime");

  /** The length of the ticks by which the kernel dates what a socket receives. */
  public static final long TICK_NANOS = call(function("clock_getres"), CLOCK_MONOTONIC_COARSE);

  private BootClock() {}

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name) {
    return Linker.nativeLinker()
        .downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
            Linker.Option.critical(true));
  }

  static long nowNanos() {
    return call(CLOCK_GETTIME, CLOCK_BOOTTIME);
  }

  private static long call(MethodHandle function, int clock) {
    long[] secondsAndNanos = new long[2];
    int status;
    try {
      status = (int) function.invokeExact(clock, MemorySegment.ofArray(secondsAndNanos));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (status != 0) {
      throw new IllegalStateException("this system has no CLOCK_BOOTTIME; Evenkeel needs Linux");
    }
    return secondsAndNanos[0] * 1_000_000_000 + secondsAndNanos[1];
  }
}
