package io.evenkeel.index;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to publish a snapshot, and whether indexing keeps up. Each snapshot costs a segment,
 * so they come no more often than freshness needs. The indexer's thread records what it does; any
 * thread may call {@link #hurry} and {@link #keepsUp}.
 */
final class Pace {
  private static final long INTERVAL_NANOS = Duration.ofMillis(750).toNanos();
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(350).toNanos();
  private static final long MAX_BACKLOG_NANOS = Duration.ofMillis(350).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofMillis(1300).toNanos();
  private static final double SMOOTHING_BYTES = 1 << 20;

  private long publishedNanos;
  private long publishCostNanos;
  private volatile boolean hurried;
  private volatile double nanosPerByte = 500;
  private volatile @Nullable Long unpublishedSinceNanos;

  Pace(long nowNanos) {
    publishedNanos = nowNanos - INTERVAL_NANOS;
  }

  void hurry() {
    hurried = true;
  }

  /** Notes work for the next snapshot to show, which has waited since that time. */
  void unpublished(long sinceNanos) {
    if (unpublishedSinceNanos == null) {
      unpublishedSinceNanos = sinceNanos;
    }
  }

  void indexed(long bytes, long tookNanos) {
    double weight = Math.min(1, bytes / SMOOTHING_BYTES);
    double estimate = nanosPerByte;
    nanosPerByte = estimate + weight * ((double) tookNanos / bytes - estimate);
  }

  /** How long until a snapshot is due, which is not positive if it is due now. */
  long untilDueNanos(long nowNanos, boolean backlogEmpty) {
    Long since = unpublishedSinceNanos;
    if (since == null) {
      return Long.MAX_VALUE;
    }
    // The interval counts from the start of the last snapshot, so a slow one adds nothing to it.
    long sincePublished = nowNanos - publishedNanos;
    long untilRegular =
        Math.max(INTERVAL_NANOS - publishCostNanos, LEAST_GAP_NANOS) - sincePublished;
    if (!backlogEmpty) {
      return Math.max(untilRegular, hurried ? 0 : LEAST_GAP_NANOS - (nowNanos - since));
    }
    // Hurried snapshots may take half of the thread's time at most.
    boolean urgent = hurried || nowNanos - since >= INTERVAL_NANOS;
    return urgent ? Math.min(publishCostNanos - sincePublished, untilRegular) : untilRegular;
  }

  /** Call before checking whether the backlog is empty, so that no request to hurry is lost. */
  boolean takeHurry() {
    boolean was = hurried;
    hurried = false;
    return was;
  }

  void published(long startedNanos, long nowNanos) {
    publishedNanos = nowNanos;
    publishCostNanos = nowNanos - startedNanos;
    unpublishedSinceNanos = null;
  }

  boolean keepsUp(Backlog backlog, long nowNanos) {
    Long since = unpublishedSinceNanos;
    Backlog.Entry oldest = backlog.peek();
    return backlog.bytes() * nanosPerByte <= MAX_BACKLOG_NANOS
        && (since == null || nowNanos - since <= MAX_AGE_NANOS)
        && (oldest == null || nowNanos - oldest.arrivedNanos() <= INTERVAL_NANOS);
  }
}
