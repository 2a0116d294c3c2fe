package io.evenkeel.index.kernel;

/**
 * How much time the queries that come again have cost, by fingerprint. Each place of a table holds
 * one query's <em>credit</em>. Other queries' costs wear that down, and take the place once it is
 * gone, so the dear and frequent ones stay. Threads race harmlessly.
 */
final class Repeats {
  private static final int PLACE_BITS = 17;
  private static final int MOST_CREDIT = (1 << 10) - 1;
  private static final int KEPT = MOST_CREDIT + 1;
  private static final int STANDING = KEPT | MOST_CREDIT;

  /**
   * Some bits of a fingerprint, above its <em>standing</em>: its credit, and whether it is kept.
   */
  private final int[] places = new int[1 << PLACE_BITS];

  private static int placeOf(long fingerprint) {
    return (int) (fingerprint >>> -PLACE_BITS);
  }

  /** It is 0 for a query that has not come before, or has lost its place. */
  int standing(long fingerprint) {
    int held = places[placeOf(fingerprint)];
    return ((held ^ (int) fingerprint) & ~STANDING) == 0 ? held & STANDING : 0;
  }

  /** In microseconds. */
  static int creditOf(int standing) {
    return standing & MOST_CREDIT;
  }

  /** Whether its matches were known when it last came. */
  static boolean isKept(int standing) {
    return (standing & KEPT) != 0;
  }

  void add(long fingerprint, int micros, boolean kept) {
    int held = places[placeOf(fingerprint)];
    int own = standing(fingerprint);
    if (own == 0 && creditOf(held) > micros) {
      places[placeOf(fingerprint)] = held - micros;
    } else {
      set(fingerprint, creditOf(own) + micros, kept);
    }
  }

  void set(long fingerprint, int micros, boolean kept) {
    places[placeOf(fingerprint)] =
        ((int) fingerprint & ~STANDING) | (kept ? KEPT : 0) | Math.min(micros, MOST_CREDIT);
  }
}
