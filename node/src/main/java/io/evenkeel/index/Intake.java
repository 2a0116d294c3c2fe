package io.evenkeel.index;

import io.evenkeel.index.segment.Visibility;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * Analyses listings and adds them to indexes. Each index has its own thread, so listings take turns
 * by what their analysis makes. A turn lasts until the deltas are within their room again.
 * Thread-safe.
 */
final class Intake {
  /** Every index can take an ordinary listing of this size at once. */
  private static final int SMALL_BYTES = 16 << 10;

  /**
   * An ordinary listing's analysis counts less than this many times its size, and takes three times
   * as much of the heap on the way. One that makes more, as with n-grams, is begun again alone.
   */
  private static final long GROWTH = 16;

  /** A larger listing goes alone. */
  private static final int MOST_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 400, 1 << 30);

  private static final Semaphore BYTES = new Semaphore(MOST_BYTES, true);

  private Intake() {}

  /** Whether the listing's values can be held without a turn. */
  static boolean isSmall(Listing listing) {
    return listing.bytes() <= SMALL_BYTES;
  }

  /** Takes {@code shipped} as {@link Analysis#of} does. */
  static void add(
      LocalIndex index,
      Analysis analysis,
      int range,
      Listing listing,
      long firstSeqNo,
      byte[] shipped)
      throws IOException, Analysis.Unreadable {
    int bytes = isSmall(listing) ? 0 : (int) Math.min(listing.bytes(), MOST_BYTES);
    while (true) {
      if (bytes > 0) {
        BYTES.acquireUninterruptibly(bytes);
      }
      try {
        long allowed = bytes == MOST_BYTES ? Long.MAX_VALUE : GROWTH * Math.max(bytes, SMALL_BYTES);
        AnalysedListing values =
            Budget.ifWithin(
                allowed, () -> analysis.of(Visibility.groupIn(range), listing, shipped));
        if (values != null) {
          index.add(range, listing, firstSeqNo, values);
          return;
        }
      } finally {
        BYTES.release(bytes);
      }
      bytes = MOST_BYTES;
    }
  }
}
