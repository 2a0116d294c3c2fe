package io.evenkeel.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Gives an endpoint's URLs their turns. A frozen router takes connections and answers nothing, so a
 * URL that is in doubt has no turn until it has answered a probe. Thread-safe.
 */
final class Urls {
  private static final long PROBE_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

  private final List<String> all;
  private final Function<String, CompletableFuture<?>> probe;
  private final Set<String> doubted = ConcurrentHashMap.newKeySet();
  private CompletableFuture<?> firstAnswer = CompletableFuture.completedFuture(null);
  private long doubtedAtNanos = System.nanoTime();
  private long probedAtNanos = doubtedAtNanos;
  private int turn;

  /** A {@code probe} completes if the URL answers at all, and otherwise fails within seconds. */
  Urls(List<String> all, Function<String, CompletableFuture<?>> probe) {
    this.all = all;
    this.probe = probe;
  }

  /** All of them, in the order in which the next request should try them. */
  synchronized List<String> next() {
    if (!doubted.isEmpty() && System.nanoTime() - probedAtNanos >= PROBE_EVERY_NANOS) {
      var _ = probeDoubted();
    }
    var order = new ArrayList<String>();
    var last = new ArrayList<String>();
    all.forEach(url -> (doubted.contains(url) ? last : order).add(url));
    Collections.rotate(order, -turn);
    Collections.rotate(last, -turn++);
    order.addAll(last);
    return order;
  }

  /**
   * Notes a request that was sent then, and timed out. What has silenced one router may have
   * silenced others, so all are doubted, unless they have been since.
   */
  synchronized void timedOut(String url, long sentAtNanos) {
    if (sentAtNanos - doubtedAtNanos >= 0) {
      doubtAll();
    } else {
      doubted.add(url);
    }
  }

  synchronized void doubtAll() {
    if (all.size() > 1) {
      doubtedAtNanos = System.nanoTime();
      doubted.addAll(all);
      firstAnswer = probeDoubted();
    }
  }

  /** Completes once any has answered since they were last doubted, or none will. It never fails. */
  synchronized CompletableFuture<?> firstAnswer() {
    return firstAnswer;
  }

  private CompletableFuture<?> probeDoubted() {
    probedAtNanos = System.nanoTime();
    var first = new CompletableFuture<Void>();
    var probes = new ArrayList<CompletableFuture<?>>();
    for (String url : List.copyOf(doubted)) {
      probes.add(probe.apply(url).thenRun(() -> doubted.remove(url)).thenAccept(first::complete));
    }
    var _ =
        CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> first.complete(null));
    return first;
  }
}
