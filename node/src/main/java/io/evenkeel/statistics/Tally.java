package io.evenkeel.statistics;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.evenkeel.wire.Hashes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * The counts of all of one server's terms, kept during a recount so that every range of keys is of
 * the same moment. Nothing bounds their number, so they lie outside the heap, in sorted runs. One
 * thread at a time may use it.
 */
final class Tally implements Sieve.Witness, AutoCloseable {
  /** An entry is a key above a count. A larger count takes several entries. */
  private static final int COUNT_BITS = Long.SIZE - 1 - KeyedCounts.KEY_BITS;

  private static final int MOST_COUNT = (1 << COUNT_BITS) - 1;
  private static final int RUN_ENTRIES = 200_000;

  private final Arena arena = Arena.ofShared();
  private final List<MemorySegment> runs = new ArrayList<>();
  private long[] open = {};
  private int openEntries;

  @Override
  public void term(long fieldHash, BytesRef term, int listings) {
    long key = KeyedCounts.key(fieldHash, Hashes.of(term.bytes, term.offset, term.length));
    for (int left = listings; left > 0; left -= MOST_COUNT) {
      if (openEntries == open.length) {
        closeRun();
        open = new long[RUN_ENTRIES];
      }
      open[openEntries++] = key << COUNT_BITS | Math.min(left, MOST_COUNT);
    }
  }

  private void closeRun() {
    if (openEntries > 0) {
      Arrays.sort(open, 0, openEntries);
      MemorySegment run = arena.allocate(JAVA_LONG, openEntries);
      MemorySegment.copy(open, 0, run, JAVA_LONG, 0, openEntries);
      runs.add(run);
      open = new long[0];
      openEntries = 0;
    }
  }

  /** The counts from one key up to another, or of the first part if that has too many terms. */
  KeyedCounts range(long from, long to, int mostTerms) {
    closeRun();
    long end = to;
    while (end - from > 1 && entriesBetween(from, end) > mostTerms) {
      end = from + (end - from) / 2;
    }
    long[] entries = sortedBetween(from, end);
    var packer = new KeyedCounts.Packer();
    for (int i = 0; i < entries.length; ) {
      long key = entries[i] >>> COUNT_BITS;
      long count = 0;
      for (; i < entries.length && entries[i] >>> COUNT_BITS == key; i++) {
        count += entries[i] & MOST_COUNT;
      }
      packer.add(key, count);
    }
    return packer.until(end);
  }

  private long[] sortedBetween(long from, long end) {
    long[] entries = new long[Math.toIntExact(entriesBetween(from, end))];
    int filled = 0;
    for (MemorySegment run : runs) {
      int first = entriesBelow(run, from);
      int length = entriesBelow(run, end) - first;
      MemorySegment.copy(run, JAVA_LONG, (long) first * Long.BYTES, entries, filled, length);
      filled += length;
    }
    Arrays.sort(entries);
    return entries;
  }

  private long entriesBetween(long from, long end) {
    return runs.stream().mapToLong(run -> entriesBelow(run, end) - entriesBelow(run, from)).sum();
  }

  private static int entriesBelow(MemorySegment run, long key) {
    int low = 0;
    int high = (int) (run.byteSize() / Long.BYTES);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (run.getAtIndex(JAVA_LONG, middle) >>> COUNT_BITS < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void close() {
    arena.close();
  }
}
