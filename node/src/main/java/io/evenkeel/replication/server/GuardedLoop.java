package io.evenkeel.replication.server;

import io.evenkeel.runtime.Loop;
import io.evenkeel.store.StoreException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Replication's view of its loop. Its tasks stop for good when told to, or when one finds the store
 * failing. Urgent work runs before each of them, so a queue of bulk writes cannot delay it.
 */
final class GuardedLoop implements Loop {
  private final Loop loop;
  private final Runnable urgent;
  private final Consumer<StoreException> onFailure;
  private boolean stopped;

  GuardedLoop(Loop loop, Runnable urgent, Consumer<StoreException> onFailure) {
    this.urgent = urgent;
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** Call on the loop. */
  void stop() {
    stopped = true;
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> run(task));
  }

  @Override
  public void executeHere(Runnable task) {
    loop.executeHere(() -> run(task));
  }

  @Override
  public void requireInLoop() {
    loop.requireInLoop();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> run(task));
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  private void run(Runnable task) {
    try {
      if (!stopped) {
        urgent.run();
        task.run();
      }
    } catch (StoreException e) {
      onFailure.accept(e);
    }
  }
}
