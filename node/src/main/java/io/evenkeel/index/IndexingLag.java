package io.evenkeel.index;

import java.time.Duration;

/** Judges whether indexing keeps up. The indexer's thread reports, and any thread may ask. */
final class IndexingLag {
  private static final long MOST_WORK_NANOS = Duration.ofMillis(350).toNanos();
  private static final long MOST_AGE_NANOS = Duration.ofMillis(750).toNanos();
  private static final long FAR_BEHIND_NANOS = Duration.ofSeconds(3).toNanos();
  private static final double SMOOTHING_BYTES = 1 << 20;

  private volatile double nanosPerByte = 100;
  private volatile boolean foldsBehind;

  void indexed(long bytes, long tookNanos) {
    double weight = Math.min(1, bytes / SMOOTHING_BYTES);
    double estimate = nanosPerByte;
    nanosPerByte = estimate + weight * ((double) tookNanos / bytes - estimate);
  }

  /** Says whether the indexer may soon have to wait for a fold. */
  void foldsBehind(boolean behind) {
    foldsBehind = behind;
  }

  static boolean isFarBehind(Backlog backlog, long nowNanos) {
    Backlog.Entry oldest = backlog.peek();
    return oldest != null && nowNanos - oldest.arrivedNanos() > FAR_BEHIND_NANOS;
  }

  boolean keepsUp(Backlog backlog, long nowNanos) {
    Backlog.Entry oldest = backlog.peek();
    return oldest == null
        || (!foldsBehind
            && backlog.hasRoom()
            && backlog.bytes() * nanosPerByte <= MOST_WORK_NANOS
            && nowNanos - oldest.arrivedNanos() <= MOST_AGE_NANOS);
  }
}
