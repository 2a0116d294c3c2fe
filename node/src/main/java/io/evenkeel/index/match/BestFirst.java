package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.ImpactOrder;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Offers the matches of some terms from the likely best down, until the rest cannot reach the bar.
 * Matches are split by which terms they have. Short texts then go by their length, and long ones by
 * their block maxima.
 */
final class BestFirst {
  /** So many slots are scored before the bar is looked at again. */
  private static final int BATCH = 192;

  /** Block maxima cost about as much as scoring so many slots, and one for each run. */
  private static final int FEW_FOR_BLOCKS = 40;

  /** Terms that give less than one part in so many of the ceiling split nothing. */
  private static final int SLIGHT = 32;

  // More terms, or fewer matches for each term, would be split into too many small pieces.
  private static final int MOST_SPLIT = 32;
  private static final int PER_TERM = 20;

  private final TermScores scores;
  private final Collector collector;
  private final Scratch scratch;
  private final @Nullable ImpactOrder order;

  BestFirst(TermScores scores, Collector collector) {
    this.scores = scores;
    this.collector = collector;
    scratch = scores.scratch;
    order = orderOf(scores);
  }

  private static @Nullable ImpactOrder orderOf(TermScores scores) {
    ImpactOrder order = scores.field.impactOrder();
    for (int term = 0; order != null && term < scores.terms.length; term++) {
      int repeats = order.repeats(scores.terms[term]);
      if (repeats < 0 || repeats > Slots.RUN) {
        return null;
      }
    }
    return order;
  }

  void offer(Slots candidates, int count) {
    long every = scores.everyTerm();
    split(scores.all ? every : 0, scores.all ? 0 : every, candidates, count);
    if (order != null) {
      offerRepeats(order, candidates);
    }
  }

  /** Takes a set whose slots have some terms, may have the open ones, and have no others. */
  private void split(long held, long open, Slots set, int count) {
    float ceiling = scores.ceiling(held | open);
    if (count == 0 || ceiling < collector.bar()) {
      return;
    }
    var mark = scratch.mark();
    int undecided = Long.bitCount(open);
    if (collector.areFew(count, set) || undecided > MOST_SPLIT || count < undecided * PER_TERM) {
      offerAll(held | open, set);
    } else if (open != 0 && scores.ceiling(open) > ceiling / SLIGHT) {
      splitByNext(held, open, set, count);
    } else if (open == 0 && !scores.field.isText()) {
      collector.offerTied(set, count, scores.scoreOfOnce(held, 1));
    } else if (order != null) {
      offerByLength(order, held, open, set, count);
    } else {
      offerByBlocks(held | open, set, count);
    }
    scratch.release(mark);
  }

  private void splitByNext(long held, long open, Slots set, int count) {
    long next = Long.lowestOneBit(open);
    Slots with = scratch.sets.take();
    scores.terms[Slots.lowest(next)].match(set, with);
    scratch.budget.spend(Long.bitCount(set.runs));

    int having = with.count();
    split(held | next, open ^ next, with, having);
    if (scores.ceiling(held | (open ^ next)) >= collector.bar()) {
      Slots without = scratch.sets.take();
      without.setAndNot(set, with);
      split(held, open ^ next, without, count - having);
    }
  }

  private void offerByLength(ImpactOrder lengths, long held, long open, Slots set, int count) {
    Slots equal = scratch.sets.take();
    int left = count;
    for (int length = lengths.shortest(Long.bitCount(held));
        left > 0 && length <= ImpactOrder.LONGEST;
        length++) {
      float score = scores.scoreOfOnce(held | open, length);
      if (score < collector.bar()) {
        return;
      }
      lengths.match(length, set, equal);
      int found = equal.count();
      left -= found;
      if (open != 0 || length == ImpactOrder.LONGEST) {
        offerAll(held | open, equal);
      } else if (found > 0) {
        collector.offerTied(equal, found, score);
      }
    }
  }

  /** A text that has a term twice scores more than its length says. */
  private void offerRepeats(ImpactOrder lengths, Slots candidates) {
    int mark = scratch.ints.mark();
    int[] slots = scratch.ints.take();
    for (Postings term : scores.terms) {
      offerReaching(scores.everyTerm(), slots, lengths.repeats(term, candidates, slots));
    }
    scratch.ints.release(mark);
  }

  private void offerByBlocks(long terms, Slots set, int count) {
    if (count <= FEW_FOR_BLOCKS + Long.bitCount(set.runs)) {
      offerAll(terms, set);
      return;
    }
    var blocks = new BlockMaxima(scores, terms, set, count);
    int[] slots = scratch.ints.take();
    for (int words = Math.min(collector.wanted, Slots.WORDS / 2 - 1) + 1;
        blocks.mayReach(collector.bar());
        words *= 3) {
      int listed = 0;
      for (long runs = blocks.take(words, collector.bar()); runs != 0; ) {
        listed = blocks.list(Slots.lowest(runs), slots, listed);
        runs &= runs - 1;
        if (runs == 0 || listed >= (collector.bar() > 0 ? BATCH : BATCH / 8)) {
          offerReaching(terms, slots, listed);
          listed = 0;
        }
      }
    }
  }

  private void offerAll(long terms, Slots set) {
    int mark = scratch.batches.mark();
    Batch batch = scratch.batches.take();
    for (long runs = set.runs; runs != 0; ) {
      runs = batch.fill(set, runs, BATCH);
      offerReaching(terms, batch.slots, batch.count);
    }
    scratch.batches.release(mark);
  }

  private void offerReaching(long terms, int[] slots, int count) {
    float bar = collector.bar();
    scratch.budget.spend(count / 8);
    int kept = bar > 0 ? scores.keepReaching(bar, terms, slots, count) : count;
    if (kept > 0) {
      collector.offer(slots, kept);
    }
  }
}
