package io.evenkeel.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers many callers with few calls, one at a time. Each caller gets the result of a call that
 * began after it asked. Thread-safe.
 */
public final class SharedCall<T> {
  private final Supplier<CompletableFuture<T>> call;
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> unbegun;

  public SharedCall(Supplier<CompletableFuture<T>> call) {
    this.call = call;
  }

  public CompletableFuture<T> get() {
    var mine = new CompletableFuture<T>();
    CompletableFuture<?> before;
    synchronized (this) {
      if (unbegun != null) {
        return unbegun.copy();
      }
      before = last;
      last = unbegun = mine;
    }
    before.whenComplete((_, _) -> begin(mine));
    return mine.copy();
  }

  private void begin(CompletableFuture<T> shared) {
    synchronized (this) {
      unbegun = null;
    }
    Futures.relay(Futures.attempt(call), shared);
  }
}
