package io.evenkeel.index.kernel;

import java.util.Arrays;

/** A filter whose matches all have one score. */
final class ConstantClause implements Clause {
  private final Clause filter;
  private final float score;
  private long[] matched = {};

  ConstantClause(Clause filter, float score) {
    this.filter = filter;
    this.score = score;
  }

  @Override
  public boolean readsValues() {
    return filter.readsValues();
  }

  @Override
  public Window narrow(Window window) {
    return filter.narrow(window);
  }

  @Override
  public long[] match(Window window, long[] candidates) {
    matched = filter.match(window, candidates);
    return matched;
  }

  @Override
  public void score(Batch batch, float needed, float[] out) {
    Arrays.fill(out, 0, batch.size, score);
    batch.keepOnly(matched, out);
  }

  @Override
  public float ceiling() {
    return score;
  }

  @Override
  public void keepReaching(float target, long[] positions, int words) {
    Bitmaps.and(positions, matched, positions, words);
  }

  @Override
  public void bound(Occupied words, float target, float[] out) {
    Arrays.fill(out, 0, words.size(), score);
    words.keepOnly(matched, out);
  }
}
