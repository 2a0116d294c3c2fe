package io.evenkeel.index.kernel;

/**
 * How much time the queries that come again have cost, by fingerprint. Each place of a table holds
 * one query's <em>credit</em>. Other queries' costs wear that down, and take the place once it is
 * gone, so the dear and frequent ones stay. Threads race harmlessly.
 */
final class Repeats {
  private static final int PLACE_BITS = 17;
  private static final int MOST_CREDIT = (1 << 10) - 1;

  /** Some bits of a fingerprint, above the credit. */
  private final int[] places = new int[1 << PLACE_BITS];

  private static int placeOf(long fingerprint) {
    return (int) (fingerprint >>> -PLACE_BITS);
  }

  private static int markOf(long fingerprint) {
    return (int) fingerprint & ~MOST_CREDIT;
  }

  /** In microseconds. It is 0 for a query that has not come before, or has lost its place. */
  int credit(long fingerprint) {
    int held = places[placeOf(fingerprint)];
    return (held & ~MOST_CREDIT) == markOf(fingerprint) ? held & MOST_CREDIT : 0;
  }

  void add(long fingerprint, int micros) {
    int held = places[placeOf(fingerprint)];
    int credit = held & MOST_CREDIT;
    if ((held & ~MOST_CREDIT) == markOf(fingerprint)) {
      set(fingerprint, credit + micros);
    } else if (credit > micros) {
      places[placeOf(fingerprint)] = held - micros;
    } else {
      set(fingerprint, micros);
    }
  }

  void set(long fingerprint, int micros) {
    places[placeOf(fingerprint)] = markOf(fingerprint) | Math.min(micros, MOST_CREDIT);
  }
}
