package io.evenkeel.sim.scale;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * A loop on one simulated thread. It keeps its own timers, because nearly all are cancelled, and
 * millions of them would slow the world's queue.
 */
class PoolLoop implements Loop {
  private record Due(long nanos, long order, Runnable task) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final Scheduler scheduler;
  private final Pool thread;
  private final RandomGenerator random;
  private final NavigableSet<Due> timers = new TreeSet<>();

  /** When the world will ring, the soonest first. */
  private final Deque<Long> alarms = new ArrayDeque<>();

  private long order;

  PoolLoop(Scheduler scheduler, Pool thread, RandomGenerator random) {
    this.scheduler = scheduler;
    this.thread = thread;
    this.random = random;
  }

  @Override
  public long nowNanos() {
    return scheduler.nowNanos();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void executeHere(Runnable task) {
    thread.executeHere(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Runnable[] pending = {task};
    var due = new Due(nowNanos() + delay.toNanos(), order++, () -> pending[0].run());
    timers.add(due);
    setAlarm();
    return () -> {
      pending[0] = () -> {};
      timers.remove(due);
    };
  }

  private void setAlarm() {
    if (!timers.isEmpty() && (alarms.isEmpty() || timers.first().nanos < alarms.getFirst())) {
      alarms.push(timers.first().nanos);
      scheduler.after(timers.first().nanos - scheduler.world.nowNanos(), this::ring);
    }
  }

  private void ring() {
    alarms.pop();
    while (!timers.isEmpty() && timers.first().nanos <= nowNanos()) {
      thread.execute(timers.removeFirst().task);
    }
    setAlarm();
  }
}
