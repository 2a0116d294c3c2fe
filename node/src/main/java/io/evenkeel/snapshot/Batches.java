package io.evenkeel.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The order in which an index is restored.
 *
 * <p>A snapshot is in order of hash, and so of group. Written that way it would fill three servers
 * at a time, and wait for balance. So all hashes are cut into <em>lanes</em>, about one for each
 * group of the cluster that is restored into, and each round takes the same thin slice of every
 * lane.
 */
public final class Batches {
  private static final long STEPS_PER_LANE = 1L << 32;
  private static final int BATCH_ITEMS = 1000;
  private static final int BATCH_BYTES = 2 << 20;
  private static final int THINNEST_ITEMS = 4;
  private static final int THICKEST_ITEMS = 100;

  /** A slice adds at most about one part in so many to what its group has. */
  private static final int GROWTH = 32;

  /** The steps {@code from} up to {@code to} of every {@code stride}-th lane. */
  public record Batch(long from, long to, int firstLane, int stride, int lanes) {
    public List<HashRange> ranges() {
      return IntStream.iterate(firstLane, lane -> lane < lanes, lane -> lane + stride)
          .mapToObj(
              lane ->
                  HashRange.ofParts(
                      lane * STEPS_PER_LANE + from,
                      lane * STEPS_PER_LANE + to,
                      lanes * STEPS_PER_LANE))
          .toList();
    }
  }

  private Batches() {}

  /** Batches that have every hash once, for so many items of so many bytes in all. */
  public static List<Batch> of(long items, long bytes, int lanes) {
    double batchItems =
        Math.clamp((double) BATCH_BYTES * items / Math.max(1, bytes), 1, BATCH_ITEMS);
    double stepsPerItem = (double) STEPS_PER_LANE * lanes / Math.max(1, items);
    var batches = new ArrayList<Batch>();
    for (long from = 0, to; from < STEPS_PER_LANE; from = to) {
      double sliceItems =
          Math.min(
              batchItems, Math.clamp(from / stepsPerItem / GROWTH, THINNEST_ITEMS, THICKEST_ITEMS));
      to = Math.min(STEPS_PER_LANE, from + (long) Math.ceil(sliceItems * stepsPerItem));
      int stride =
          Math.clamp((long) Math.ceil(lanes * ((to - from) / stepsPerItem) / batchItems), 1, lanes);
      for (int first = 0; first < stride; first++) {
        batches.add(new Batch(from, to, first, stride, lanes));
      }
    }
    return batches;
  }
}
