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
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private BootClock() {}

  static long nowNanos() {
    long[] secondsAndNanos = new long[2];
    int status;
    try {
      status =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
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
