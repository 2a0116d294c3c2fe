package io.evenkeel.index.kernel;

/** Offers a ranking by descending score only the words that may hold one of its hits. */
final class TopByScore {
  /** Covers the rounding by which a bound and a score may differ. */
  static final float SLACK = 1 + 1e-5f;

  private TopByScore() {}

  static void offer(Matches matches, Clause query, int topN, Ranking ranking) {
    Window window = matches.window();
    long[] positions = matches.positions();
    float[] bounds = matches.scratch().floats(window.size());
    query.bound(matches, bounds);
    offerLikeliest(matches, bounds, topN, ranking);
    float needed = ranking.neededScore();
    for (int i = 0; i < window.size(); i++) {
      if (bounds[i] >= needed) {
        long contenders = positions[i] & (needed > 0 ? query.contenders(i, needed) : -1);
        needed = ranking.offer(window, i, contenders) ? ranking.neededScore() : needed;
      }
    }
  }

  /** Raises the bar early, with the best word of each of several stripes. */
  private static void offerLikeliest(
      Matches matches, float[] bounds, int stripes, Ranking ranking) {
    int size = matches.window().size();
    int stripe = Math.max(8, size / stripes);
    for (int start = 0; start < size; start += stripe) {
      int best = start;
      for (int i = start + 1; i < Math.min(size, start + stripe); i++) {
        best = bounds[i] > bounds[best] ? i : best;
      }
      ranking.offer(matches.window(), best, matches.positions()[best]);
      bounds[best] = Float.NEGATIVE_INFINITY;
    }
    ranking.flush();
  }
}
