package io.evenkeel.runtime;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that a router holds for all requests in flight: their bodies, the listings that
 * are being read for them, and their responses until the clients have taken them. Thread-safe.
 *
 * <p>Small claims may go an eighth past the bound, so that large ones cannot starve searches.
 */
public final class MemoryBudget {
  public static final int MOST_RESPONSE_BYTES = 200 << 20;

  /** Enough for a page of ten long listings, which are held both as read and as rendered. */
  private static final int SMALL_CLAIM_BYTES = 512 * 1024;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** A quarter of this process's heap. */
  public static MemoryBudget ofHeap() {
    return new MemoryBudget(HeapShare.REQUESTS.mostBytes());
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  /** Whether so much is held that large requests may soon be refused. */
  public boolean isTight() {
    return usedBytes.get() > capacityBytes / 2;
  }

  private long roomFor(long claimBytes) {
    return capacityBytes + (claimBytes <= SMALL_CLAIM_BYTES ? capacityBytes / 8 : 0);
  }

  /** The 429 for work that does not fit now. */
  public static ApiException full() {
    return ApiException.overloaded(
        "the router already holds as many requests and responses as its memory allows; try again");
  }

  /** The part of the budget that one request holds. */
  public sealed class Claim {
    private long heldBytes;
    private boolean released;
    private @Nullable ApiException refusal;

    /**
     * Takes bytes, or gives some back if the number is negative. Throws a 429 if they don't fit
     * now, and a 413 if they never could. A refusal releases the claim at once, or requests that
     * grow side by side would all be refused.
     */
    public synchronized void add(long bytes) {
      addRegardless(bytes);
      if (bytes <= 0) {
        return;
      }
      try {
        check(heldBytes, usedBytes.get());
      } catch (ApiException refused) {
        release();
        refusal = refused;
        throw refused;
      }
    }

    /** Takes bytes that would only be of use, unless the budget would then be tight. */
    public synchronized boolean addIfAmple(long bytes) {
      boolean ample = usedBytes.get() + bytes <= capacityBytes / 2;
      if (ample) {
        addRegardless(bytes);
      }
      return ample;
    }

    /** Says that nobody waits for a read any more, so that it is refused whatever it asks next. */
    public synchronized void abandon() {
      refusal = new ApiException(408, "timeout_exception", "the client has left");
    }

    /** Throws if the request has been answered, refused or abandoned. */
    public synchronized void requireWanted() {
      check(0, 0);
    }

    /** A new claim on the same budget, for work that outlives this one or may be tried again. */
    public Claim another() {
      return new Claim();
    }

    /** A claim that counts towards this one, and whose bytes can be released sooner. */
    public Claim part() {
      return new Part(this);
    }

    /** How many bytes must be given back before this can take that many more. */
    public synchronized long shortfall(long bytes) {
      return Math.max(0, usedBytes.get() + bytes - roomFor(heldBytes + bytes));
    }

    /** Takes bytes that cannot be refused, such as those that report an applied write. */
    public synchronized void addRegardless(long bytes) {
      if (!released) {
        heldBytes += bytes;
        usedBytes.addAndGet(bytes);
      }
    }

    /** Throws as {@link #add} would, but takes nothing: a length that is only declared is free. */
    public synchronized void expect(long bytes) {
      check(bytes, usedBytes.get() + bytes);
    }

    /** Gives everything back, for good: whatever still runs for the request is refused more. */
    public synchronized void release() {
      addRegardless(-heldBytes);
      released = true;
    }

    private void check(long held, long used) {
      if (refusal != null) {
        throw refusal;
      } else if (held > capacityBytes) {
        throw ApiException.tooLarge(
            "the request and its response need more than the "
                + capacityBytes
                + " bytes that this router's heap allows; split it, or give the router more memory");
      }
      if (released || used > roomFor(held)) {
        throw full();
      }
    }
  }

  private final class Part extends Claim {
    private final Claim whole;
    private long ownBytes;
    private boolean ended;

    Part(Claim whole) {
      this.whole = whole;
    }

    @Override
    public synchronized void add(long bytes) {
      if (!ended) {
        whole.add(bytes);
        ownBytes += bytes;
      } else if (bytes > 0) {
        throw full();
      }
    }

    @Override
    public synchronized void addRegardless(long bytes) {
      if (!ended) {
        whole.addRegardless(bytes);
        ownBytes += bytes;
      }
    }

    @Override
    public synchronized long shortfall(long bytes) {
      return whole.shortfall(bytes);
    }

    @Override
    public synchronized void expect(long bytes) {
      whole.expect(bytes);
    }

    @Override
    public synchronized void requireWanted() {
      whole.requireWanted();
    }

    @Override
    public synchronized void release() {
      addRegardless(-ownBytes);
      ended = true;
    }
  }
}
