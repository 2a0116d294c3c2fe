package io.evenkeel.index.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A bool. As in Lucene, its must and its should clauses are each summed as doubles. */
final class BoolClause implements Clause {
  /** The clauses by occurrence. */
  record Parts(Clause[] must, Clause[] should, Clause[] filter, Clause[] mustNot, int least) {}

  private final Parts parts;
  private final Clause[] required;
  private final Clause[] scoring;
  private final Scratch scratch;
  private final boolean readsValues;
  private final float ceiling;
  private long[] matched = {};
  private float[] part = {};
  private double[] sums = {};

  BoolClause(Parts parts, Scratch scratch) {
    this.parts = parts;
    this.scratch = scratch;
    required = join(parts.must(), parts.filter());
    scoring = join(parts.must(), parts.should());
    readsValues = anyReadsValues(required) || anyReadsValues(parts.should());
    double sum = 0;
    for (Clause clause : scoring) {
      sum += clause.ceiling();
    }
    ceiling = (float) sum;
  }

  private static Clause[] join(Clause[] first, Clause[] second) {
    if (second.length == 0) {
      return first;
    }
    var both = new Clause[first.length + second.length];
    System.arraycopy(first, 0, both, 0, first.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  private static boolean anyReadsValues(Clause[] clauses) {
    for (Clause clause : clauses) {
      if (clause.readsValues()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean readsValues() {
    return readsValues;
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
    int size = window.size();
    long[] out = scratch.longs(size);
    long[] left = readsValues ? candidates : null;
    for (Clause clause : required) {
      if (!clause.readsValues()) {
        left = and(left, clause.match(window, candidates), out, size);
      }
    }
    if (parts.should().length > 0 || parts.least() > 0) {
      long[] enough = enoughOptional(window, readsValues && left != null ? left : candidates);
      left = and(left, enough, out, size);
    }
    matched = left == null ? candidates : left;
    for (Clause clause : required) {
      if (clause.readsValues()) {
        matched = and(matched, clause.match(window, matched), out, size);
      }
    }
    for (Clause clause : parts.mustNot()) {
      Bitmaps.andNot(matched, clause.match(window, readsValues ? matched : candidates), out, size);
      matched = out;
    }
    return matched;
  }

  private static long[] and(long @Nullable [] left, long[] found, long[] out, int size) {
    if (left == null) {
      return found;
    }
    Bitmaps.and(left, found, out, size);
    return out;
  }

  private long[] enoughOptional(Window window, long[] candidates) {
    if (parts.least() == 1) {
      return new Filters.AnyOf(parts.should(), scratch).match(window, candidates);
    }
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
        Bitmaps.orBoth(atLeast[count - 1], found, atLeast[count], size);
      }
    }
    return atLeast[parts.least()];
  }

  @Override
  public Clause scorer() {
    return scoring.length == 1 && parts.must().length == 1 ? scoring[0].scorer() : this;
  }

  @Override
  public void score(Batch batch, float needed, float[] out) {
    if (scoring.length == 1) {
      scoring[0].score(batch, needed, out);
    } else {
      Arrays.fill(out, 0, batch.size, 0);
      addScores(parts.must(), batch, out);
      addScores(parts.should(), batch, out);
    }
    batch.keepOnly(matched, out);
  }

  private void addScores(Clause[] clauses, Batch batch, float[] out) {
    if (clauses.length == 0) {
      return;
    } else if (sums.length == 0) {
      part = scratch.floats(Batch.CAPACITY);
      sums = scratch.doubles(Batch.CAPACITY);
    }
    int size = batch.size;
    Arrays.fill(sums, 0, size, 0);
    for (Clause clause : clauses) {
      clause.score(batch, 0, part);
      Floats.add(part, sums, size);
    }
    Floats.add(sums, out, size);
  }

  @Override
  public float ceiling() {
    return ceiling;
  }

  @Override
  public void keepReaching(float target, long[] positions, int words) {
    Bitmaps.and(positions, matched, positions, words);
    for (Clause clause : scoring) {
      float own = target - (ceiling * TopByScore.SLACK - clause.ceiling());
      if (own > 0) {
        clause.keepReaching(own, positions, words);
      }
    }
  }

  @Override
  public void bound(Occupied words, float target, float[] out) {
    float[] bounds = scratch.floats(words.size());
    Arrays.fill(out, 0, words.size(), 0);
    for (Clause clause : scoring) {
      clause.bound(words, scoring.length == 1 ? target : 0, bounds);
      Floats.add(bounds, out, words.size());
    }
    words.keepOnly(matched, out);
  }
}
