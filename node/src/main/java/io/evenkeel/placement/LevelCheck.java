package io.evenkeel.placement;

import io.evenkeel.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds out when the words are level and will stay so: writes claim their room, and a count that
 * began after the last unchecked one had landed finds every word within its cap.
 */
final class LevelCheck {
  private final Loop loop;
  private final BooleanSupplier claiming;
  private final Supplier<CompletableFuture<Boolean>> level;
  private long unclaimedAtNanos;
  private boolean counting;

  /**
   * Takes what it needs of its server.
   *
   * @param claiming whether writes are held to the promise, as far as this server can see
   * @param level counts the words on all servers
   */
  LevelCheck(Loop loop, BooleanSupplier claiming, Supplier<CompletableFuture<Boolean>> level) {
    this.loop = loop;
    this.claiming = claiming;
    this.level = level;
    unclaimedAtNanos = loop.nowNanos();
  }

  /** Begins a count if one is due, and runs the task if that finds them so. Call it often. */
  void poll(Runnable whenLevel) {
    loop.requireInLoop();
    long now = loop.nowNanos();
    if (!claiming.getAsBoolean()) {
      unclaimedAtNanos = now;
    } else if (!counting && now - unclaimedAtNanos >= UncheckedWords.LANDING.toNanos()) {
      count(unclaimedAtNanos, whenLevel);
    }
  }

  /** A count proves nothing if writes have gone unchecked since it began. */
  private void count(long claimingSinceNanos, Runnable whenLevel) {
    counting = true;
    var _ =
        level
            .get()
            .exceptionally(_ -> false)
            .thenAcceptAsync(
                found -> {
                  counting = false;
                  if (found && unclaimedAtNanos == claimingSinceNanos) {
                    whenLevel.run();
                  }
                },
                loop);
  }
}
