package io.evenkeel.load;

import io.evenkeel.load.BulkSender.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Batches items and keeps several batches in flight. An id always takes the same lane, and a lane
 * sends one batch at a time, so rows with one id arrive in the file's order.
 */
final class Lanes {
  private static final int BATCH_ITEMS = 1000;
  private static final int BATCH_BYTES = 2 << 20;

  private final BulkSender sender;
  private final List<Lane> lanes;

  Lanes(BulkSender sender, int count) {
    this.sender = sender;
    this.lanes = Stream.generate(Lane::new).limit(count).toList();
  }

  /** Blocks while the item's lane is full. */
  void add(Item item) {
    lanes.get(Math.floorMod(item.id().hashCode(), lanes.size())).add(item);
  }

  /** Sends what is left and waits for all of it. */
  void finish() {
    lanes.forEach(Lane::flush);
    lanes.forEach(lane -> lane.inFlight.join());
  }

  private final class Lane {
    private List<Item> batch = new ArrayList<>();
    private long batchBytes;
    private CompletableFuture<Void> inFlight = CompletableFuture.completedFuture(null);

    void add(Item item) {
      batch.add(item);
      batchBytes += item.source().length;
      if (batch.size() >= BATCH_ITEMS || batchBytes >= BATCH_BYTES) {
        flush();
      }
    }

    void flush() {
      List<Item> full = batch;
      batch = new ArrayList<>();
      batchBytes = 0;
      inFlight.join();
      inFlight = CompletableFuture.runAsync(() -> sender.send(full), Thread::startVirtualThread);
    }
  }
}
