package io.evenkeel.sim.scale;

import io.evenkeel.runtime.Repeat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** Simulated threads that take tasks from one queue, and run them on a machine's cores. */
final class Pool implements Executor {
  static final int USUAL = 1;

  /** A background thread gets a tenth of a core that it shares. */
  static final int BACKGROUND = 10;

  /** The CPU time that its threads have had since this was last reset. */
  long busyNanos;

  long wakeUps;

  private final Machine machine;
  private final Scheduler scheduler;
  private final int niceness;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final Deque<Worker> idle = new ArrayDeque<>();

  Pool(Machine machine, int threads, int niceness) {
    this.machine = machine;
    this.niceness = niceness;
    scheduler = machine.scheduler;
    while (idle.size() < threads) {
      idle.add(new Worker());
    }
  }

  @Override
  public void execute(Runnable task) {
    scheduler.afterTask(
        () -> {
          tasks.add(task);
          wakeIfNeeded();
        });
  }

  /** If a thread is idle, the running task takes its place for as long as it lasts itself. */
  void executeHere(Runnable task) {
    if (idle.isEmpty() || !scheduler.inTask()) {
      execute(task);
      return;
    }
    Worker replaced = idle.pop();
    task.run();
    scheduler.afterTask(
        () -> {
          idle.push(replaced);
          wakeIfNeeded();
        });
  }

  private void wakeIfNeeded() {
    if (!idle.isEmpty() && !tasks.isEmpty()) {
      Worker thread = idle.pop();
      thread.next = tasks.remove();
      thread.owedNanos = (long) (machine.slowness() * scheduler.nanos(Cost.WAKE_UP));
      wakeUps++;
      machine.wake(thread);
    }
  }

  /** One thread. */
  final class Worker {
    /** The CPU time that it has had, weighted by its niceness. */
    long fairNanos;

    private final List<Runnable> effects = new ArrayList<>();
    private Runnable next;

    /** The task of which it has taken a step, if there are more. */
    private Repeat rest;

    private long owedNanos;

    /** Returns for how long it keeps the core. */
    long beginSlice(long mostNanos) {
      Runnable task = next;
      next = null;
      if (task instanceof Repeat repeat) {
        task = () -> rest = repeat.step().getAsBoolean() ? repeat : null;
      }
      if (task != null) {
        owedNanos += scheduler.run(task, machine.slowness(), effects);
      }
      long nanos = Math.min(owedNanos, mostNanos);
      owedNanos -= nanos;
      busyNanos += nanos;
      fairNanos += nanos * niceness;
      return nanos;
    }

    /** Returns whether it wants a core again. */
    boolean endSlice() {
      if (owedNanos > 0) {
        return true;
      }
      effects.forEach(Runnable::run);
      effects.clear();
      next = rest != null ? rest : tasks.poll();
      if (next == null) {
        idle.push(this);
      }
      return next != null;
    }
  }
}
