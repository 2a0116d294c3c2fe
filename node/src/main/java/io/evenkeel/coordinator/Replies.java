package io.evenkeel.coordinator;

import io.evenkeel.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Brings the result of a call back to the loop. */
final class Replies {
  private Replies() {}

  /**
   * Runs the action with the result, or with null after a failure. It runs as a task of its own, so
   * that what it throws is not lost in a future.
   */
  static <T> void onLoop(CompletableFuture<T> reply, Loop loop, Consumer<@Nullable T> action) {
    var _ = reply.whenComplete((result, _) -> loop.execute(() -> action.accept(result)));
  }
}
