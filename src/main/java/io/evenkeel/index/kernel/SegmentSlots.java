package io.evenkeel.index.kernel;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where one Lucene segment's documents are in a table.
 *
 * @param slots by document; {@link #NONE} for one that was deleted before it was seen
 * @param newest for each run of {@link #RUN} documents, the highest serial up to the run's end
 * @param idleFinders by field, for a thread to take out and put back
 */
record SegmentSlots(int[] slots, long[] newest, Map<String, TermFinder> idleFinders) {
  static final int NONE = -1;
  static final int RUN = 64;

  static SegmentSlots of(int[] slots, long[] serials) {
    long[] newest = new long[Math.ceilDiv(slots.length, RUN)];
    long highest = -1;
    for (int doc = 0; doc < slots.length; doc++) {
      highest = Math.max(highest, serials[doc]);
      newest[doc / RUN] = highest;
    }
    return new SegmentSlots(slots, newest, new ConcurrentHashMap<>());
  }

  /** A document before which all are older than the serial, or -1 if every document is. */
  int firstFrom(long serial) {
    if (newest.length == 0 || newest[newest.length - 1] < serial) {
      return -1;
    }
    int found = Arrays.binarySearch(newest, serial - 1);
    int run = found < 0 ? -1 - found : found;
    while (newest[run] < serial) {
      run++;
    }
    return run * RUN;
  }
}
