package io.evenkeel.http;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Renders small responses. Answers come a frame at a time, microseconds apart, and a thread that
 * was woken for each would spend a quarter of its time on that. So when it runs out of work it
 * first naps, during which nobody wakes it, and only then sleeps. Thread-safe.
 */
final class RenderThread implements Executor, AutoCloseable {
  /** Shorter than a lone client's round trip, so that one never meets a nap. */
  private static final long NAP_NANOS = 300_000;

  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(2);

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final Thread thread;
  private volatile boolean closed;

  RenderThread(String name) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::work);
    thread.start();
  }

  /**
   * Runs the task at once if this thread is the caller, or has been closed: a task may give back
   * something that outlives this server, such as a search's admission. It must not throw.
   */
  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread().equals(thread)) {
      task.run();
      return;
    }
    tasks.add(task);
    if (closed) {
      runTasks();
    } else if (asleep.get() && asleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  private void runTasks() {
    for (Runnable task; (task = tasks.poll()) != null; ) {
      task.run();
    }
  }

  private void work() {
    while (!closed || !tasks.isEmpty()) {
      runTasks();
      LockSupport.parkNanos(NAP_NANOS);
      asleep.set(true);
      if (tasks.isEmpty() && !closed) {
        LockSupport.park();
      }
      asleep.set(false);
    }
  }

  /** Waits a little for the tasks that it has taken. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      var _ = thread.join(CLOSING_PATIENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
