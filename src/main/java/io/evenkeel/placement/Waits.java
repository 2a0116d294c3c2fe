package io.evenkeel.placement;

import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the writes that wait for balance at this leader. Thread-safe. */
final class Waits {
  private static final Logger LOG = LoggerFactory.getLogger(Waits.class);

  /** Moves usually make room well within this time. Past it, the census asks whether they can. */
  private static final long STUCK_NANOS = Duration.ofMillis(400).toNanos();

  /** A waiting write is tried again well within this time, unless its router has given up. */
  private static final long ABANDONED_NANOS = Duration.ofSeconds(2).toNanos();

  private record Wait(long firstNanos, long lastNanos) {}

  private final Clock clock;
  private final Runnable hurry;

  // By the id's hash, in order of the last attempt.
  private final LinkedHashMap<Long, Wait> waiting = new LinkedHashMap<>();
  private final Set<Long> stuckWords = new HashSet<>();
  private long count;
  private long countLogged;
  private long longestNanos;

  private Set<Long> lastObstacles = Set.of();

  /** It runs {@code hurry} whenever a write has had to wait. */
  Waits(Clock clock, Runnable hurry) {
    this.clock = clock;
    this.hurry = hurry;
  }

  /** Notes that a write was held back, again or for the first time. */
  synchronized void held(long idHash, Set<Long> obstacles) {
    long now = clock.nowNanos();
    while (!waiting.isEmpty()
        && now - waiting.firstEntry().getValue().lastNanos > ABANDONED_NANOS) {
      waiting.pollFirstEntry();
    }
    Wait earlier = waiting.remove(idHash);
    long first = earlier == null ? now : earlier.firstNanos;
    waiting.put(idHash, new Wait(first, now));
    count += earlier == null ? 1 : 0;
    longestNanos = Math.max(longestNanos, now - first);
    lastObstacles = obstacles;
    if (now - first >= STUCK_NANOS) {
      stuckWords.addAll(obstacles);
    }
    hurry.run();
  }

  /** Notes words that keep listings from leaving a server. */
  synchronized void stuck(Set<Long> words) {
    stuckWords.addAll(words);
    hurry.run();
  }

  synchronized void admitted(long idHash) {
    if (!waiting.isEmpty()) {
      waiting.remove(idHash);
    }
  }

  /** How many writes have waited since this server started. */
  synchronized long count() {
    return count;
  }

  /** The words that have held a write for long since the last call. */
  synchronized List<Long> takeStuckWords() {
    List<Long> words = List.copyOf(stuckWords);
    stuckWords.clear();
    return words;
  }

  /** Logs the waits since the last call, if there were any. */
  synchronized void log(LongFunction<String> nameOf) {
    if (count > countLogged || longestNanos > 0) {
      LOG.info(
          "{} writes waited for balance. The longest wait was {} ms, and the words in the way included {}",
          count - countLogged,
          Duration.ofNanos(longestNanos).toMillis(),
          lastObstacles.stream().limit(5).map(nameOf::apply).toList());
      countLogged = count;
      longestNanos = 0;
      lastObstacles = Set.of();
    }
  }
}
