package io.evenkeel.statistics;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts many routers' fetches to the root as one. Each is answered by a request made after it came,
 * so no router is given a version older than one that it had from the root itself. Confined to a
 * loop.
 */
final class Mirror {
  private static final Duration GATHERING = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Edition edition;
  private final Loop loop;
  private final Downloads downloads;
  private final Tree tree;
  private @Nullable CompletableFuture<Fetch.Found> next;
  private @Nullable Published held;

  Mirror(Edition edition, Loop loop, Calls calls, Tree tree) {
    this.edition = edition;
    this.loop = loop;
    downloads = new Downloads(edition, calls);
    this.tree = tree;
  }

  CompletableFuture<Fetch.Found> poll(int routerHolds) {
    if (next == null) {
      next = loop.after(GATHERING).thenComposeAsync(_ -> askRoot(), loop);
    }
    return next.thenApply(newest -> Fetch.Found.unless(routerHolds, newest.published()));
  }

  /** The version that it last had from the root. */
  @Nullable Published held() {
    return held;
  }

  private CompletableFuture<Fetch.Found> askRoot() {
    next = null;
    ServerInfo root = tree.root();
    if (root == null) {
      return CompletableFuture.completedFuture(Fetch.Found.NONE);
    }
    Published known = held;
    return downloads
        .call(
            root.address(),
            new Fetch.Newest(edition, known == null ? 0 : known.version(), false),
            TIMEOUT)
        .thenApplyAsync(
            found -> {
              held = found.published() == null && !found.none() ? known : found.published();
              return Fetch.Found.of(held);
            },
            loop);
  }
}
