package io.evenkeel.tools.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/**
 * Gives an endpoint's URLs their turns. A frozen router takes connections and answers nothing, so a
 * URL that is suspected has no turn until it has answered a probe. A bad path can pass probes and
 * no pages, so one on which a request has timed out also rests while others answer. Thread-safe.
 */
final class Urls {
  private static final long PROBE_EVERY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long REST_NANOS = Duration.ofMinutes(5).toNanos();

  private final List<String> all;
  private final Function<String, CompletableFuture<?>> probe;
  private final Set<String> suspected = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> lateAtNanos = new HashMap<>();
  private CompletableFuture<?> firstAnswer = CompletableFuture.completedFuture(null);
  private long suspectedAtNanos = System.nanoTime();
  private long probedAtNanos = suspectedAtNanos;
  private int turn;

  /** A {@code probe} completes if the URL answers at all, and otherwise fails within seconds. */
  Urls(List<String> all, Function<String, CompletableFuture<?>> probe) {
    this.all = all;
    this.probe = probe;
  }

  /** All of them, in the order in which the next request should try them. */
  synchronized List<String> next() {
    if (!suspected.isEmpty() && System.nanoTime() - probedAtNanos >= PROBE_EVERY_NANOS) {
      var _ = probeSuspected();
    }
    lateAtNanos.values().removeIf(at -> System.nanoTime() - at >= REST_NANOS);
    var byRank = new TreeMap<Integer, List<String>>();
    for (String url : all) {
      int rank = suspected.contains(url) ? 2 : lateAtNanos.containsKey(url) ? 1 : 0;
      byRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(url);
    }
    turn++;
    byRank.values().forEach(equals -> Collections.rotate(equals, 1 - turn));
    return byRank.values().stream().flatMap(List::stream).toList();
  }

  /** The same one for each number, in whatever order the URLs were given. */
  String numbered(int number) {
    return all.stream().sorted().toList().get(Math.floorMod(number, all.size()));
  }

  /**
   * Notes a request that was sent then, and timed out. What has silenced one router may have
   * silenced others, so all are suspected, unless they have been since.
   */
  synchronized void timedOut(String url, long sentAtNanos) {
    lateAtNanos.put(url, System.nanoTime());
    if (sentAtNanos - suspectedAtNanos >= 0) {
      suspectAll();
    }
  }

  synchronized void shuffleTurns() {
    turn += ThreadLocalRandom.current().nextInt(all.size());
  }

  synchronized void endRests() {
    lateAtNanos.clear();
  }

  synchronized void suspectAll() {
    if (all.size() > 1) {
      suspectedAtNanos = System.nanoTime();
      suspected.addAll(all);
      firstAnswer = probeSuspected();
    }
  }

  /** Completes once one that is not resting has answered since all were suspected, or none will. */
  synchronized CompletableFuture<?> firstAnswer() {
    return firstAnswer;
  }

  private CompletableFuture<?> probeSuspected() {
    probedAtNanos = System.nanoTime();
    var first = new CompletableFuture<Void>();
    var probes = new ArrayList<CompletableFuture<?>>();
    for (String url : List.copyOf(suspected)) {
      CompletableFuture<Void> answered = probe.apply(url).thenRun(() -> suspected.remove(url));
      probes.add(lateAtNanos.containsKey(url) ? answered : answered.thenAccept(first::complete));
    }
    var _ =
        CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> first.complete(null));
    return first;
  }
}
