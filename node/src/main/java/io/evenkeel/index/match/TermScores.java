package io.evenkeel.index.match;

import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Bm25;
import java.util.Arrays;

/**
 * The sum of the BM25 scores of up to 64 distinct terms of one field. As in Lucene, it is added up
 * in doubles. A choice among the terms is a long with a bit for each.
 */
final class TermScores extends Scoring {
  /** So few slots are quicker scored by all the terms together. */
  private static final int FEW = 6;

  // For so many slots, several terms that are each in under one slot in so many go by postings.
  private static final int MANY = 128;
  private static final int SEVERAL = 6;
  private static final int RARE = 4;

  /** From the weightiest down. */
  final Postings[] terms;

  final float[] weights;

  /** Whether every match has all the terms. */
  final boolean all;

  final TermField field;

  /** See {@link Bm25Clause#stretch}. */
  final float stretch;

  final Scratch scratch;
  private final float[] ceilings;
  private final float averageLength;

  /** It puts the terms and their weights in order. */
  TermScores(
      Clause matcher,
      Postings[] terms,
      float[] weights,
      boolean all,
      TermField field,
      float averageLength,
      Scratch scratch) {
    sort(terms, weights);
    float most = Bm25Clause.stretch(field, averageLength);
    float[] each = new float[terms.length];
    float sum = 0;
    for (int term = 0; term < terms.length; term++) {
      each[term] = Bm25Clause.ceiling(weights[term], terms[term].peak(), most);
      sum += each[term];
    }
    super(matcher, sum);
    this.terms = terms;
    this.weights = weights;
    this.all = all;
    this.field = field;
    this.averageLength = averageLength;
    this.scratch = scratch;
    stretch = most;
    ceilings = each;
  }

  private static void sort(Postings[] terms, float[] weights) {
    for (int next = 1; next < terms.length; next++) {
      Postings term = terms[next];
      float weight = weights[next];
      int at = next;
      for (; at > 0 && weights[at - 1] < weight; at--) {
        terms[at] = terms[at - 1];
        weights[at] = weights[at - 1];
      }
      terms[at] = term;
      weights[at] = weight;
    }
  }

  long everyTerm() {
    return -1L >>> -terms.length;
  }

  /** No score from those terms is higher. */
  float ceiling(long chosen) {
    float sum = 0;
    for (long left = chosen; left != 0; left &= left - 1) {
      sum += ceilings[Slots.lowest(left)];
    }
    return sum;
  }

  /** The score of a text with that norm which has those terms once each, and no others. */
  float scoreOfOnce(long chosen, int norm) {
    float lengthFactor = scratch.lengthFactors(averageLength)[norm];
    double sum = 0;
    for (long left = chosen; left != 0; left &= left - 1) {
      sum += Bm25.score(weights[Slots.lowest(left)], 1, lengthFactor);
    }
    return (float) sum;
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    if (terms.length == 1) {
      terms[0].presences(slots, count, scratch.presences);
      Bm25Clause.scoreAll(
          weights[0], scratch.presences, count, scratch.lengthFactors(averageLength), out);
      return;
    }
    double[] sums = scratch.termSums;
    for (long left = addRare(everyTerm(), slots, count); left != 0; left &= left - 1) {
      add(Slots.lowest(left), slots, count, left == everyTerm() ? Scratch.ZEROS : sums, sums);
    }
    for (int i = 0; i < count; i++) {
      out[i] = (float) sums[i];
    }
  }

  /**
   * If many slots lack several of the chosen terms, it starts the sums with those terms, from their
   * postings. It returns the terms that are left to be looked up slot by slot.
   */
  private long addRare(long chosen, int[] slots, int count) {
    long rare = 0;
    for (long left = all || count < MANY ? 0 : chosen; left != 0; left &= left - 1) {
      rare |=
          terms[Slots.lowest(left)].count() < field.slots() / RARE ? Long.lowestOneBit(left) : 0;
    }
    if (Long.bitCount(rare) < SEVERAL) {
      return chosen;
    }
    var mark = scratch.mark();
    var asked = new ListedSlots(slots, count, scratch);
    Arrays.fill(scratch.termSums, 0, count, 0);
    for (long left = rare; left != 0; left &= left - 1) {
      ManyTermScores.add(
          terms[Slots.lowest(left)], weights[Slots.lowest(left)], averageLength, asked, scratch);
    }
    scratch.release(mark);
    return chosen & ~rare;
  }

  private void add(int term, int[] slots, int count, double[] before, double[] sums) {
    int[] presences = scratch.presences;
    terms[term].presences(slots, count, presences);
    float[] byNorm = scratch.lengthFactors(averageLength);
    float weight = weights[term];
    for (int i = 0; i < count; i++) {
      sums[i] = before[i] + Bm25Clause.scoreOf(weight, presences[i], byNorm);
    }
  }

  /**
   * Moves to the front those of some slots that the chosen terms may bring to the target, and
   * counts them. It reads a term only for the slots that the weightier ones left a chance.
   */
  int keepReaching(float target, long chosen, int[] slots, int count) {
    double[] sums = scratch.termSums;
    long others = addRare(chosen, slots, count);
    int kept =
        others == chosen ? count : keep(Slack.below(target) - ceiling(others), sums, slots, count);
    for (long left = others; left != 0 && kept > FEW; left &= left - 1) {
      add(Slots.lowest(left), slots, kept, left == chosen ? Scratch.ZEROS : sums, sums);
      kept = keep(Slack.below(target) - ceiling(left & (left - 1)), sums, slots, kept);
    }
    return kept;
  }

  private static int keep(double least, double[] sums, int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      double sum = sums[i];
      sums[kept] = sum;
      slots[kept] = slots[i];
      kept += (int) (~Double.doubleToRawLongBits(sum - least) >>> 63);
    }
    return kept;
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    if (!slots.isEmpty() && target > 0 && Float.isFinite(ceiling)) {
      if (!all && ceilings[terms.length - 1] < target) {
        keepWithNeededTerms(target, slots);
      }
      int mark = scratch.ints.mark();
      new BlockMaxima(this, everyTerm(), slots, 0).keepReaching(target);
      scratch.ints.release(mark);
    }
  }

  /**
   * A slot is judged by its weightiest term, and needs each later one that the rest cannot spare.
   */
  private void keepWithNeededTerms(float target, Slots slots) {
    int mark = scratch.sets.mark();
    Slots reaching = scratch.sets.take();
    Slots led = scratch.sets.take();
    reaching.clear();
    for (long from = everyTerm(); from != 0 && ceiling(from) >= target; from &= from - 1) {
      terms[Slots.lowest(from)].match(slots, led);
      for (int term = Slots.lowest(from) + 1;
          term < terms.length && ceiling(from ^ (1L << term)) < target;
          term++) {
        terms[term].match(led, led);
      }
      reaching.or(led);
      scratch.budget.spend(Long.bitCount(slots.runs));
    }
    slots.set(reaching);
    scratch.sets.release(mark);
  }

  /** A listing has a keyword once, and keywords have no length. */
  @Override
  public boolean isFlat() {
    return ceiling == 0 || (all && !field.isText());
  }

  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    if (Float.isFinite(ceiling)) {
      new BestFirst(this, collector).offer(candidates, count);
    } else {
      super.offerBestOfMany(candidates, count, collector);
    }
  }
}
