package io.evenkeel.statistics;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.wire.MalformedException;
import java.util.Arrays;
import java.util.List;

/** Finds a key in some {@link RareCounts}, which stay packed. Thread-safe. */
final class RareLookup {
  /** Their marks take a quarter of the room that the terms do. */
  private static final int BLOCK_TERMS = 16;

  private final List<byte[]> parts;

  /** The key of each block's first term. */
  private final long[] firstKeys;

  /** For each block, its part above the position of its first term. */
  private final long[] places;

  /** Throws a {@link MalformedException} if the parts hold no possible counts. */
  RareLookup(RareCounts rare) {
    parts = rare.parts();
    var keys = new LongArrayList();
    var starts = new LongArrayList();
    for (int part = 0; part < parts.size(); part++) {
      int position = 0;
      var each = new KeyedCounts.Cursor(parts.get(part));
      for (int term = 0; each.present(); term++) {
        if (each.count < 0) {
          throw new MalformedException("a count is negative");
        }
        if (term % BLOCK_TERMS == 0) {
          keys.add(each.key);
          starts.add((long) part << Integer.SIZE | position);
        }
        position = each.position();
        each.advance();
      }
    }
    firstKeys = keys.toArray();
    places = starts.toArray();
  }

  /** The key's count, or 0 if it has none. */
  long count(long key) {
    int found = Arrays.binarySearch(firstKeys, key);
    int block = found >= 0 ? found : -found - 2;
    if (block < 0) {
      return 0;
    }
    long place = places[block];
    var each = new KeyedCounts.Cursor(parts.get((int) (place >>> Integer.SIZE)), (int) place);
    each.key = firstKeys[block];
    while (each.key < key && each.present()) {
      each.advance();
    }
    return each.key == key ? each.count : 0;
  }
}
