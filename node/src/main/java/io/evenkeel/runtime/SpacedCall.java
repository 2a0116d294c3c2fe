package io.evenkeel.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers any number of callers with calls that begin at least a gap apart. Each caller gets the
 * result of a call that began after it asked. Unlike with {@link SharedCall}, a slow call does not
 * hold up the next. Thread-safe.
 */
public final class SpacedCall<T> {
  private final Loop loop;
  private final Supplier<Duration> gap;
  private final Supplier<CompletableFuture<T>> call;
  private @Nullable CompletableFuture<T> unbegun;
  private long nextNanos;

  /** The calls begin on the loop. */
  public SpacedCall(Loop loop, Supplier<Duration> gap, Supplier<CompletableFuture<T>> call) {
    this.loop = loop;
    this.gap = gap;
    this.call = call;
    nextNanos = loop.nowNanos();
  }

  public synchronized CompletableFuture<T> get() {
    if (unbegun == null) {
      var shared = new CompletableFuture<T>();
      unbegun = shared;
      long waitNanos = nextNanos - loop.nowNanos();
      if (waitNanos > 0) {
        loop.schedule(Duration.ofNanos(waitNanos), () -> begin(shared));
      } else {
        loop.execute(() -> begin(shared));
      }
    }
    return unbegun.copy();
  }

  private void begin(CompletableFuture<T> shared) {
    synchronized (this) {
      unbegun = null;
      nextNanos = loop.nowNanos() + gap.get().toNanos();
    }
    Futures.relay(Futures.attempt(call), shared);
  }
}
