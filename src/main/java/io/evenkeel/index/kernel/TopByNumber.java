package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.SortKey;

/** Offers a ranking by a number the bins of that field in order, until it has its hits. */
final class TopByNumber {
  private TopByNumber() {}

  static void offer(Matches matches, SortKey.Numeric key, NumberColumn column, Ranking ranking) {
    long flip = key.descending() ? -1 : 0;
    SlotValues values = column.values();
    offer(matches, values.hasSeveral(), column.fromBin(column.bins()), 0, ranking);
    for (int step = 0; step < column.bins(); step++) {
      int bin = key.descending() ? column.bins() - 1 - step : step;
      long a = column.lowest(bin) ^ flip;
      long b = column.highest(bin) ^ flip;
      if (Math.min(a, b) <= ranking.limit() && Math.max(a, b) >= ranking.start()) {
        offer(matches, column.fromBin(bin), column.fromBin(bin + 1), 0, ranking);
      }
    }
    if ((key.missing() ^ flip) <= ranking.limit()) {
      offer(matches, values.present(), values.present(), -1, ranking);
    }
  }

  /** Offers the matches that are in {@code with}, or in {@code or}, but not in {@code without}. */
  private static void offer(
      Matches matches, long[] with, long[] without, long or, Ranking ranking) {
    Window window = matches.window();
    long[] positions = matches.positions();
    for (int i = 0; i < window.size(); i++) {
      int word = window.words()[i];
      long bits = positions[i] & (with[word] | or) & ~without[word];
      if (bits != 0) {
        ranking.offer(window, i, bits);
      }
    }
    ranking.flush();
  }
}
