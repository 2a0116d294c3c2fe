package io.evenkeel.index.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A bool. As in Lucene, its must and its should clauses are each summed as doubles. */
final class BoolClause implements Clause {
  /** The clauses by occurrence. */
  record Parts(
      List<Clause> must,
      List<Clause> should,
      List<Clause> filter,
      List<Clause> mustNot,
      int least) {}

  private final Parts parts;
  private final List<Clause> required;
  private final List<Clause> scoring;
  private final Scratch scratch;
  private long[] matched = {};
  private float[] part = {};
  private double[] sums = {};

  BoolClause(Parts parts, Scratch scratch) {
    this.parts = parts;
    this.scratch = scratch;
    required = new ArrayList<>(parts.must());
    required.addAll(parts.filter());
    scoring = new ArrayList<>(parts.must());
    scoring.addAll(parts.should());
  }

  @Override
  public Window narrow(Window window) {
    Window narrowed = window;
    for (Clause clause : required) {
      narrowed = clause.narrow(narrowed);
    }
    return narrowed;
  }

  @Override
  public long[] match(Window window, long[] candidates) {
    matched = scratch.longs(window.size());
    long[] left = require(window, candidates, false);
    if (!parts.should().isEmpty() || parts.least() > 0) {
      left = and(left, enoughOptional(window, left), window);
    }
    left = require(window, left, true);
    for (Clause clause : parts.mustNot()) {
      Words.andNot(left, clause.match(window, left), matched, window.size());
      left = matched;
    }
    return matched;
  }

  private long[] require(Window window, long[] candidates, boolean readingValues) {
    long[] left = candidates;
    for (Clause clause : required) {
      if (clause.readsValues() == readingValues) {
        left = and(left, clause.match(window, left), window);
      }
    }
    return left;
  }

  private long[] and(long[] a, long[] b, Window window) {
    Words.and(a, b, matched, window.size());
    return matched;
  }

  private long[] enoughOptional(Window window, long[] candidates) {
    int size = window.size();
    long[][] atLeast = new long[parts.least() + 1][];
    atLeast[0] = candidates;
    for (int count = 1; count < atLeast.length; count++) {
      atLeast[count] = scratch.longs(size);
      Arrays.fill(atLeast[count], 0, size, 0);
    }
    for (Clause clause : parts.should()) {
      long[] found = clause.match(window, candidates);
      for (int count = parts.least(); count > 0; count--) {
        long[] fewer = atLeast[count - 1];
        long[] enough = atLeast[count];
        for (int i = 0; i < size; i++) {
          enough[i] |= fewer[i] & found[i];
        }
      }
    }
    return atLeast[parts.least()];
  }

  @Override
  public void score(Batch batch, float needed, float[] out) {
    if (scoring.size() == 1) {
      scoring.getFirst().score(batch, needed, out);
    } else {
      Arrays.fill(out, 0, batch.size, 0);
      addScores(parts.must(), batch, out);
      addScores(parts.should(), batch, out);
    }
    batch.keepOnly(matched, out);
  }

  private void addScores(List<Clause> clauses, Batch batch, float[] out) {
    if (clauses.isEmpty()) {
      return;
    } else if (sums.length == 0) {
      part = scratch.floats(Batch.CAPACITY);
      sums = scratch.doubles(Batch.CAPACITY);
    }
    int size = batch.size;
    Arrays.fill(sums, 0, size, 0);
    for (Clause clause : clauses) {
      clause.score(batch, 0, part);
      for (int i = 0; i < size; i++) {
        sums[i] += part[i];
      }
    }
    for (int i = 0; i < size; i++) {
      out[i] += (float) sums[i];
    }
  }

  @Override
  public void bound(Matches matches, float[] out) {
    int size = matches.window().size();
    float[] bounds = scratch.floats(size);
    Arrays.fill(out, 0, size, 0);
    for (Clause clause : scoring) {
      clause.bound(matches, bounds);
      for (int i = 0; i < size; i++) {
        out[i] += bounds[i];
      }
    }
    Clause.boundOnly(matched, matches, out);
  }

  @Override
  public long contenders(int index, float needed) {
    return scoring.size() == 1 ? scoring.getFirst().contenders(index, needed) : -1;
  }
}
