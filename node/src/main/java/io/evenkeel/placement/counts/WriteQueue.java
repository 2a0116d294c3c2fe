package io.evenkeel.placement.counts;

import io.evenkeel.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The counting loop's work for writes: claims to answer, and changes to count. Its tasks run in
 * order, but the loop's other tasks pass them. The teller's messages would otherwise get slower the
 * more writes wait for them. Thread-safe.
 */
public final class WriteQueue implements Executor {
  private final Loop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean working = new AtomicBoolean();

  public WriteQueue(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    work();
  }

  /** The task may wait until the loop wakes for something else. */
  public void executeUnhurried(Runnable task) {
    tasks.add(task);
    loop.executeUnhurried(() -> run(1));
  }

  /** No later task of the loop passes this one. */
  public void executeInTurn(Runnable task) {
    tasks.add(task);
    loop.execute(() -> run(tasks.size()));
  }

  private void work() {
    if (!tasks.isEmpty() && !working.getAndSet(true)) {
      loop.execute(
          () -> {
            run(1);
            working.set(false);
            work();
          });
    }
  }

  private void run(int most) {
    Runnable next;
    for (int ran = 0; ran < most && (next = tasks.poll()) != null; ran++) {
      next.run();
    }
  }
}
