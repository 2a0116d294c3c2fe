package io.evenkeel.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Runs tasks one at a time, in the order given. A task must not block. */
public interface Loop extends Clock, Executor {
  /** A task that has not run yet. */
  @FunctionalInterface
  interface Timer {
    void cancel();
  }

  /**
   * As {@link #execute}, but if the loop is idle the caller may run the task at once, and the tasks
   * that it adds. That spares waking a thread, which costs more than most tasks do. So they must
   * all be brief, and the caller must hold no lock.
   */
  default void executeHere(Runnable task) {
    execute(task);
  }

  /** As {@link #execute}, but the task may wait until the loop wakes for something else. */
  default void executeUnhurried(Runnable task) {
    execute(task);
  }

  /**
   * Throws unless the caller is one of this loop's tasks. A class that is confined to the loop
   * calls it before it changes anything. A simulated loop shares the only thread, so it checks
   * nothing.
   */
  default void requireInLoop() {}

  /** Runs the task once, no sooner than the delay. */
  Timer schedule(Duration delay, Runnable task);

  /** Completes on this loop, no sooner than the delay. */
  default CompletableFuture<Void> after(Duration delay) {
    var due = new CompletableFuture<Void>();
    schedule(delay, () -> due.complete(null));
    return due;
  }

  /** The source of every random choice. Use it only from this loop's tasks. */
  RandomGenerator random();

  /** Runs the task a period from now and a period after each run, until the loop ends. */
  default void every(Duration period, Runnable task) {
    schedule(
        period,
        () -> {
          try {
            task.run();
          } finally {
            every(period, task);
          }
        });
  }
}
