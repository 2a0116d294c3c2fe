package io.evenkeel.runtime;

import java.io.IOException;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;

/**
 * Spreads a loop over the node's cores. The caller takes part, and all loops share one helper for
 * each further core, so a loop may be inside another. Thread-safe.
 */
public final class Parallel {
  private static final Semaphore IDLE = new Semaphore(SystemThreads.CORES - 1);
  private static final Executor HELPERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("parallel").daemon().factory());

  private Parallel() {}

  /** How many items are worked on at once, at most. */
  public static int width() {
    return Platform.SIMULATED.isBound() ? 1 : SystemThreads.CORES;
  }

  /**
   * Does what a for loop would, in any order. After a failure no further item is begun, and it is
   * thrown once the others have ended.
   */
  public static <T> void forEach(Collection<T> items, IOConsumer<T> action) throws IOException {
    Queue<T> left = new ConcurrentLinkedQueue<>(items);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    Runnable work =
        () -> {
          try {
            for (T item = left.poll(); item != null; item = left.poll()) {
              action.accept(item);
            }
          } catch (Throwable e) {
            left.clear();
            failures.add(e);
          }
        };
    var ended = new Semaphore(0);
    int helpers = 0;
    for (; helpers < Math.min(width(), items.size()) - 1 && IDLE.tryAcquire(); helpers++) {
      HELPERS.execute(
          () -> {
            work.run();
            IDLE.release();
            ended.release();
          });
    }
    work.run();
    ended.acquireUninterruptibly(helpers);
    if (!failures.isEmpty()) {
      throw IOUtils.rethrowAlways(failures.element());
    }
  }
}
