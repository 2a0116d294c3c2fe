package io.evenkeel.placement.moves;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs each index's tasks in order, so that a slow index takes only one thread. Thread-safe. */
final class IndexQueues {
  private final Executor threads;
  private final Map<Long, CompletableFuture<?>> lastByIndex = new ConcurrentHashMap<>();

  IndexQueues(Executor threads) {
    this.threads = threads;
  }

  <T> CompletableFuture<T> take(long indexId, Supplier<T> task) {
    var due = new CompletableFuture<Void>();
    CompletableFuture<T> done = due.thenApplyAsync(_ -> task.get(), threads);
    CompletableFuture<?> last = lastByIndex.put(indexId, done);
    var _ =
        (last == null ? completedFuture(null) : last).whenComplete((_, _) -> due.complete(null));
    return done.whenComplete((_, _) -> lastByIndex.remove(indexId, done));
  }
}
