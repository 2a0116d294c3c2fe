package io.evenkeel.net;

import io.evenkeel.runtime.HeapShare;

/** Limits the large frames that have come in part, on all of a node's connections. Thread-safe. */
final class Arriving {
  /** More, with the messages that are read from them, could exhaust the heap. */
  static final long MOST_BYTES =
      Math.max(Connection.MAX_BYTES, HeapShare.ARRIVING_MESSAGES.mostBytes());

  private long heldBytes;

  /** Takes room for a frame, if there is enough. */
  synchronized boolean take(int bytes) {
    boolean fits = heldBytes + bytes <= MOST_BYTES;
    if (fits) {
      heldBytes += bytes;
      HeapShare.ARRIVING_MESSAGES.add(bytes);
    }
    return fits;
  }

  synchronized void giveBack(int bytes) {
    heldBytes -= bytes;
    HeapShare.ARRIVING_MESSAGES.add(-bytes);
  }

  synchronized long heldBytes() {
    return heldBytes;
  }
}
