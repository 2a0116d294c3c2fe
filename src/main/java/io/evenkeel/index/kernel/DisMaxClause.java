package io.evenkeel.index.kernel;

import java.util.Arrays;

/**
 * Any of several choices, scored by the best and a part of the others. With no such part, a choice
 * that cannot change the outcome is not looked at, which spares most searches the description.
 */
final class DisMaxClause implements Clause {
  private final Clause[] choices;
  private final float tieBreaker;
  private final Scratch scratch;
  private final long[][] matched;
  private final float ceiling;
  private float[] part = {};
  private double[] others = {};

  DisMaxClause(Clause[] choices, float tieBreaker, Scratch scratch) {
    this.choices = choices;
    this.tieBreaker = tieBreaker;
    this.scratch = scratch;
    matched = new long[choices.length][];
    float best = 0;
    double sum = 0;
    for (int i = 0; i < choices.length; i++) {
      Clause choice = choices[i];
      sum += choice.ceiling();
      // The order of a sum decides its last bit, but the best of several is the same in any order.
      if (tieBreaker == 0 && choice.ceiling() > best) {
        choices[i] = choices[0];
        choices[0] = choice;
      }
      best = Math.max(best, choice.ceiling());
    }
    ceiling = (float) (best + (sum - best) * tieBreaker);
  }

  @Override
  public long[] match(Window window, long[] candidates) {
    for (int i = 0; i < matched.length; i++) {
      matched[i] = choices[i].match(window, candidates);
    }
    return Bitmaps.any(matched, window.size(), scratch);
  }

  @Override
  public void score(Batch batch, float needed, float[] out) {
    if (part.length == 0) {
      part = scratch.floats(Batch.CAPACITY);
    }
    start(out, batch.size);
    for (int i = 0; i < choices.length; i++) {
      if (matters(choices[i], needed, out, batch.size) && batch.hasAny(matched[i])) {
        choices[i].score(batch, tieBreaker == 0 ? needed : 0, part);
        add(out, part, batch.size);
      }
    }
    finish(out, batch.size);
  }

  private boolean matters(Clause choice, float needed, float[] best, int size) {
    float most = choice.ceiling() * TopByScore.SLACK;
    return tieBreaker != 0 || (most >= needed && (most > best[0] || most > Floats.min(best, size)));
  }

  @Override
  public float ceiling() {
    return ceiling;
  }

  @Override
  public void keepReaching(float target, long[] positions, int words) {
    if (tieBreaker != 0) {
      return;
    }
    long[] reaching = scratch.longs(words);
    long[] any = scratch.longs(words);
    Arrays.fill(any, 0, words, 0);
    for (Clause choice : choices) {
      if (choice.ceiling() >= target) {
        System.arraycopy(positions, 0, reaching, 0, words);
        choice.keepReaching(target, reaching, words);
        Bitmaps.or(any, reaching, any, words);
      }
    }
    System.arraycopy(any, 0, positions, 0, words);
  }

  @Override
  public void bound(Occupied words, float target, float[] out) {
    int size = words.size();
    float[] bounds = scratch.floats(size);
    start(out, size);
    for (Clause choice : choices) {
      if (tieBreaker == 0 && choice.ceiling() < target) {
        Arrays.fill(bounds, 0, size, choice.ceiling());
      } else {
        choice.bound(words, tieBreaker == 0 ? target : 0, bounds);
      }
      add(out, bounds, size);
    }
    finish(out, size);
  }

  private void start(float[] best, int size) {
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
    Floats.raise(best, scores, size);
  }

  private void finish(float[] best, int size) {
    for (int i = 0; tieBreaker != 0 && i < size; i++) {
      best[i] = (float) (best[i] + others[i] * tieBreaker);
    }
  }
}
