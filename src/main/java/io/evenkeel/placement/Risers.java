package io.evenkeel.placement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * The words that are frequent in recent writes. Each is steered for a term, and for another as long
 * as it keeps growing.
 */
final class Risers {
  private static final int MAX_RISERS = 1_000;

  /** The share of writes that admits a word. The 5,000th word is in about 0.35% of listings. */
  private static final double ADMIT_SHARE = 0.0075;

  private static final double KEEP_SHARE = 0.0025;
  private static final int LEAST_SIGHTINGS = 3;
  private static final long TERM_NANOS = Duration.ofSeconds(60).toNanos();

  /** Sightings are pooled over this long, but only until there are enough writes to judge by. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int ENOUGH_WRITES = 1_000;

  private record Term(long startNanos, long totalAtStart, long writesAtStart) {}

  private record Round(long nanos, News news) {}

  // In order of the start of their terms.
  private final LinkedHashMap<Long, Term> terms = new LinkedHashMap<>();
  private final Deque<Round> window = new ArrayDeque<>();
  private long writes;

  Set<Long> words() {
    return terms.keySet();
  }

  /** Takes one round's writes, and returns the words that they show to be rising. */
  long[] spot(News news, long nowNanos) {
    if (news.writes() == 0) {
      return new long[0];
    }
    writes += news.writes();
    window.addFirst(new Round(nowNanos, news));
    window.removeIf(round -> nowNanos - round.nanos() > WINDOW_NANOS);
    long pooledWrites = 0;
    Sketch pooled = Sketch.EMPTY;
    for (Round round : window) {
      if (pooledWrites > 0 && pooledWrites + round.news().writes() > ENOUGH_WRITES) {
        break;
      }
      pooledWrites += round.news().writes();
      pooled = pooled.merge(round.news().written());
    }
    return pooled.wordsFrom(sightings(ADMIT_SHARE, pooledWrites), MAX_RISERS / 2);
  }

  /** Starts a term for a word, at the cost of the oldest term if there are too many. */
  void admit(long word, long total, long nowNanos) {
    terms.putLast(word, new Term(nowNanos, total, writes));
    if (terms.size() > MAX_RISERS) {
      terms.pollFirstEntry();
    }
  }

  /** Renews or retires the words whose terms have ended. */
  void review(LongUnaryOperator totalOf, long nowNanos) {
    for (long word : List.copyOf(terms.keySet())) {
      Term term = terms.firstEntry().getValue();
      if (nowNanos - term.startNanos() < TERM_NANOS) {
        return;
      }
      terms.remove(word);
      long total = totalOf.applyAsLong(word);
      if (total - term.totalAtStart() >= sightings(KEEP_SHARE, writes - term.writesAtStart())) {
        admit(word, total, nowNanos);
      }
    }
  }

  private static long sightings(double share, long writes) {
    return Math.max(LEAST_SIGHTINGS, (long) Math.ceil(share * writes));
  }
}
