package io.evenkeel.placement.counts;

import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes committed changes to the counting thread. Those that wait are bounded in bytes: a group
 * whose changes do not fit is counted again from the search index instead. One thread adds.
 */
public final class Inflow {
  static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private static final byte[] NO_SOURCE = {};

  private final ShareCounter counter;
  private final BiConsumer<Integer, List<Change>> landed;
  private final long mostBytes;
  private final AtomicLong waitingBytes = new AtomicLong();

  /** {@code landed} hears of a group's changes after the counter, and must not read sources. */
  public Inflow(ShareCounter counter, BiConsumer<Integer, List<Change>> landed) {
    this(counter, landed, MOST_BYTES);
  }

  Inflow(ShareCounter counter, BiConsumer<Integer, List<Change>> landed, long mostBytes) {
    this.counter = counter;
    this.landed = landed;
    this.mostBytes = mostBytes;
  }

  public void add(Executor counting, int group, long position, List<Change> changes) {
    if (waitingBytes.get() < mostBytes) {
      long bytes = Change.bytes(changes);
      waitingBytes.addAndGet(bytes);
      counting.execute(
          () -> {
            counter.apply(group, position, changes);
            landed.accept(group, changes);
            waitingBytes.addAndGet(-bytes);
          });
    } else {
      List<Change> bare =
          changes.stream()
              .map(each -> new Change(bare(each.before()), bare(each.after())))
              .toList();
      counting.execute(
          () -> {
            counter.missed(group, position);
            landed.accept(group, bare);
          });
    }
  }

  private static @Nullable Listing bare(@Nullable Listing listing) {
    return listing == null || listing.deleted() ? listing : listing.cutTo(_ -> NO_SOURCE);
  }
}
