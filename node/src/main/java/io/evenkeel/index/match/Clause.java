package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A query, bound to one segment. It is asked once to match, and then perhaps to score some of its
 * matches.
 */
public abstract class Clause {
  /** It rules out most slots without reading anything. */
  static final float FIRST = -1;

  /** The cost of reading a value for some candidates. Below it, cost is the part that matches. */
  static final float READS_SOME_VALUES = 1;

  static final float READS_EVERY_VALUE = 2;
  static final float READS_TEXT = 3;
  static final float ASKS_LUCENE = 4;

  /** It rules nothing out, and only notes what is needed to score the matches. */
  static final float LAST = 5;

  /** A listing's values can make it fail, so it is asked only about what all others have left. */
  static final float MAY_FAIL = 6;

  public static final Clause ALL =
      new Clause(0, 0) {
        @Override
        public void match(Slots in, Slots out) {
          out.set(in);
        }
      };

  static final Clause NONE =
      new Clause(FIRST, 0) {
        @Override
        public void match(Slots in, Slots out) {
          out.clear();
        }
      };

  /** No score is above this. */
  public final float ceiling;

  /** Clauses that must all match are asked from the cheapest up. */
  final float cost;

  /** The clause that does its matching: itself, unless it only adds scores to another. */
  final Clause matcher;

  Clause(float cost, float ceiling) {
    this.cost = cost;
    this.ceiling = ceiling;
    matcher = this;
  }

  Clause(Clause matching, float ceiling) {
    this.ceiling = ceiling;
    cost = matching.cost;
    matcher = matching.matcher;
  }

  /** Sets {@code out}, which may be {@code in}, to the slots of {@code in} that match. */
  public abstract void match(Slots in, Slots out);

  /** The address of a bitmap of all that it matches, or 0 if there is none. */
  long bitmap() {
    return 0;
  }

  /** Writes the scores of a batch of the slots that it matched. */
  public void score(int[] slots, int count, float[] out) {
    Arrays.fill(out, 0, count, 0);
  }

  /** Whether it is sure that all its matches have one score. */
  public boolean isFlat() {
    return ceiling == 0;
  }

  /** May remove, from slots that it matched, any that score less than the target. */
  public void keepReaching(float target, Slots slots) {
    if (ceiling < target) {
      slots.clear();
    }
  }

  /** The bins of a field that all its matches are in, or null if it asks for no range of them. */
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  public Bins.@Nullable Span spanOfMatches(Bins bins) {
    return matcher == this ? null : matcher.spanOfMatches(bins);
  }

  /**
   * Of at most {@code count} slots that it matched, offers at least those whose scores reach the
   * collector's bar. The sooner the best come, the sooner the bar rises. It does not change the
   * set.
   */
  public final void offerBest(Slots candidates, int count, Collector collector) {
    if (collector.areFew(count, candidates)) {
      collector.offerAll(candidates, ceiling);
    } else if (isFlat()) {
      collector.offerTied(candidates, count, ceiling);
    } else if (!(ceiling < collector.bar())) {
      offerBestOfMany(candidates, count, collector);
    }
  }

  /** The same, where the slots are many and their scores differ. */
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    collector.offerNarrowing(this, candidates);
  }
}
