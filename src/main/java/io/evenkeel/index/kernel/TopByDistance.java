package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortKey;
import org.apache.lucene.util.NumericUtils;

/** Offers a ranking by ascending distance ever wider rings, until it has its hits. */
final class TopByDistance {
  private static final double FIRST_METERS = 2_000;
  private static final double LAST_METERS = 10_000_000;

  private TopByDistance() {}

  static void offer(Matches matches, SortKey.Distance key, PointColumn column, Ranking ranking) {
    Window window = matches.window();
    long[] left = matches.scratch().longs(window.size());
    long[] ring = matches.scratch().longs(window.size());
    System.arraycopy(matches.positions(), 0, left, 0, window.size());
    for (double meters = FIRST_METERS; meters < LAST_METERS; meters *= 3) {
      var radius = new Node.Distance(key.field(), key.latitude(), key.longitude(), meters);
      column.match(new Circle(radius), window, left, ring);
      ranking.offerAll(new Matches(window, ring, matches.scratch()));
      // The metre to spare is for the two formulas' rounding.
      if (ranking.limit() < NumericUtils.doubleToSortableLong(meters - 1)) {
        return;
      }
      Bitmaps.andNot(left, ring, left, window.size());
    }
    ranking.offerAll(new Matches(window, left, matches.scratch()));
  }
}
