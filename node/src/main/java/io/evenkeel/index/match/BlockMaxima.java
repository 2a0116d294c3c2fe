package io.evenkeel.index.match;

import io.evenkeel.index.segment.BoundVectors;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;

/**
 * For each word of 64 slots in a set, a bound on what some terms score there: the sum of their
 * weights times their peaks in that word. It takes its arrays from the scratch's pool of ints.
 */
final class BlockMaxima {
  /** The terms' weights are scaled to add up to this, and rounded up. */
  private static final int WHOLE_WEIGHT = 1 << 12;

  /** A term that weighs less changes too little to be worth reading. */
  private static final int LEAST_WEIGHT = WHOLE_WEIGHT / 64;

  /** Reading so many postings for their peaks costs as much as scoring one slot. */
  private static final int POSTINGS_PER_SLOT = 8;

  private final Slots set;
  private final long runs;
  private final int[] bounds;
  private final int[] spare;
  private final long[] taken;
  private final float weight;
  private final float stretch;

  /** The words whose bounds are this or more have been taken. */
  private int limit = 1;

  /** A list has no peaks of its own, and is read for them if it is short beside {@code count}. */
  BlockMaxima(TermScores scores, long chosen, Slots set, int count) {
    this.set = set;
    runs = set.runs;
    bounds = scores.scratch.ints.take();
    spare = scores.scratch.ints.take();
    taken = new long[Long.SIZE - Long.numberOfLeadingZeros(runs)];
    stretch = scores.stretch;
    float sum = 0;
    for (long left = chosen; left != 0; left &= left - 1) {
      sum += scores.weights[Slots.lowest(left)];
    }
    weight = sum;
    int flat = 0;
    long read = 0;
    for (long left = chosen; left != 0; left &= left - 1) {
      int term = Slots.lowest(left);
      int scaled = scaled(scores.weights[term]);
      limit += scaled * Postings.PEAK_STEPS;
      if (scaled >= LEAST_WEIGHT
          && scores.terms[term].peaksCost(runs)
              <= (long) count * scaled * POSTINGS_PER_SLOT / WHOLE_WEIGHT) {
        read |= 1L << term;
      } else {
        flat += scaled * Math.round(scores.terms[term].peak() * Postings.PEAK_STEPS);
      }
    }
    BoundVectors.start(set, flat, bounds);
    for (; read != 0; read &= read - 1) {
      int term = Slots.lowest(read);
      scores.terms[term].addPeaks(set, scaled(scores.weights[term]), bounds);
    }
  }

  private int scaled(float ofTerm) {
    return (int) (ofTerm / weight * WHOLE_WEIGHT) + 1;
  }

  /** A word with a lower bound has no slot that scores that much. */
  int needed(float score) {
    float saturation = Bm25Clause.saturation(Slack.below(score), weight, stretch);
    return (int) (Math.clamp(saturation, 0, 2) * (WHOLE_WEIGHT * Postings.PEAK_STEPS));
  }

  /** Whether a word that has not been taken may have that score. */
  boolean mayReach(float score) {
    return needed(score) < limit;
  }

  /**
   * Takes about so many of the best words that are left and may reach the score, and returns the
   * runs that they are in.
   */
  long take(int words, float score) {
    int floor = needed(score);
    int cut =
        words > Slots.WORDS / 2
            ? floor
            : BoundVectors.cut(bounds, runs, words, floor, limit, spare);
    long used = BoundVectors.between(bounds, runs, cut, limit, taken);
    limit = cut;
    return used;
  }

  /** Lists the slots of the words in a run that were last taken, as {@link Slots#list} does. */
  int list(int run, int[] out, int from) {
    return set.list(run, taken[run], out, from);
  }

  /** Removes from the set the words that cannot reach the score. */
  void keepReaching(float score) {
    long used = 0;
    for (long left = take(Integer.MAX_VALUE, score); left != 0; left &= left - 1) {
      used |= set.copyRun(set, Slots.lowest(left), taken[Slots.lowest(left)]);
    }
    set.runs = used;
  }
}
