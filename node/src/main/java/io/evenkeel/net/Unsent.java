package io.evenkeel.net;

import java.time.Duration;
import java.util.Collection;

/**
 * Limits the bytes that wait to be sent on all of a node's connections. Once the limit is reached,
 * those that hold more than an equal part drop their messages, so a peer that has stopped reading
 * costs the others nothing. Thread-safe.
 */
final class Unsent {
  /** A connection with less waiting is keeping up, and is not counted. */
  private static final int FREE_BYTES = 64 << 10;

  private static final long RECOUNT_NANOS = Duration.ofMillis(10).toNanos();

  private final Collection<Connection> connections;

  // Guarded by this.
  private long bytes;
  private int behind;
  private long countedAtNanos = System.nanoTime() - RECOUNT_NANOS;

  Unsent(Collection<Connection> connections) {
    this.connections = connections;
  }

  /** Whether a connection that holds so many bytes may take a message of that length. */
  boolean admits(long heldBytes, int length) {
    return heldBytes < FREE_BYTES || admitsBehind(heldBytes, length);
  }

  private synchronized boolean admitsBehind(long heldBytes, int length) {
    if (System.nanoTime() - countedAtNanos >= RECOUNT_NANOS) {
      var _ = recount();
    }
    boolean admits =
        bytes < Connection.MAX_BYTES || heldBytes < Connection.MAX_BYTES / Math.max(1, behind);
    bytes += admits ? length : 0;
    return admits;
  }

  /** Returns the bytes that count. */
  synchronized long recount() {
    var held =
        connections.stream()
            .mapToLong(Connection::unsentBytes)
            .filter(each -> each >= FREE_BYTES)
            .summaryStatistics();
    countedAtNanos = System.nanoTime();
    behind = (int) held.getCount();
    bytes = held.getSum();
    return bytes;
  }
}
