package io.evenkeel.placement.steering;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * The words that are frequent in recent writes. Each is steered for a term from when it is seen.
 * Servers sample no steered word, so its sum must show whether it needs another term.
 */
final class Risers {
  private static final int MAX_RISERS = 1_000;

  /** A word in fewer writes is mostly a rare one that has come up by chance. */
  private static final double LEAST_SHARE = 0.015;

  private static final int LEAST_SIGHTINGS = 6;
  private static final int RISEN_ONE_IN = 100;
  private static final long TERM_NANOS = Duration.ofSeconds(60).toNanos();

  /** Sightings are pooled over this long, but only until there are enough writes to judge by. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

  /** Pooling is dear, and news comes ten times a second while writes wait for the root. */
  private static final long POOLED_EVERY_NANOS = Duration.ofMillis(900).toNanos();

  private record Round(long nanos, News news) {}

  /** {@code sum} is the word's as it began, or 0 for its first. */
  private record Stint(long sinceNanos, long sum) {}

  // Oldest first.
  private final LinkedHashMap<Long, Stint> terms = new LinkedHashMap<>();
  private final Deque<Round> window = new ArrayDeque<>();
  private long pooledAtNanos;
  private long notedAtNanos;

  Set<Long> words() {
    return terms.keySet();
  }

  /** Starts a term for a word that has none, if there is room. */
  void add(long word, long nowNanos) {
    if (terms.size() < MAX_RISERS) {
      terms.putIfAbsent(word, new Stint(nowNanos, 0));
    }
  }

  /** Takes one round's writes. */
  void note(News news, long nowNanos) {
    boolean due = window.isEmpty() || nowNanos - pooledAtNanos >= POOLED_EVERY_NANOS;
    if (news.writes() > 0) {
      window.addFirst(new Round(nowNanos, news));
      window.removeIf(round -> nowNanos - round.nanos() > WINDOW_NANOS);
    }
    if (news.writes() > 0 && due) {
      pooledAtNanos = nowNanos;
      for (long word : spot()) {
        terms.putLast(word, new Stint(nowNanos, 0));
      }
    }
    while (terms.size() > MAX_RISERS) {
      terms.pollFirstEntry();
    }
    notedAtNanos = nowNanos;
  }

  /**
   * Ends the terms that had run out by the last round, and renews those of words that still rise.
   */
  void retire(LongUnaryOperator sumOf) {
    while (!terms.isEmpty()
        && notedAtNanos - terms.firstEntry().getValue().sinceNanos > TERM_NANOS) {
      var ended = terms.pollFirstEntry();
      long sum = sumOf.applyAsLong(ended.getKey());
      if (sum > ended.getValue().sum + ended.getValue().sum / RISEN_ONE_IN) {
        terms.putLast(ended.getKey(), new Stint(notedAtNanos, sum));
      }
    }
  }

  private long[] spot() {
    long writes = 0;
    var pooled = new ArrayList<Sketch>();
    for (Round round : window) {
      if (writes * LEAST_SHARE >= LEAST_SIGHTINGS) {
        break;
      }
      writes += round.news().writes();
      pooled.add(round.news().written());
    }
    return Sketch.merged(pooled)
        .wordsFrom(Math.max(LEAST_SIGHTINGS, (long) (LEAST_SHARE * writes)), MAX_RISERS);
  }
}
