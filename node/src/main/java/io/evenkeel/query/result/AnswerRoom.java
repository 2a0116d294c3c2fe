package io.evenkeel.query.result;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.HeapShare;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The bytes that large answers may take at once, where they are written or where they are merged.
 * Buffers and copies make several times as many of them. Thread-safe.
 */
public final class AnswerRoom {
  private final long mostBytes;
  private final LongConsumer budget;
  private final AtomicLong heldBytes = new AtomicLong();

  public AnswerRoom(long mostBytes) {
    this(mostBytes, _ -> {});
  }

  private AnswerRoom(long mostBytes, LongConsumer budget) {
    this.mostBytes = mostBytes;
    this.budget = budget;
  }

  /** A sixteenth of this process's heap. Whatever is taken must be given back. */
  public static AnswerRoom ofHeap() {
    return of(HeapShare.LARGE_ANSWERS);
  }

  /** The same for another share. */
  public static AnswerRoom of(HeapShare share) {
    return new AnswerRoom(share.mostBytes(), share::add);
  }

  public long mostBytes() {
    return mostBytes;
  }

  /** Takes the bytes if they fit. */
  public boolean tryTake(long bytes) {
    boolean fits =
        heldBytes.getAndUpdate(held -> held + bytes > mostBytes ? held : held + bytes) + bytes
            <= mostBytes;
    budget.accept(fits ? bytes : 0);
    return fits;
  }

  public void giveBack(long bytes) {
    heldBytes.addAndGet(-bytes);
    budget.accept(-bytes);
  }

  /** The 429 for an answer that would fit if there were no others. */
  public ApiException full() {
    return ApiException.overloaded(
        "the large answers that a node holds at once are limited to "
            + mebibytes(mostBytes)
            + "; try again");
  }

  /** The 400 for a search that never fits. */
  public static ApiException tooLarge(String what, long limitBytes) {
    return new ApiException(
        400,
        "search_too_costly_exception",
        "%s is limited to %s; ask for fewer hits, sort keys, buckets or cardinalities"
            .formatted(what, mebibytes(limitBytes)));
  }

  private static String mebibytes(long bytes) {
    return Math.ceilDiv(bytes, 1 << 20) + " MiB";
  }
}
