package io.evenkeel.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.NodeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Tells routers the newest version of every edition. Each router keeps one request open, which a
 * keeper answers when it has news, or after a few seconds. Confined to a loop.
 */
final class Announcements {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(4);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** Between a router's requests, so that it does not fetch every one of a burst of versions. */
  private static final Duration PAUSE = Duration.ofMillis(500);

  record Watch(Newest known) implements NodeRequest<Newest> {}

  record Newest(Map<Edition, Integer> versions) {}

  /** A router's side. The listener also hears of versions that have not changed. */
  record Watcher(Loop loop, Calls calls, Keepers keepers, BiConsumer<Edition, Integer> listener) {
    void start() {
      watch(new Newest(Map.of()));
    }

    private void watch(Newest known) {
      var _ =
          askInTurn(keepers.now(), known)
              .thenAcceptAsync(
                  newest -> {
                    loop.schedule(PAUSE, () -> watch(newest));
                    newest.versions.forEach(listener);
                  },
                  loop);
    }

    private CompletableFuture<Newest> askInTurn(List<ServerInfo> left, Newest known) {
      return left.isEmpty()
          ? completedFuture(known)
          : calls
              .call(left.getFirst().address(), new Watch(known), TIMEOUT)
              .exceptionallyCompose(_ -> askInTurn(left.subList(1, left.size()), known));
    }
  }

  private CompletableFuture<Void> next = new CompletableFuture<>();

  /** Makes this server answer. */
  void serve(Loop loop, Calls calls, Supplier<Newest> newest) {
    loop.every(LONGEST_HOLD, this::announce);
    calls.serve(
        Watch.class,
        loop,
        watch ->
            watch.known.equals(newest.get())
                ? next.thenApplyAsync(_ -> newest.get(), loop)
                : completedFuture(newest.get()));
  }

  /** Answers the requests that are open. */
  void announce() {
    next.complete(null);
    next = new CompletableFuture<>();
  }
}
