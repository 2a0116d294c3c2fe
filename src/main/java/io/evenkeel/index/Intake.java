package io.evenkeel.index;

import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * Analyses listings and adds them to indexes. A listing can take fifty times its size on the way,
 * and each index has its own thread, so large ones take turns. Thread-safe.
 */
final class Intake {
  /** Every index can take a listing of this size at once. */
  private static final int SMALL_BYTES = 16 << 10;

  /** A larger listing goes alone. */
  private static final int MOST_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 400, 1 << 30);

  private static final Semaphore BYTES = new Semaphore(MOST_BYTES, true);

  private Intake() {}

  /** Takes {@code shipped} as {@link Analysis#of} does. */
  static void add(LocalIndex index, Analysis analysis, int group, Listing listing, byte[] shipped)
      throws IOException, Analysis.Unreadable {
    int bytes = listing.bytes() <= SMALL_BYTES ? 0 : (int) Math.min(listing.bytes(), MOST_BYTES);
    if (bytes > 0) {
      BYTES.acquireUninterruptibly(bytes);
    }
    try {
      index.add(group, listing, analysis.of(group, listing, shipped));
    } finally {
      BYTES.release(bytes);
    }
  }
}
