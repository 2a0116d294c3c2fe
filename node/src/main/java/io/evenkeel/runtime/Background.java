package io.evenkeel.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a thread give way to all others when cores are short. Java's own priorities do nothing on
 * Linux, where each thread has a nice value of its own. Elsewhere this does nothing.
 */
public final class Background {
  private static final Logger LOG = LoggerFactory.getLogger(Background.class);

  /** Such a thread gets a tenth of a core that it shares with one other. */
  private static final int NICENESS = 10;

  /** The C library's PRIO_PROCESS, which on Linux names one thread. */
  private static final int BY_ID = 0;

  /**
   * However nice it is, a thread keeps its core to the end of its slice, unless the one that wakes
   * has a shorter slice. The usual one is at most 3 ms. Linux heeds this from 6.12 on.
   */
  private static final long SLICE_NANOS = 4_000_000;

  /** The number of sched_setattr, which most C libraries lack, by processor. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  private Background() {}

  /** Makes daemon threads of that name, which give way. */
  public static ThreadFactory threads(String name) {
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  enter();
                  task.run();
                });
  }

  /**
   * Makes the calling thread give way, for the rest of its life. Threads that it starts inherit
   * that, so it must start none that others wait for.
   */
  public static void enter() {
    lower(0);
  }

  /**
   * Makes the JVM's optimizing compiler give way. Whenever a server does something for the first
   * time, such as taking a copy, that compiler wants a whole core for seconds. Call this once, when
   * the code that matters most has been compiled.
   */
  public static void addCompiler() {
    for (File thread : requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        if (Files.readString(thread.toPath().resolve("comm")).startsWith("C2 Compiler")) {
          lower(Integer.parseInt(thread.getName()));
        }
      } catch (IOException _) {
        // That thread has ended.
      }
    }
  }

  /** Takes a thread's id in the kernel, or 0 for the caller. */
  private static void lower(int thread) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try {
      int now = (int) libc("getpriority", JAVA_INT, JAVA_INT).invokeExact(BY_ID, thread);
      var _ =
          (int)
              libc("setpriority", JAVA_INT, JAVA_INT, JAVA_INT)
                  .invokeExact(BY_ID, thread, now + NICENESS);
      lengthenSlice(thread, now + NICENESS);
    } catch (Throwable failure) {
      LOG.warn("A thread's priority could not be lowered", failure);
    }
  }

  private static void lengthenSlice(int thread, int niceness) throws Throwable {
    Long number = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      // struct sched_attr: its size first, the niceness at 16 and the slice at 24. The rest is 0.
      MemorySegment attributes = arena.allocate(JAVA_LONG, 6);
      attributes.set(JAVA_INT, 0, (int) attributes.byteSize());
      attributes.set(JAVA_INT, 16, niceness);
      attributes.set(JAVA_LONG, 24, SLICE_NANOS);
      var _ =
          (int)
              libc("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG)
                  .invokeExact(number.longValue(), (long) thread, attributes, 0L);
    }
  }

  private static MethodHandle libc(String function, MemoryLayout... parameters) {
    return Libc.function(function, FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
