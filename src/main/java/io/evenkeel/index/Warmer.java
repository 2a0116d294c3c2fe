package io.evenkeel.index;

import io.evenkeel.index.kernel.Edition;
import io.evenkeel.index.kernel.Habits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the standby kernel what searches of the serving index use most. Otherwise the first
 * covers after a neighbour's death would all wait for Lucene, just when there is no time to spare.
 */
final class Warmer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);
  private static final Duration PAUSE = Duration.ofSeconds(10);
  private static final Duration SLICE = Duration.ofMillis(3);

  /** It rests this many times as long as it has worked. */
  private static final int REST = 9;

  private final Supplier<Snapshot> acquire;
  private final Thread thread = new Thread(this::run, "index-warmer");
  private volatile boolean closed;

  Warmer(Supplier<Snapshot> acquire) {
    this.acquire = acquire;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  private void run() {
    Habits habits = Habits.NONE;
    while (!closed) {
      long started = System.nanoTime();
      Snapshot snapshot = acquire.get();
      try {
        habits = warm(snapshot, habits, started + SLICE.toNanos());
      } catch (IOException | RuntimeException e) {
        LOG.warn("the search index could not be warmed: {}", e.toString());
        habits = Habits.NONE;
      } finally {
        snapshot.release();
      }
      long worked = System.nanoTime() - started;
      LockSupport.parkNanos(habits.done() ? PAUSE.toNanos() : REST * worked);
    }
  }

  private static Habits warm(Snapshot snapshot, Habits earlier, long deadlineNanos)
      throws IOException {
    Edition serving = snapshot.serving().edition();
    Edition standby = snapshot.standby().edition();
    if (serving == null || standby == null) {
      return Habits.NONE;
    }
    Habits habits = earlier.done() ? Habits.of(serving, standby) : earlier;
    while (!habits.done() && System.nanoTime() - deadlineNanos < 0) {
      habits.deriveNext(standby);
    }
    return habits;
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
