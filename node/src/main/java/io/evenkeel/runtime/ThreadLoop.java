package io.evenkeel.runtime;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop on a thread of its own. A task that throws is reported to the thread's uncaught-exception
 * handler, which in a node ends the process: state left half changed must not go on answering.
 *
 * <p>One thread at a time has the <em>turn</em> to run tasks: the loop's own, or a <em>guest</em>
 * that found it idle in {@link #executeHere}.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

  /** A guest leaves further tasks to the loop's thread, and so gets back to its own work. */
  private static final int MOST_FOR_GUEST = 8;

  private static final int MOST_UNHURRIED = 16;

  /** A guest runs only brief ones: those from {@link #executeHere}, and those that it adds. */
  private record Task(Runnable work, boolean brief) {}

  private final ScheduledThreadPoolExecutor executor;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  // Guarded by this.
  private final Deque<Task> tasks = new ArrayDeque<>();
  private @Nullable Thread guest;

  /** Whether the loop's thread has the turn, or has been asked to take it. */
  private boolean summoned;

  private boolean closed;

  /** The thread that is running a task. It needs no lock: no other can read its own name here. */
  private @Nullable Thread running;

  public ThreadLoop(String name) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  @Override
  public long nowNanos() {
    return BootClock.nowNanos();
  }

  @Override
  public void execute(Runnable task) {
    if (add(task, 1)) {
      executor.execute(this::takeTurn);
    }
  }

  @Override
  public void executeUnhurried(Runnable task) {
    if (add(task, MOST_UNHURRIED)) {
      executor.execute(this::takeTurn);
    }
  }

  @Override
  public void executeHere(Runnable task) {
    if (!becomeGuest()) {
      if (add(new Task(task, /* brief= */ true), 1)) {
        executor.execute(this::takeTurn);
      }
      return;
    }
    try (var _ = Burst.begin()) {
      runInTurn(task);
      Runnable next;
      for (int ran = 1; ran < MOST_FOR_GUEST && (next = nextForGuest()) != null; ran++) {
        runInTurn(next);
      }
      if (leave()) {
        executor.execute(this::takeTurn);
      }
    }
  }

  /** Says whether the caller must summon the thread, which it should once so many tasks wait. */
  private synchronized boolean add(Runnable task, int enough) {
    return add(new Task(task, Thread.currentThread().equals(guest)), enough);
  }

  private synchronized boolean add(Task task, int enough) {
    if (!closed) {
      tasks.add(task);
    }
    return summons(enough);
  }

  private synchronized boolean summons(int enough) {
    boolean summons = !summoned && guest == null && tasks.size() >= enough;
    summoned |= summons;
    return summons;
  }

  private synchronized boolean becomeGuest() {
    boolean idle = !closed && !summoned && guest == null && tasks.isEmpty();
    guest = idle ? Thread.currentThread() : guest;
    return idle;
  }

  private synchronized @Nullable Runnable nextForGuest() {
    Task first = tasks.peek();
    return first != null && first.brief ? tasks.remove().work : null;
  }

  /** Says whether the guest must summon the thread. */
  private synchronized boolean leave() {
    guest = null;
    wakeCloser();
    return summons(1);
  }

  /** Runs the tasks that wait. Those that they add come after the timers that are due by then. */
  private void takeTurn() {
    for (int left = waiting(); left > 0; left--) {
      runInTurn(next());
    }
    if (endTurn()) {
      executor.execute(this::takeTurn);
    }
  }

  private synchronized int waiting() {
    return tasks.size();
  }

  private synchronized Runnable next() {
    return tasks.remove().work;
  }

  /** Says whether another turn must follow. */
  private synchronized boolean endTurn() {
    summoned = !tasks.isEmpty();
    wakeCloser();
    return summoned;
  }

  private synchronized void wakeCloser() {
    if (closed) {
      notifyAll();
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    // The timer may be cancelled while its task waits behind others.
    var cancelled = new AtomicBoolean();
    Runnable unlessCancelled =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    Runnable due =
        () -> {
          if (add(unlessCancelled, 1)) {
            takeTurn();
          }
        };
    var scheduled = executor.schedule(due, delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> {
      cancelled.set(true);
      scheduled.cancel(false);
    };
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** The failure is logged too, since a future's callback would swallow it. */
  @Override
  public void requireInLoop() {
    if (!Thread.currentThread().equals(running)) {
      var failure = new IllegalStateException("Called from outside the loop");
      LOG.error("Refused a call on the wrong thread. This is a bug.", failure);
      throw failure;
    }
  }

  private void runInTurn(Runnable task) {
    running = Thread.currentThread();
    run(task);
    running = null;
  }

  static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  /** Drops the timers, and waits for the tasks that are due. Not for use from the loop itself. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (summons(1)) {
        executor.execute(this::takeTurn);
      }
      try {
        while (summoned || guest != null) {
          wait();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    executor.close();
  }
}
