package io.evenkeel.index;

import io.evenkeel.index.base.Base;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an index that was closed for want of memory would fit. Its files do not follow the
 * writes meanwhile, so it counts the listings in the record store, and takes each to need what
 * those in the files do. Confined to the indexer's thread.
 */
final class Reopening implements AutoCloseable {
  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Between two counts it rests so many times as long as the first took. */
  private static final int RESTS_PER_COUNT = 4;

  private final Edition edition;
  private final Indexer.Parts parts;
  private final Backlog backlog;

  /** Whether it had been open, so that files which fit prove nothing. */
  private final boolean outgrew;

  private final double lastBytesPerListing;
  private double bytesPerListing = Double.NaN;
  private final Queue<Integer> uncounted = new ArrayDeque<>();
  private RecordReader.@Nullable Scan scan;
  private long counting;
  private long countBeganNanos;
  private long countAtNanos;
  private long countedRevision;

  /** As of the last whole count, or -1. */
  private long listings = -1;

  private boolean mayHaveShrunk = true;

  /** {@code bytesPerListing} is what the index took while it was open, or 0 if it never was. */
  Reopening(Edition edition, Indexer.Parts parts, Backlog backlog, double bytesPerListing) {
    this.edition = edition;
    this.parts = parts;
    this.backlog = backlog;
    outgrew = bytesPerListing > 0;
    lastBytesPerListing = bytesPerListing;
    countAtNanos = parts.clock().nowNanos();
  }

  /** Hears of an entry that the closed index leaves out. */
  void missed(Backlog.Entry entry) {
    mayHaveShrunk |= entry.changes().stream().anyMatch(change -> change.latest().deleted());
  }

  boolean isCounting() {
    return !uncounted.isEmpty();
  }

  /** Whether to open the index now. It deletes the files if the listings fit and those do not. */
  boolean isDue() throws IOException {
    boolean filesFit = Base.fits(LocalIndex.bytesToOpen(parts.folder(), edition));
    if (filesFit && !outgrew) {
      return true;
    }
    if (listings < 0
        || !parts
            .memory()
            .hasRoomFor((long) (listings * bytesPerListing()), parts.clock().nowNanos())) {
      return false;
    }
    if (!filesFit) {
      LocalIndex.delete(parts.folder(), edition);
    }
    return true;
  }

  private double bytesPerListing() throws IOException {
    if (Double.isNaN(bytesPerListing)) {
      long slots = LocalIndex.slotsInFiles(parts.folder(), edition);
      bytesPerListing =
          slots == 0
              ? lastBytesPerListing
              : (double) LocalIndex.bytesToOpen(parts.folder(), edition) / slots;
    }
    return bytesPerListing;
  }

  /** Counts listings until the deadline, if there may be fewer than at the last count. */
  void count(long deadlineNanos) {
    long now = parts.clock().nowNanos();
    if (!isCounting()) {
      if (now - countAtNanos < 0 || (!mayHaveShrunk && backlog.revision() == countedRevision)) {
        return;
      }
      mayHaveShrunk = false;
      countedRevision = backlog.revision();
      countBeganNanos = now;
      counting = 0;
      // A server that has just started may not have told of all its groups yet.
      parts.maps().current().groupsOf(parts.self()).forEach(group -> uncounted.add(group.id()));
      backlog.groups().stream().filter(group -> !uncounted.contains(group)).forEach(uncounted::add);
    }
    while (isCounting()) {
      countOne();
      now = parts.clock().nowNanos();
      if (!isCounting()) {
        listings = counting;
        countAtNanos = now + Math.max(LEAST_PAUSE_NANOS, RESTS_PER_COUNT * (now - countBeganNanos));
      } else if (now - deadlineNanos >= 0) {
        return;
      }
    }
  }

  private void countOne() {
    RecordReader.Scan current = scan;
    if (current == null) {
      current = parts.records().scan(uncounted.element(), edition.indexId());
      scan = current;
    }
    Listing next = current.next();
    if (next == null) {
      close();
      uncounted.remove();
    } else if (!next.deleted()) {
      counting++;
    }
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }
}
