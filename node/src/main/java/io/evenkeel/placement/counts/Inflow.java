package io.evenkeel.placement.counts;

import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes committed changes to the counting thread. Those that wait are bounded in bytes: a group
 * whose changes do not fit is counted again from the search index instead. One thread adds.
 */
public final class Inflow {
  static final long MOST_BYTES = HeapShare.UNCOUNTED_CHANGES.mostBytes();

  private static final byte[] NO_SOURCE = {};

  /** Hears of a group's changes as the counter takes them. It must not read sources. */
  @FunctionalInterface
  public interface Landing {
    void landed(int group, long position, List<Change> changes, CompletableFuture<Void> counted);
  }

  private final ShareCounter counter;
  private final Landing landed;
  private final long mostBytes;
  private final AtomicLong waitingBytes = new AtomicLong();

  public Inflow(ShareCounter counter, Landing landed) {
    this(counter, landed, MOST_BYTES);
  }

  Inflow(ShareCounter counter, Landing landed, long mostBytes) {
    this.counter = counter;
    this.landed = landed;
    this.mostBytes = mostBytes;
  }

  public void add(Executor counting, int group, long position, List<Change> changes) {
    long waiting = waitingBytes.get();
    if (waiting < Math.min(mostBytes, HeapShare.UNCOUNTED_CHANGES.limitWhileHolding(waiting))) {
      long bytes = Change.bytes(changes);
      waitingBytes.addAndGet(bytes);
      counting.execute(
          () -> {
            CompletableFuture<Void> counted = counter.apply(group, position, changes);
            landed.landed(group, position, changes, counted);
            var _ = counted.thenRun(() -> waitingBytes.addAndGet(-bytes));
          });
    } else {
      List<Change> bare =
          changes.stream()
              .map(each -> new Change(bare(each.before()), bare(each.after())))
              .toList();
      counting.execute(
          () -> {
            counter.missed(group, position);
            landed.landed(group, position, bare, CompletableFuture.completedFuture(null));
          });
    }
  }

  private static @Nullable Listing bare(@Nullable Listing listing) {
    return listing == null || listing.deleted() ? listing : listing.cutTo(_ -> NO_SOURCE);
  }
}
