package io.evenkeel.index.delta;

/** What a delta weighs so far, with the deltas of its nested objects. */
final class Weight {
  private long usedBytes;
  private long heapBytes;

  void add(long used, long heap) {
    usedBytes += used;
    heapBytes += heap;
  }

  /** What its listings need, which decides when it is full. */
  long usedBytes() {
    return usedBytes;
  }

  /** What it takes of the heap, with the room in its arrays that it has yet to fill. */
  long heapBytes() {
    return heapBytes;
  }
}
