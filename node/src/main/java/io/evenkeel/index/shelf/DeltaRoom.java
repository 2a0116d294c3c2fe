package io.evenkeel.index.shelf;

import io.evenkeel.runtime.HeapShare;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of the heap that the deltas of all indexes share. While they fit, any shelf may take as
 * much as it likes. Once they do not, those that hold more than an equal part must fold.
 * Thread-safe.
 */
final class DeltaRoom {
  static final DeltaRoom OF_HEAP = new DeltaRoom(HeapShare.DELTAS.mostBytes());

  private final long mostBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicInteger holders = new AtomicInteger();

  DeltaRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** What one shelf holds. Confined to that shelf's thread. */
  final class Part {
    private long bytes;

    void hold(long now) {
      heldBytes.addAndGet(now - bytes);
      holders.addAndGet(Long.signum(now) - Long.signum(bytes));
      bytes = now;
    }

    boolean isTooLarge() {
      return exceeds(1);
    }

    /** The same, as if the deltas' part of the heap were so many times as large. */
    boolean exceeds(double times) {
      long held = heldBytes.get();
      double limit = times * Math.min(mostBytes, HeapShare.DELTAS.limitWhileHolding(held));
      return held > limit && bytes * holders.get() > limit;
    }
  }
}
