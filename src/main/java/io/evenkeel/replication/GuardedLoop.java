package io.evenkeel.replication;

import io.evenkeel.runtime.Loop;
import io.evenkeel.store.StoreException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A loop whose tasks stop for good when told to, or when one of them finds the store failing. */
final class GuardedLoop implements Loop {
  private final Loop loop;
  private final Consumer<StoreException> onFailure;
  private boolean stopped;

  GuardedLoop(Loop loop, Consumer<StoreException> onFailure) {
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
        task.run();
      }
    } catch (StoreException e) {
      onFailure.accept(e);
    }
  }
}
