package io.evenkeel.rest.document;

import io.evenkeel.runtime.Platform;
import io.evenkeel.store.ListingId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's later updates of an id behind one that reads the listing, and starts again if it
 * has changed. Those that passed it would make its next try late. Only speed and the number of
 * refusals rest on this, so no wait is long. All of a router's users share one. Thread-safe.
 */
public final class ReadTurns {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Map<ListingId, CompletableFuture<Boolean>> lastById = new ConcurrentHashMap<>();

  /** Blocks until the turns that have been taken so far are over. */
  void await(long indexId, String id) {
    if (!lastById.isEmpty()) {
      await(lastById.get(new ListingId(indexId, id)));
    }
  }

  /** The same, and later requests wait until the result is run. */
  Runnable take(long indexId, String id) {
    var key = new ListingId(indexId, id);
    var over = new CompletableFuture<Boolean>();
    await(lastById.put(key, over));
    return () -> {
      lastById.remove(key, over);
      over.complete(true);
    };
  }

  private static void await(@Nullable CompletableFuture<Boolean> turn) {
    if (turn != null) {
      Platform.orElse(turn.copy(), false, PATIENCE).join();
    }
  }
}
