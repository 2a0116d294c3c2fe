package io.evenkeel.tools.load;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Batches items and keeps several batches in flight. An id always takes the same lane, and a lane
 * sends one batch at a time, so rows with one id arrive in the file's order.
 */
final class Lanes {
  private static final int BATCH_ITEMS = 1000;
  private static final int BATCH_BYTES = 2 << 20;

  private final List<Handoff<BulkItem>> lanes;

  Lanes(Consumer<List<BulkItem>> work, int count) {
    lanes = Stream.generate(() -> new Handoff<>(BATCH_BYTES, work)).limit(count).toList();
  }

  /** Blocks while the item's lane is full. */
  void add(BulkItem item) {
    lanes
        .get(Math.floorMod(item.id().hashCode(), lanes.size()))
        .add(item, Math.max(item.bytes(), BATCH_BYTES / BATCH_ITEMS));
  }

  /** Sends what is left and waits for all of it. */
  void finish() {
    lanes.forEach(Handoff::flush);
    lanes.forEach(Handoff::await);
  }
}
