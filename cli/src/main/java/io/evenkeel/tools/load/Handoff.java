package io.evenkeel.tools.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gathers items into batches, and has another thread work on one batch while the next is gathered.
 * Batches are worked on one at a time, in order. A failure there is thrown by a later call here.
 */
final class Handoff<T> {
  private final Consumer<List<T>> work;
  private final long batchWeight;
  private List<T> batch = new ArrayList<>();
  private long weight;
  private CompletableFuture<Void> working = CompletableFuture.completedFuture(null);

  Handoff(long batchWeight, Consumer<List<T>> work) {
    this.batchWeight = batchWeight;
    this.work = work;
  }

  /** Blocks if this fills a batch while the last is still being worked on. */
  void add(T item, long itemWeight) {
    batch.add(item);
    weight += itemWeight;
    if (weight >= batchWeight) {
      flush();
    }
  }

  /** Hands over what has been gathered. */
  void flush() {
    List<T> full = batch;
    batch = new ArrayList<>();
    weight = 0;
    await();
    working = CompletableFuture.runAsync(() -> work.accept(full), Thread::startVirtualThread);
  }

  void await() {
    working.join();
  }
}
