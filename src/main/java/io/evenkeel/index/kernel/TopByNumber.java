package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.SortKey;

/** Offers a ranking by a number the bins of that field in order, until it has its hits. */
final class TopByNumber {
  private TopByNumber() {}

  static void offer(Matches matches, SortKey.Numeric key, NumberColumn column, Ranking ranking) {
    long flip = key.descending() ? -1 : 0;
    SlotValues values = column.values();
    if (values.anyHasSeveral()) {
      ranking.offerAll(matches.among(values.hasSeveral()));
    }
    int step = key.descending() ? -1 : 1;
    // Enough bins to hold the hits twice over, if the matches are spread like all listings.
    double share = 2d * ranking.wanted() / matches.count();
    int bin = column.binOf(ranking.start() ^ flip);
    while (column.hasBin(bin) && nearestRank(column, bin, flip) <= ranking.limit()) {
      int first = bin;
      for (double taken = 0; taken < share && column.hasBin(bin); bin += step) {
        taken += column.share(bin);
      }
      int last = bin - step;
      ranking.offerAll(column.inBins(matches, Math.min(first, last), Math.max(first, last)));
      share *= 4;
    }
    if ((key.missing() ^ flip) <= ranking.limit()) {
      ranking.offerAll(matches.notAmong(values.present()));
    }
  }

  private static long nearestRank(NumberColumn column, int bin, long flip) {
    return Math.min(column.lowest(bin) ^ flip, column.highest(bin) ^ flip);
  }
}
