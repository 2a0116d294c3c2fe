package io.evenkeel.placement.moves;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads stored listings for all the groups that one server leads. A search may read hundreds for
 * each that it moves, so pacing the moves is not enough: searches rest for the time that they take.
 * Confined to the planning loop.
 */
final class Reading {
  private static final Logger LOG = LoggerFactory.getLogger(Reading.class);
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final IndexQueues turns;
  private final Runnable onRead;
  private long restingUntilNanos;

  /** It reads in those {@code turns}, and then runs {@code onRead} on the loop. */
  Reading(Loop loop, IndexQueues turns, Runnable onRead) {
    this.loop = loop;
    this.turns = turns;
    this.onRead = onRead;
    restingUntilNanos = loop.nowNanos();
  }

  /** Whether a read that can wait should do so. */
  boolean isResting() {
    return loop.nowNanos() - restingUntilNanos < 0;
  }

  /** Starts a read, which is to take that part of a core. */
  void start(long indexId, float share, Runnable read) {
    loop.requireInLoop();
    var _ =
        turns
            .take(indexId, () -> timed(read))
            .whenCompleteAsync(
                (nanos, failure) -> {
                  if (failure == null) {
                    rest((long) (nanos * (1.0 / share - 1)));
                    onRead.run();
                  } else {
                    LOG.warn("Could not read listings to move; trying again", failure);
                  }
                },
                loop);
  }

  private long timed(Runnable read) {
    long start = loop.nowNanos();
    read.run();
    return loop.nowNanos() - start;
  }

  private void rest(long nanos) {
    long from = isResting() ? restingUntilNanos : loop.nowNanos();
    restingUntilNanos = from + Math.min(nanos, LONGEST_REST_NANOS);
  }
}
