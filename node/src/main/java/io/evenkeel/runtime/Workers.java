package io.evenkeel.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order of arrival, on as few threads as keep up. A task goes to the thread that was
 * busy last, whose working memory is still in the processor's cache, and the others end and free
 * theirs. The JDK's pool would take all its threads in turn. Thread-safe.
 */
public final class Workers implements Executor, AutoCloseable {
  private final ThreadFactory factory;
  private final Runnable onStart;
  private final int most;
  private final long patienceNanos;
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<Runnable> tasks = new ArrayDeque<>();

  /** What each idle thread waits on, the newest first. */
  private final Deque<Condition> idle = new ArrayDeque<>();

  private int threads;
  private boolean closed;

  /** A thread ends once it has been idle for {@code patience}. */
  public Workers(String name, int most, Duration patience) {
    this(name, most, patience, () -> {});
  }

  /** Each thread first runs {@code onStart}. */
  public Workers(String name, int most, Duration patience, Runnable onStart) {
    this.factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    this.onStart = onStart;
    this.most = most;
    this.patienceNanos = patience.toNanos();
  }

  /** Drops the task if this is closed. */
  @Override
  public void execute(Runnable task) {
    lock.lock();
    try {
      if (closed) {
        return;
      }
      tasks.add(task);
      if (!idle.isEmpty()) {
        idle.pop().signal();
      } else if (threads < most) {
        factory.newThread(this::work).start();
        threads++;
      }
    } finally {
      lock.unlock();
    }
  }

  private void work() {
    onStart.run();
    Condition woken = lock.newCondition();
    for (Runnable task = next(woken); task != null; task = next(woken)) {
      ThreadLoop.run(task);
    }
  }

  /** Null tells the thread to end, and it is then no longer counted. */
  private @Nullable Runnable next(Condition woken) {
    lock.lock();
    try {
      long leftNanos = patienceNanos;
      while (tasks.isEmpty() && !closed && leftNanos > 0) {
        idle.push(woken);
        leftNanos = await(woken, leftNanos);
        idle.remove(woken);
      }
      threads -= tasks.isEmpty() ? 1 : 0;
      return tasks.poll();
    } finally {
      lock.unlock();
    }
  }

  /** An interrupt is not kept, as it would close the files that the next task reads. */
  @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
  private static long await(Condition woken, long nanos) {
    try {
      return woken.awaitNanos(nanos);
    } catch (InterruptedException _) {
      return 0;
    }
  }

  /** The tasks that it has taken still run. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      idle.forEach(Condition::signal);
    } finally {
      lock.unlock();
    }
  }
}
