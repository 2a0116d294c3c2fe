package io.evenkeel.tools.verify.clients;

import io.evenkeel.tools.verify.history.Event;

/**
 * What a listing's count can be, given the replies to its increments. Each adds 1, and the first
 * creates it, so the count is also its version. Thread-safe.
 */
final class Counter {
  final String id;
  private long acknowledged;

  /** Also those that are on their way, or whose outcome is unknown. */
  private long possible;

  private boolean inDoubt;

  Counter(String id) {
    this.id = id;
  }

  synchronized void sending(int increments) {
    possible += increments;
  }

  synchronized void answered(int status) {
    if (status / 100 == 2) {
      acknowledged++;
    } else if (status / 100 == 4 || status == 503 || status == Event.NOT_SENT) {
      possible--;
    } else {
      inDoubt = true;
    }
  }

  synchronized long acknowledged() {
    return acknowledged;
  }

  /** Whether an increment of unknown outcome could hide a fault in the next ones. */
  synchronized boolean isInDoubt() {
    return inDoubt;
  }

  /** Whether a read that began at so many acknowledgements, and has just ended, may show this. */
  synchronized boolean allows(long acknowledgedBefore, long count, long version) {
    return count >= acknowledgedBefore && count <= possible && count == version;
  }

  @Override
  public synchronized String toString() {
    return "%s, with %d acknowledged and %d possible".formatted(id, acknowledged, possible);
  }
}
