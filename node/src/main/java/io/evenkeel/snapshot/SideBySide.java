package io.evenkeel.snapshot;

import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Platform;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs blocking work on several threads. */
public final class SideBySide {
  /** How many small requests to make of a repository at once. */
  public static final int REQUESTS = 16;

  private SideBySide() {}

  /**
   * Takes the items in order. After a failure it takes no more, and throws that once all is still.
   */
  public static <T> void each(List<T> items, int atOnce, Consumer<T> work) {
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable RuntimeException>();
    Runnable worker =
        () -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < items.size(); ) {
              work.accept(items.get(i));
            }
          } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
          }
        };
    Executor threads = Platform.threads(Thread::startVirtualThread);
    Futures.all(
            Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                .limit(Math.min(atOnce, items.size()))
                .toList())
        .join();
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }

  /** The same, with the results in the items' order. */
  public static <T, R> List<R> map(List<T> items, int atOnce, Function<T, R> work) {
    var results = new ConcurrentSkipListMap<Integer, R>();
    each(
        IntStream.range(0, items.size()).boxed().toList(),
        atOnce,
        i -> results.put(i, work.apply(items.get(i))));
    return List.copyOf(results.values());
  }
}
