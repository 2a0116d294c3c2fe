package io.evenkeel.index.kernel;

import java.util.Arrays;
import java.util.List;

/**
 * Any of several choices, scored by the best and a part of the others. With no such part, a choice
 * that cannot reach the needed score is not looked at, which spares most searches the description.
 */
final class DisMaxClause implements Clause {
  private final List<Clause> choices;
  private final float tieBreaker;
  private final Scratch scratch;
  private final long[][] matched;
  private final float[][] bounds;
  private final float[] highest;
  private float[] part = {};
  private double[] others = {};

  DisMaxClause(List<Clause> choices, float tieBreaker, Scratch scratch) {
    this.choices = choices;
    this.tieBreaker = tieBreaker;
    this.scratch = scratch;
    matched = new long[choices.size()][];
    bounds = new float[choices.size()][];
    highest = new float[choices.size()];
    Arrays.fill(highest, Float.POSITIVE_INFINITY);
  }

  @Override
  public long[] match(Window window, long[] candidates) {
    long[] any = scratch.longs(window.size());
    Arrays.fill(any, 0, window.size(), 0);
    for (int i = 0; i < matched.length; i++) {
      matched[i] = choices.get(i).match(window, candidates);
      Words.or(any, matched[i], any, window.size());
    }
    return any;
  }

  @Override
  public void score(Batch batch, float needed, float[] out) {
    start(out, batch.size);
    for (int i = 0; i < matched.length; i++) {
      if (tieBreaker != 0 || highest[i] >= needed) {
        choices.get(i).score(batch, tieBreaker == 0 ? needed : 0, part);
        add(out, part, batch.size);
      }
    }
    finish(out, batch.size);
  }

  @Override
  public void bound(Matches matches, float[] out) {
    int size = matches.window().size();
    start(out, size);
    for (int i = 0; i < matched.length; i++) {
      bounds[i] = scratch.floats(size);
      choices.get(i).bound(matches, bounds[i]);
      highest[i] = Words.maxOfPositive(bounds[i], size);
      add(out, bounds[i], size);
    }
    finish(out, size);
  }

  @Override
  public long contenders(int index, float needed) {
    long contenders = tieBreaker == 0 ? 0 : -1;
    for (int i = 0; tieBreaker == 0 && i < matched.length; i++) {
      if (bounds[i][index] >= needed) {
        contenders |= matched[i][index] & choices.get(i).contenders(index, needed);
      }
    }
    return contenders;
  }

  private void start(float[] best, int size) {
    if (part.length == 0) {
      part = scratch.floats(Batch.CAPACITY);
    }
    Arrays.fill(best, 0, size, 0);
    if (tieBreaker != 0) {
      others = others.length < size ? scratch.doubles(Math.max(size, Batch.CAPACITY)) : others;
      Arrays.fill(others, 0, size, 0);
    }
  }

  private void add(float[] best, float[] scores, int size) {
    for (int i = 0; tieBreaker != 0 && i < size; i++) {
      others[i] += Math.min(best[i], scores[i]);
    }
    for (int i = 0; i < size; i++) {
      best[i] = Math.max(best[i], scores[i]);
    }
  }

  private void finish(float[] best, int size) {
    for (int i = 0; tieBreaker != 0 && i < size; i++) {
      best[i] = (float) (best[i] + others[i] * tieBreaker);
    }
  }
}
