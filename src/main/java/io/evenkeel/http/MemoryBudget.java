package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes held for all requests in flight: their bodies, what their handlers gather, and
 * their responses until the clients have taken them. Thread-safe.
 *
 * <p>Small requests may go an eighth past the bound, so that large ones cannot starve searches.
 */
final class MemoryBudget {
  private static final int SMALL_REQUEST_BYTES = 256 * 1024;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  /** Whether so much is held that large requests may soon be refused. */
  boolean isTight() {
    return usedBytes.get() > capacityBytes / 2;
  }

  /** One request's part of the budget. */
  final class Claim {
    private long heldBytes;
    private boolean released;

    /**
     * Takes bytes, or gives some back if the number is negative. Throws a 429 if they don't fit
     * now, and a 413 if they never could. A refusal releases the claim at once, or requests that
     * grow side by side would all be refused.
     */
    synchronized void add(long bytes) {
      addRegardless(bytes);
      if (bytes <= 0) {
        return;
      }
      try {
        check(heldBytes, usedBytes.get());
      } catch (ApiException refusal) {
        release();
        throw refusal;
      }
    }

    /** Takes bytes that cannot be refused, such as those that report an applied write. */
    synchronized void addRegardless(long bytes) {
      if (!released) {
        heldBytes += bytes;
        usedBytes.addAndGet(bytes);
      }
    }

    /** Throws as {@link #add} would, but takes nothing: a length that is only declared is free. */
    synchronized void expect(long bytes) {
      check(bytes, usedBytes.get() + bytes);
    }

    /** Gives everything back, for good: whatever still runs for the request is refused more. */
    synchronized void release() {
      addRegardless(-heldBytes);
      released = true;
    }

    private void check(long held, long used) {
      if (held > capacityBytes) {
        throw ApiException.tooLarge(
            "the request and its response need more than the "
                + capacityBytes
                + " bytes that this router's heap allows; split it, or give the router more memory");
      }
      long room = capacityBytes + (held <= SMALL_REQUEST_BYTES ? capacityBytes / 8 : 0);
      if (released || used > room) {
        throw ApiException.overloaded(
            "the router already holds as many requests and responses as its memory allows; try again");
      }
    }
  }
}
