package io.evenkeel.tools.corpus;

import java.util.ArrayDeque;

/** Draws rank r with weight 1 / (r + 1)^exponent, in constant time, by the alias method. */
public final class Zipf {
  /** Per column: the chance of keeping it, out of 2^31, above the rank to take otherwise. */
  private final long[] columns;

  public Zipf(int size, double exponent) {
    columns = new long[size];
    double[] heights = heights(size, exponent);
    var low = new ArrayDeque<Integer>();
    var high = new ArrayDeque<Integer>();
    for (int rank = 0; rank < size; rank++) {
      columns[rank] = rank;
      (heights[rank] < 1 ? low : high).push(rank);
    }
    while (!low.isEmpty() && !high.isEmpty()) {
      int taker = low.pop();
      int giver = high.pop();
      columns[taker] = (long) (heights[taker] * 0x1p31) << 32 | giver;
      heights[giver] -= 1 - heights[taker];
      (heights[giver] < 1 ? low : high).push(giver);
    }
  }

  private static double[] heights(int size, double exponent) {
    double[] heights = new double[size];
    double sum = 0;
    for (int rank = 0; rank < size; rank++) {
      heights[rank] = StrictMath.pow(rank + 1, -exponent);
      sum += heights[rank];
    }
    for (int rank = 0; rank < size; rank++) {
      heights[rank] *= size / sum;
    }
    return heights;
  }

  int draw(Dice dice) {
    return draw(dice.bits());
  }

  /** The rank that 64 random bits select. */
  public int draw(long bits) {
    int rank = (int) (((bits >>> 32) * columns.length) >>> 32);
    long column = columns[rank];
    // Without a branch, which could not be predicted, successive draws' cache misses overlap.
    int keep = (int) (((bits & Integer.MAX_VALUE) - (column >>> 32)) >> 63);
    return (rank & keep) | ((int) column & ~keep);
  }
}
