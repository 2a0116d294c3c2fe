package io.evenkeel.replication;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what held up the slowest write of each period that had a slow one. Confined to its loop. */
public final class SlowWrites {
  private static final Logger LOG = LoggerFactory.getLogger(SlowWrites.class);
  private static final long SLOW = 500 * Timing.MILLI;
  private static final Duration PERIOD = Duration.ofSeconds(10);

  private final String timed;
  private final Loop loop;
  private long longestNanos;
  private String account = "";

  /** {@code timed} names what the times are of. */
  public SlowWrites(String timed, Loop loop) {
    this.timed = timed;
    this.loop = loop;
  }

  /** Hears that one has taken so long, by its end or so far. */
  public void note(long nanos, Supplier<String> why) {
    loop.requireInLoop();
    if (nanos >= SLOW && nanos > longestNanos) {
      if (longestNanos == 0) {
        loop.schedule(PERIOD, this::log);
      }
      longestNanos = nanos;
      account = why.get();
    }
  }

  private void log() {
    LOG.info("Slowest {}: {} ms, {}", timed, longestNanos / Timing.MILLI, account);
    longestNanos = 0;
  }
}
