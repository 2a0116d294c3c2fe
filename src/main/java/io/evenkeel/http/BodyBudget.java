package io.evenkeel.http;

import io.evenkeel.runtime.ApiException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes held for all requests in flight. Thread-safe.
 *
 * <p>Small requests may go an eighth past the bound, so that bulks cannot starve searches.
 */
final class BodyBudget {
  private static final int SMALL_REQUEST_BYTES = 64 * 1024;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  BodyBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  /** One request's part of the budget. */
  final class Claim {
    private final AtomicLong heldBytes = new AtomicLong();

    /** Throws a 429 if the bytes don't fit now, and a 413 if they never could. */
    void add(long bytes) {
      long held = heldBytes.addAndGet(bytes);
      try {
        check(held, usedBytes.addAndGet(bytes));
      } catch (ApiException refusal) {
        release(); // At once, or requests that grow side by side would all be refused.
        throw refusal;
      }
    }

    /** Throws as {@link #add} would, but takes nothing: a length that is only declared is free. */
    void expect(long bytes) {
      check(bytes, usedBytes.get() + bytes);
    }

    /** Gives everything back. */
    void release() {
      usedBytes.addAndGet(-heldBytes.getAndSet(0));
    }

    private void check(long held, long used) {
      if (held > capacityBytes) {
        throw ApiException.tooLarge(
            "the request needs more than the "
                + capacityBytes
                + " bytes that this router's heap allows; split it, or give the router more memory");
      }
      if (used > capacityBytes + (held <= SMALL_REQUEST_BYTES ? capacityBytes / 8 : 0)) {
        throw ApiException.overloaded(
            "the router already holds as many request bodies as its memory allows; try again");
      }
    }
  }
}
