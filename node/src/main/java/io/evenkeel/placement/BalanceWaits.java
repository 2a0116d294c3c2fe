package io.evenkeel.placement;

import io.evenkeel.placement.bank.Needs;
import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the writes that wait for balance at this leader. Thread-safe. */
final class BalanceWaits {
  private static final Logger LOG = LoggerFactory.getLogger(BalanceWaits.class);

  /** Moves usually make room well within this time. Past it, the steward asks whether they can. */
  private static final long STUCK_NANOS = Duration.ofMillis(400).toNanos();

  /** A waiting write is tried again well within this time, unless its router has given up. */
  private static final long ABANDONED_NANOS = Duration.ofSeconds(2).toNanos();

  /** While it has only waited for its turn, nothing is in its way. */
  private record Wait(long firstNanos, long lastNanos, long reportedNanos, boolean forRoom) {}

  private final Clock clock;
  private final Runnable hurry;

  // By the id's hash, in order of the last attempt.
  private final LinkedHashMap<Long, Wait> waiting = new LinkedHashMap<>();
  private final Set<Long> stuckWords = new HashSet<>();

  private long count;
  private long countLogged;

  // Since the last line in the log.
  private long longestNanos;
  private long forRoom;
  private long admitted;
  private long withdrawn;

  private Set<Long> lastObstacles = Set.of();

  /** It runs {@code hurry} whenever a word is found stuck. */
  BalanceWaits(Clock clock, Runnable hurry) {
    this.clock = clock;
    this.hurry = hurry;
  }

  /** Whether the write has waited so long that what holds it next counts as stuck. */
  synchronized boolean isToBeReported(long idHash) {
    Wait wait = waiting.get(idHash);
    return wait != null && wait.forRoom && clock.nowNanos() - wait.reportedNanos >= STUCK_NANOS;
  }

  /** Notes that a write was held back, again or for the first time. */
  synchronized void held(long idHash, Set<Long> needs) {
    long now = clock.nowNanos();
    forgetAbandoned(now);
    boolean stuck = isToBeReported(idHash);
    Wait earlier = waiting.remove(idHash);
    long first = earlier == null ? now : earlier.firstNanos;
    boolean lackedRoom = earlier != null && earlier.forRoom;
    long reported =
        earlier == null || !lackedRoom || (stuck && !needs.isEmpty()) ? now : earlier.reportedNanos;
    waiting.put(idHash, new Wait(first, now, reported, lackedRoom || !needs.isEmpty()));
    forRoom += !lackedRoom && !needs.isEmpty() ? 1 : 0;

    longestNanos = Math.max(longestNanos, now - first);
    lastObstacles = needs.isEmpty() ? lastObstacles : needs;
    if (stuck && !needs.isEmpty()) {
      stuck(needs);
    }
    if (earlier == null) {
      count++;
    }
  }

  private void forgetAbandoned(long now) {
    while (!waiting.isEmpty()
        && now - waiting.firstEntry().getValue().lastNanos > ABANDONED_NANOS) {
      waiting.pollFirstEntry();
    }
  }

  private static Stream<Long> wordsOf(Set<Long> needs) {
    return needs.stream().filter(need -> need != Needs.ANY).map(Needs::wordOf);
  }

  /** Notes needs that keep listings from leaving a server. */
  synchronized void stuck(Set<Long> needs) {
    wordsOf(needs).forEach(stuckWords::add);
    hurry.run();
  }

  /**
   * Notes that so many writes were refused by the servers chosen for them, or gave their room back.
   */
  synchronized void withdrawn(int writes) {
    withdrawn += writes;
  }

  synchronized void admitted(long idHash) {
    admitted++;
    if (!waiting.isEmpty()) {
      waiting.remove(idHash);
    }
  }

  /** How many writes have waited since this server started. */
  synchronized long count() {
    return count;
  }

  /** The words that have held a write for long since the last call. */
  synchronized List<Long> takeStuck() {
    List<Long> taken = List.copyOf(stuckWords);
    stuckWords.clear();
    return taken;
  }

  /** Logs the waits since the last call, if there were any. */
  synchronized void log(LongFunction<String> nameOf) {
    if (count > countLogged || longestNanos > 0) {
      LOG.info(
          "{} writes waited for balance, {} of them for room and the rest for a turn. {} were logged, and {} choices of a server failed. The longest wait was {} ms, and the words in the way included {}",
          count - countLogged,
          forRoom,
          admitted,
          withdrawn,
          Duration.ofNanos(longestNanos).toMillis(),
          wordsOf(lastObstacles).limit(5).map(nameOf::apply).toList());
      countLogged = count;
      longestNanos = 0;
      lastObstacles = Set.of();
    }
    forRoom = 0;
    admitted = 0;
    withdrawn = 0;
  }
}
