package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A growing dictionary's terms in byte order. Only folding and the queries that walk the terms need
 * it, so it is brought up to date when one asks, by sorting just the newer terms. Thread-safe.
 */
final class TermOrder {
  private static final int NUMBER_BITS = 28;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private static final int TOUCHED_AT_ONCE = 128;

  private final AtomicReference<int[]> longest = new AtomicReference<>(new int[0]);

  /**
   * The numbers of the terms, in byte order. Threads may do the same work twice, so that no search
   * waits for a fold.
   */
  int[] of(DeltaTerms terms) {
    int[] known = longest.get();
    if (terms.size() < known.length) {
      return Arrays.stream(known).filter(number -> number < terms.size()).toArray();
    } else if (terms.size() == known.length) {
      return known;
    }
    int[] sorted = merge(terms, known, sortFrom(terms, known.length));
    longest.accumulateAndGet(sorted, (a, b) -> a.length < b.length ? b : a);
    return sorted;
  }

  /** Sorts by four bytes at a time, packed in longs, so that it seldom reads a term twice. */
  private static int[] sortFrom(DeltaTerms terms, int first) {
    long[] keys = new long[terms.size() - first];
    Arrays.setAll(keys, i -> first + i);
    var term = new BytesRefBuilder();
    // Each stretch that is still to be sorted is its start, its end and the bytes that it shares.
    IntArrayList stretches = IntArrayList.from(0, keys.length, 0);
    while (!stretches.isEmpty()) {
      int shared = stretches.removeLast();
      int to = stretches.removeLast();
      int from = stretches.removeLast();
      for (int i = from; i < to; i++) {
        if ((i - from) % TOUCHED_AT_ONCE == 0) {
          terms.touchTerms(
              at -> (int) keys[at] & NUMBER_MASK, i, Math.min(to, i + TOUCHED_AT_ONCE));
        }
        int number = (int) keys[i] & NUMBER_MASK;
        keys[i] = key(terms.term(number, term), shared) << NUMBER_BITS | number;
      }
      Arrays.sort(keys, from, to);
      for (int start = from, end = from + 1; end <= to; end++) {
        if (end == to || keys[end] >>> NUMBER_BITS != keys[start] >>> NUMBER_BITS) {
          if (end - start > 1) {
            stretches.add(start, end);
            stretches.add(shared + Integer.BYTES);
          }
          start = end;
        }
      }
    }
    int[] numbers = new int[keys.length];
    Arrays.setAll(numbers, i -> (int) keys[i] & NUMBER_MASK);
    return numbers;
  }

  /** Four bytes of a term, padded with zeros, and then how many of them and the next it has. */
  private static long key(BytesRef term, int from) {
    long key = 0;
    for (int at = from; at < from + Integer.BYTES; at++) {
      key = key << Byte.SIZE | (at < term.length ? term.bytes[term.offset + at] & 0xFF : 0);
    }
    return key << 3 | Math.min(term.length - from, Integer.BYTES + 1);
  }

  private static int[] merge(DeltaTerms terms, int[] older, int[] newer) {
    if (older.length == 0) {
      return newer;
    }
    int[] merged = new int[older.length + newer.length];
    var a = new BytesRefBuilder();
    var b = new BytesRefBuilder();
    boolean isDense = older.length < TOUCHED_AT_ONCE / 4 * newer.length;
    int touched = 0;
    int taken = 0;
    for (int i = 0; i < newer.length; i++) {
      terms.term(newer[i], a);
      int low = taken;
      int high = taken;
      // Its place is seldom far from the last, so it is sought from there in growing steps.
      for (int step = 1; high < older.length; step *= 2) {
        if (isDense && high >= touched) {
          touched = Math.min(older.length, high + TOUCHED_AT_ONCE);
          terms.touchTerms(at -> older[at], high, touched);
        }
        if (terms.term(older[high], b).compareTo(a.get()) > 0) {
          break;
        }
        low = high + 1;
        high = Math.min(older.length, high + step);
      }
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (terms.term(older[middle], b).compareTo(a.get()) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(older, taken, merged, taken + i, low - taken);
      merged[low + i] = newer[i];
      taken = low;
    }
    System.arraycopy(older, taken, merged, taken + newer.length, older.length - taken);
    return merged;
  }
}
