package io.evenkeel.index.match;

import io.evenkeel.index.segment.Slots;

/** The sum of the scores of clauses that all match. As in Lucene, it is added up in doubles. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class Sum extends Scoring {
  private static final int FEW_IN_BOTH = 64;

  private final Clause[] parts;
  private final Scratch scratch;

  private Sum(Clause matcher, Clause[] parts, float ceiling, Scratch scratch) {
    super(matcher, ceiling);
    this.parts = parts;
    this.scratch = scratch;
  }

  /** The matcher must require each of the parts. */
  static Clause of(Clause matcher, Clause[] parts, Scratch scratch) {
    float ceiling = 0;
    for (Clause part : parts) {
      ceiling += Slack.above(part.ceiling);
    }
    return matcher == NONE ? NONE : new Sum(matcher, parts, ceiling, scratch);
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (parts.length == 0) {
      super.score(slots, count, out);
      return;
    }
    parts[0].score(slots, count, out);
    if (parts.length > 1) {
      int mark = scratch.doubles.mark();
      double[] sums = scratch.doubles.take();
      for (int i = 0; i < count; i++) {
        sums[i] = out[i];
      }
      for (int part = 1; part < parts.length; part++) {
        parts[part].score(slots, count, out);
        for (int i = 0; i < count; i++) {
          sums[i] += out[i];
        }
      }
      for (int i = 0; i < count; i++) {
        out[i] = (float) sums[i];
      }
      scratch.doubles.release(mark);
    }
  }

  @Override
  public boolean isFlat() {
    for (Clause part : parts) {
      if (!part.isFlat()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    for (int i = 0; i < parts.length && !slots.isEmpty(); i++) {
      float own = target - (ceiling - parts[i].ceiling);
      if (own > 0) {
        parts[i].keepReaching(own, slots);
      }
    }
  }

  /** The weightiest part offers its best. Any other hit has a score from some other part too. */
  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    int first = 0;
    for (int i = 1; i < parts.length; i++) {
      first = parts[i].ceiling > parts[first].ceiling ? i : first;
    }
    if (parts.length == 2) {
      offerBestOfTwo(candidates, count, collector);
      return;
    }
    parts[first].offerBest(candidates, count, collector);
    if (parts.length > 1) {
      collector.offerNarrowing(this, candidates);
    }
  }

  /** The second is often optional, and matches few. */
  private void offerBestOfTwo(Slots candidates, int count, Collector collector) {
    int mark = scratch.sets.mark();
    Slots both = scratch.sets.take();
    both.set(candidates);
    parts[1].keepReaching(Float.MIN_VALUE, both);
    boolean few = both.count() <= FEW_IN_BOTH;
    if (few) {
      collector.offerAll(both, ceiling);
    }
    parts[0].offerBest(candidates, count, collector);
    if (!few) {
      collector.offerNarrowing(this, both);
    }
    scratch.sets.release(mark);
  }
}
