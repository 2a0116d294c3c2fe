package io.evenkeel.index.kernel;

/** Postings as one search matches and scores them. */
abstract class PostingsClause implements Clause {
  private final Peaks peaks;
  private final TermWeight weight;
  private final float ceiling;
  private long[] matched = {};

  PostingsClause(Peaks peaks, TermWeight weight) {
    this.peaks = peaks;
    this.weight = weight;
    this.ceiling = weight.weight() == 0 ? 0 : peaks.ceiling(weight);
  }

  /** The positions that have the term. */
  abstract long[] find(Window window);

  /** Writes how often each candidate has the term, given what was found. */
  abstract void frequencies(Batch batch, long[] found, float[] out);

  @Override
  public final long[] match(Window window, long[] candidates) {
    matched = find(window);
    return matched;
  }

  @Override
  public final void score(Batch batch, float needed, float[] out) {
    if (weight.weight() == 0) {
      Clause.super.score(batch, needed, out);
    } else {
      frequencies(batch, matched, out);
      weight.score(batch, out);
    }
  }

  @Override
  public final float ceiling() {
    return ceiling;
  }

  @Override
  public final void keepReaching(float target, long[] positions, int words) {
    Bitmaps.and(positions, matched, positions, words);
  }

  @Override
  public final void bound(Occupied words, float target, float[] out) {
    peaks.bound(weight, matched, words, out);
  }
}
