package io.evenkeel.index.facet;

import static io.evenkeel.index.segment.ColumnVectors.COUNTS_AT_ONCE;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.ColumnVectors;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Counts by number. It is quick to list a few counts among many numbers, or the largest of many.
 */
final class OrdinalCounts {
  /** Counts are taken as rows of this length, to find a floor below the largest. */
  private static final int ROW = 1024 + 16;

  /** A thread keeps counts for so many numbers between searches, and lists of a quarter as many. */
  static final int MOST_KEPT = 1 << 19;

  private static final int[] NONE = {};

  /** What {@link #drain} found. */
  int[] numbers = {};

  int[] counts = {};

  /** The sum of the counts that {@link #drain} left out. */
  int leftOut;

  /** By number plus one. All are 0 between uses. */
  private int[] byNumber = {};

  /** A bit for each count that is in use, unless {@link #crowded}. */
  private long[] used = {};

  private final int[] largest = new int[ROW];
  private final Scratch scratch;
  private int words;
  private boolean crowded;
  private long added;

  /** No more counts than this have been changed. */
  private long changed;

  OrdinalCounts(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Ends a search. */
  void clear() {
    if (byNumber.length > MOST_KEPT) {
      byNumber = NONE;
      used = new long[0];
    }
    if (numbers.length > MOST_KEPT / 4) {
      numbers = NONE;
      counts = NONE;
    }
  }

  /** Gets ready for numbers below that. */
  void start(int size) {
    if (words > 0) { // The last search failed half way.
      Arrays.fill(byNumber, 0);
      Arrays.fill(used, 0);
    }
    words = (size + Long.SIZE) >>> 6;
    crowded = words <= 16;
    added = 0;
    changed = 0;
    scratch.budget.spend(words / 16);
    if (used.length < words) {
      int length = ArrayUtil.oversize(words, Long.BYTES);
      scratch.hold((long) Integer.BYTES * (length * Long.SIZE - byNumber.length));
      byNumber = new int[length * Long.SIZE];
      used = new long[length];
    }
  }

  /** Adds {@code step} for each of some numbers. A 0 among them stands for none. */
  void addAll(int[] numbersPlusOne, int length, int step) {
    int[] tally = byNumber;
    // Neighbouring slots often share a value, and each addition would wait for the one before.
    int quarter = length >>> 2;
    for (int i = 0; i < quarter; i++) {
      tally[numbersPlusOne[i]] += step;
      tally[numbersPlusOne[i + quarter]] += step;
      tally[numbersPlusOne[i + 2 * quarter]] += step;
      tally[numbersPlusOne[i + 3 * quarter]] += step;
    }
    for (int i = 4 * quarter; i < length; i++) {
      tally[numbersPlusOne[i]] += step;
    }
    added += length;
    changed += length;
    crowded |= added > words;
    for (int i = 0; i < length && !crowded; i++) {
      used[numbersPlusOne[i] >>> 6] |= 1L << numbersPlusOne[i];
    }
  }

  /** Adds {@code step} times the counts of an array that is by number plus one. */
  void addCounts(int[] more, int length, int step) {
    crowded = true;
    changed += length;
    for (int i = 1; i < length; i++) {
      byNumber[i] += step * more[i];
    }
  }

  void add(int number, int count) {
    byNumber[number + 1] += count;
    added += count;
    changed++;
    if (!crowded) {
      used[(number + 1) >>> 6] |= 1L << (number + 1);
      crowded = added > words;
    }
  }

  /** Gives up the counts that are not 0, in order. */
  void drainTo(OrderedBuckets.Sink sink) {
    byNumber[0] = 0;
    for (int word = 0; word < words; word++) {
      long rest = crowded ? ColumnVectors.above(byNumber, word << 6, 0) : used[word];
      for (used[word] = 0; rest != 0; rest &= rest - 1) {
        int at = (word << 6) + Long.numberOfTrailingZeros(rest);
        if (byNumber[at] > 0) {
          sink.accept(at - 1, byNumber[at]);
        }
        byNumber[at] = 0;
      }
    }
    words = 0;
  }

  private void makeRoom(int wanted) {
    if (numbers.length < wanted) {
      int length = ArrayUtil.oversize(wanted + COUNTS_AT_ONCE, Integer.BYTES);
      scratch.hold(2L * Integer.BYTES * (length - numbers.length));
      numbers = new int[length];
      counts = new int[length];
    }
  }

  /** Moves the counts that are not 0 to {@link #numbers} and {@link #counts}, in order. */
  int drain() {
    return drain(Integer.MAX_VALUE);
  }

  /** The same, but it may leave out a count if more than {@code wanted} others are larger. */
  int drain(int wanted) {
    int[] tally = byNumber;
    tally[0] = 0;
    int length = words * Long.SIZE;
    makeRoom((int) Math.min(length, changed + 1));
    int floor = 0;
    int sum = 0;
    if (crowded && length > 2 * ROW && added > 2L * wanted && added < Integer.MAX_VALUE) {
      sum = ColumnVectors.largestByColumn(tally, length, largest);
      floor = Math.max(0, TermBuckets.nthLargest(largest, ROW, wanted + 1, sum) - 1);
    }
    int size = 0;
    for (int word = 0; word < words; word++) {
      long rest = crowded ? ColumnVectors.above(tally, word << 6, floor) : used[word];
      for (used[word] = 0; rest != 0; rest &= rest - 1) {
        int at = (word << 6) + Long.numberOfTrailingZeros(rest);
        numbers[size] = at - 1;
        counts[size] = tally[at];
        size += -tally[at] >>> 31;
        sum -= tally[at];
        tally[at] = 0;
      }
    }
    leftOut = floor > 0 ? sum : 0;
    if (floor > 0) {
      Arrays.fill(tally, 0, length, 0);
    }
    words = 0;
    return size;
  }
}
