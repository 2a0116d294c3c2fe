package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.map.MapSource;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Which versions one mark stands for, in a search of several indexes. The {@linkplain Keepers
 * keepers} remember them, so that the next page may go through any router. Thread-safe.
 */
public final class Combinations {
  private static final int MOST_KEPT = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A mark, and the ids of the indexes that were searched. */
  public record Key(int mark, List<Long> indexes) {}

  /** Tells a keeper each index's own mark, or asks for them if there are none. */
  record Exchange(Key key, List<Integer> marks) implements Request<Known> {}

  /** Empty if the keeper does not know. */
  record Known(List<Integer> marks) {}

  private final Cache<Key, List<Integer>> shared = newMemory();
  private final Calls calls;
  private final MapSource maps;

  Combinations(Calls calls, MapSource maps) {
    this.calls = calls;
    this.maps = maps;
  }

  private static Cache<Key, List<Integer>> newMemory() {
    return Caffeine.newBuilder().maximumSize(MOST_KEPT).executor(Runnable::run).build();
  }

  /** Makes this server remember what it is told. */
  static void serve(Calls calls) {
    Cache<Key, List<Integer>> kept = newMemory();
    calls.serve(
        Exchange.class,
        Runnable::run,
        exchange -> {
          if (!exchange.marks.isEmpty()) {
            kept.put(exchange.key, exchange.marks);
          }
          return completedFuture(new Known(kept.asMap().getOrDefault(exchange.key, List.of())));
        });
  }

  /** Completes once a keeper has the marks, or none can take them. Never fails. */
  public CompletableFuture<Void> remember(Key key, List<Integer> marks) {
    return marks.equals(shared.getIfPresent(key))
        ? completedFuture(null)
        : exchange(new Exchange(key, marks))
            .handle((_, _) -> marks)
            .thenAccept(it -> shared.put(key, it));
  }

  /** Each index's own mark, or none if no keeper knows. Fails with a 503 if one did not say. */
  public CompletableFuture<List<Integer>> find(Key key) {
    List<Integer> marks = shared.getIfPresent(key);
    return marks != null ? completedFuture(marks) : exchange(new Exchange(key, List.of()));
  }

  /** The first answer that has marks stands. */
  private CompletableFuture<List<Integer>> exchange(Exchange request) {
    var first = new CompletableFuture<List<Integer>>();
    var answered =
        Keepers.of(maps.current()).stream()
            .map(
                keeper ->
                    calls
                        .call(keeper.address(), request, TIMEOUT)
                        .handle(
                            (known, _) -> {
                              if (known != null && !known.marks.isEmpty()) {
                                first.complete(known.marks);
                              }
                              return known != null;
                            }))
            .toList();
    var _ =
        Futures.all(answered)
            .thenApply(
                each ->
                    each.contains(false)
                        ? first.completeExceptionally(
                            ApiException.unanswered(
                                "no server has given the term statistics of the page before"))
                        : first.complete(List.of()));
    return first;
  }
}
