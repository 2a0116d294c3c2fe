package io.evenkeel.net;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections whose messages wait for company. One timer serves them all, and it also sends
 * those that have had half their time, so that it seldom wakes the network's thread. Thread-safe.
 */
final class Lingering {
  private record Stay(long halfwayNanos, long endNanos) {
    Stay orShorter(Stay other) {
      return other.endNanos - endNanos < 0 ? other : this;
    }
  }

  private final EventLoop thread;
  private final Map<Connection, Stay> stays = new HashMap<>();

  /** The stay at whose end the next timer runs. */
  private @Nullable Stay timed;

  Lingering(EventLoop thread) {
    this.thread = thread;
  }

  /** Has the connection flushed within that time. */
  synchronized void add(Connection connection, long mostNanos) {
    long now = System.nanoTime();
    var stay = new Stay(now + mostNanos / 2, now + mostNanos);
    stays.merge(connection, stay, Stay::orShorter);
    if (timed == null || stay.endNanos - timed.endNanos < 0) {
      time(stay);
    }
  }

  synchronized void remove(Connection connection) {
    stays.remove(connection);
  }

  private void time(Stay stay) {
    timed = stay;
    try {
      thread.schedule(
          () -> takeDue(stay).forEach(Connection::hurry),
          stay.endNanos - System.nanoTime(),
          TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      stays.clear(); // The network has closed.
    }
  }

  private synchronized List<Connection> takeDue(Stay ended) {
    var due = new ArrayList<Connection>();
    if (ended.equals(timed)) {
      long now = System.nanoTime();
      stays
          .entrySet()
          .removeIf(it -> now - it.getValue().halfwayNanos >= 0 && due.add(it.getKey()));
      timed = null;
      stays.values().stream().reduce(Stay::orShorter).ifPresent(this::time);
    }
    return due;
  }
}
