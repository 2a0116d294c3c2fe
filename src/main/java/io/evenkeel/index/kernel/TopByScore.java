package io.evenkeel.index.kernel;

/**
 * Offers a ranking by descending score only the matches that may be among its hits. Those that
 * match the weightiest clauses go first, and often leave the rest no chance.
 */
final class TopByScore {
  /** Covers the rounding by which a bound and a score may differ. */
  static final float SLACK = 1 + 1e-5f;

  private static final float FIRST_TARGET = 0.98f;

  /** With fewer matches, bounding their words costs as much as it saves. */
  private static final int WORTH_BOUNDS = 2 * Batch.FULL;

  private TopByScore() {}

  static void offer(Matches matches, Clause scorer, Ranking ranking) {
    float target = FIRST_TARGET * scorer.ceiling();
    Matches first = matches.reaching(scorer, target);
    offerBest(first, scorer, target, ranking);
    float needed = ranking.neededScore();
    if (needed < target && first.count() < matches.count()) {
      offerBest(matches.without(first).reaching(scorer, needed), scorer, needed, ranking);
    }
  }

  private static void offerBest(Matches matches, Clause scorer, float target, Ranking ranking) {
    if (matches.count() < WORTH_BOUNDS) {
      ranking.offerAll(matches);
      return;
    }
    Occupied words = matches.occupied();
    float[] bounds = matches.scratch().floats(words.size());
    scorer.bound(words, target, bounds);
    offerLikeliest(words, bounds, ranking);
    float needed = ranking.neededScore();
    for (int i = 0; i < words.size(); i++) {
      if (bounds[i] >= needed && ranking.offer(words, i)) {
        needed = ranking.neededScore();
      }
    }
    ranking.flush();
  }

  /** Raises the bar early, with the best word of each of several stripes. */
  private static void offerLikeliest(Occupied words, float[] bounds, Ranking ranking) {
    int stripe = Math.max(8, words.size() / (ranking.wanted() + 2));
    for (int start = 0; start < words.size(); start += stripe) {
      int best = Floats.highest(bounds, start, Math.min(words.size(), start + stripe));
      ranking.offer(words, best);
      bounds[best] = Float.NEGATIVE_INFINITY;
    }
    ranking.flush();
  }
}
