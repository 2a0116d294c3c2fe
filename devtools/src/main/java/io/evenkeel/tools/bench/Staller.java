package io.evenkeel.tools.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.evenkeel.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Stops and continues processes by signals until it is closed, or this process ends. */
final class Staller implements AutoCloseable {
  private static final MethodHandle KILL =
      Libc.function("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  private final List<Thread> threads;
  private final Thread atExit = new Thread(this::end);

  Staller(Map<ProcessHandle, Stalls> stalls) {
    threads =
        stalls.entrySet().stream()
            .map(each -> Thread.ofPlatform().unstarted(() -> stall(each.getKey(), each.getValue())))
            .toList();
    Runtime.getRuntime().addShutdownHook(atExit);
    threads.forEach(Thread::start);
  }

  private static void stall(ProcessHandle process, Stalls stalls) {
    try {
      while (true) {
        Stalls.Beat beat = stalls.next();
        Thread.sleep(Duration.ofNanos(beat.runNanos()));
        signal(process, SIGSTOP);
        Thread.sleep(Duration.ofNanos(beat.stopNanos()));
        signal(process, SIGCONT);
      }
    } catch (InterruptedException closed) {
      signal(process, SIGCONT);
    }
  }

  /** The handle tells its process from a later one with the same pid. */
  private static void signal(ProcessHandle process, int signal) {
    if (process.isAlive()) {
      Libc.call(KILL, (int) process.pid(), signal);
    }
  }

  private void end() {
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    end();
    Runtime.getRuntime().removeShutdownHook(atExit);
  }
}
