package io.evenkeel.placement.counts;

import io.evenkeel.schema.WordKeys;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/**
 * Sets the totals of the words that are not on the steered list, and finds the highest of them
 * without reading every row.
 */
final class UnlistedTotals {
  private static final int BLOCK_WORDS = 64;

  private final WordRows rows;

  /** For each block of word numbers, an int that none of their totals is above. */
  private final OffHeap.Region blockBounds;

  /** By word space, how many words have each positive total. */
  private final int[][] histograms = new int[WordKeys.SPACES][0];

  /** By word space, a total that no word is above. */
  private final int[] spaceBounds = new int[WordKeys.SPACES];

  UnlistedTotals(OffHeap scratch, WordRows rows) {
    this.rows = rows;
    blockBounds = scratch.region();
  }

  void set(int number, int total) {
    int before = rows.total(number);
    int space = WordKeys.spaceOf(rows.word(number));
    rows.setTotal(number, total);
    if (before > 0) {
      histograms[space][before]--;
    }
    if (total > spaceBounds[space]) {
      spaceBounds[space] = total;
      histograms[space] = ArrayUtil.grow(histograms[space], total + 1);
    }
    if (total > 0) {
      histograms[space][total]++;
      long at = (long) (number / BLOCK_WORDS) * Integer.BYTES;
      blockBounds.reserve(at + Integer.BYTES);
      blockBounds.setInt(at, Math.max(total, blockBounds.getInt(at)));
    }
  }

  /** The highest total in each word space. */
  int[] highest() {
    for (int space = 0; space < WordKeys.SPACES; space++) {
      while (spaceBounds[space] > 0 && histograms[space][spaceBounds[space]] == 0) {
        spaceBounds[space]--;
      }
    }
    return spaceBounds.clone();
  }

  /** A total that no word of the space is above. */
  int bound(int space) {
    return spaceBounds[space];
  }

  /** How many words of the space have at least that total, which must be positive. */
  int countFrom(int space, int least) {
    return IntStream.rangeClosed(least, spaceBounds[space]).map(at -> histograms[space][at]).sum();
  }

  /** Passes on the number of each word with at least that total, which must be positive. */
  void forEachFrom(int least, IntConsumer action) {
    for (int block = 0; block < blockBounds.size() / Integer.BYTES; block++) {
      long at = (long) block * Integer.BYTES;
      if (blockBounds.getInt(at) >= least) {
        blockBounds.setInt(at, scan(block, least, action));
      }
    }
  }

  /** Returns the block's highest total. */
  private int scan(int block, int least, IntConsumer action) {
    int highest = 0;
    int end = Math.min(rows.end(), (block + 1) * BLOCK_WORDS);
    for (int number = block * BLOCK_WORDS; number < end; number++) {
      int total = rows.total(number);
      highest = Math.max(highest, total);
      if (total >= least) {
        action.accept(number);
      }
    }
    return highest;
  }
}
