package io.evenkeel.index.match;

import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Slots;

/**
 * Takes the matches that a clause puts forward as the best, and scores each by the whole query. A
 * slot may be offered again, and counts once. Offering a slot may take it out of the set that the
 * query was first asked about.
 */
public abstract class Collector {
  /** About what a match of the weightiest field, or of most of the words, reaches. */
  private static final float GOOD_PART_OF_CEILING = 0.55f;

  /** So many are scored before the rest are narrowed down, and then four times as many. */
  private static final int FIRST_BATCH = 128;

  /** Choosing among slots costs about as much as scoring so many, and one for each two runs. */
  private static final int FEW = 12;

  /** How many hits the search wants. */
  protected final int wanted;

  protected final Scratch scratch;

  protected Collector(int wanted, Scratch scratch) {
    this.wanted = wanted;
    this.scratch = scratch;
  }

  /** A match to which the clause gives less need not be offered. It never falls. */
  protected abstract float bar();

  /** Takes some slots, which are in order. It may overwrite them. */
  protected abstract void offer(int[] slots, int count);

  /**
   * Takes a set. Those of its slots that are not offered in some other way all have one score, and
   * none has less.
   */
  protected void offerTied(Slots set, int count, float score) {
    offerAll(set, score);
  }

  /** This one, for a clause to whose scores others add at most that much. */
  final Collector helpedBy(float most) {
    Collector whole = this;
    return new Collector(wanted, scratch) {
      @Override
      protected float bar() {
        float own = Slack.below(whole.bar()) - Slack.above(most);
        return own > 0 ? own : 0;
      }

      @Override
      protected void offer(int[] slots, int count) {
        whole.offer(slots, count);
      }
    };
  }

  /** Whether it is quicker to score that many slots of a set than to choose among them. */
  final boolean areFew(int count, Slots set) {
    return count <= wanted + FEW + Long.bitCount(set.runs) / 2;
  }

  /** Takes a set, until the bar is above the ceiling of its scores. */
  protected final void offerAll(Slots set, float ceiling) {
    int mark = scratch.batches.mark();
    Batch batch = scratch.batches.take();
    for (long runs = set.runs; runs != 0 && !(bar() > ceiling); ) {
      runs = batch.fill(set, runs);
      offer(batch.slots, batch.count);
    }
    scratch.batches.release(mark);
  }

  /** Takes a clause's matches in batches, and has it narrow the rest whenever the bar has risen. */
  final void offerNarrowing(Clause clause, Slots candidates) {
    var mark = scratch.mark();
    Slots rest = scratch.sets.take();
    Batch batch = scratch.batches.take();
    rest.set(candidates);
    float good = GOOD_PART_OF_CEILING * clause.ceiling;
    if (bar() <= 0 && Float.isFinite(good)) {
      Slots likely = scratch.sets.take();
      likely.set(rest);
      clause.keepReaching(good, likely);
      rest.andNot(likely);
      drain(clause, likely, batch);
    }
    drain(clause, rest, batch);
    scratch.release(mark);
  }

  private void drain(Clause clause, Slots rest, Batch batch) {
    float narrowedTo = 0;
    for (int enough = FIRST_BATCH; !rest.isEmpty(); enough = Math.min(Slots.RUN, 4 * enough)) {
      if (bar() > narrowedTo) {
        narrowedTo = bar();
        clause.keepReaching(narrowedTo, rest);
      }
      rest.runs = batch.fill(rest, rest.runs, enough);
      offer(batch.slots, batch.count);
    }
  }
}
