package io.evenkeel.tools.simulate;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Receivers;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The loop and network of a node that reaches only itself, and runs only when it is told to. */
final class LoneNode extends Receivers implements Loop {
  private record Due(long nanos, long order, Runnable task) {}

  private final Address self;
  private final RandomGenerator random;
  private final NavigableSet<Due> tasks =
      new TreeSet<>(Comparator.comparingLong(Due::nanos).thenComparingLong(Due::order));
  private long nowNanos;
  private long order;

  LoneNode(Address self, RandomGenerator random, long nowNanos) {
    this.self = self;
    this.random = random;
    this.nowNanos = nowNanos;
  }

  void runUntil(long nanos) {
    while (!tasks.isEmpty() && tasks.first().nanos <= nanos) {
      nowNanos = tasks.first().nanos;
      tasks.removeFirst().task.run();
    }
    nowNanos = nanos;
  }

  /** The model's leaders call it from several threads, between runs. */
  @Override
  public synchronized Timer schedule(Duration delay, Runnable task) {
    var due = new Due(nowNanos + delay.toNanos(), order++, task);
    tasks.add(due);
    return () -> cancel(due);
  }

  private synchronized void cancel(Due due) {
    tasks.remove(due);
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void send(Address to, Message message) {
    if (to.equals(self)) {
      execute(() -> deliver(self, message));
    }
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Address self() {
    return self;
  }
}
