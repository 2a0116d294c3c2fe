package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AnswerWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one search's hits. It gives what sorting every match would, but measures few of them: in
 * each run it looks first at the matches that are likely to be best, and then only at those that
 * could still beat the last hit.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
public final class Ranking {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  /** With fewer matches than this for each hit, a run is quicker taken whole. */
  private static final int MATCHES_WORTH_GUESSING = 3;

  private final Plan plan;
  private final List<SortKey> keys;
  private final Scratch scratch;
  private final long flip;
  private final @Nullable SortValue after;
  private final TopRows top;
  private Row.@Nullable Source source;
  private @Nullable Clause query;

  /** The plan must ask for hits. */
  public Ranking(Plan plan, Scratch scratch) {
    this(plan, false, scratch);
  }

  /** If {@code collapsed}, it keeps only the first hit for each value of the last sort key. */
  public Ranking(Plan plan, boolean collapsed, Scratch scratch) {
    this.plan = plan;
    this.scratch = scratch;
    keys = plan.sort().isEmpty() ? BY_SCORE : plan.sort();
    flip = keys.getFirst().descending() ? -1 : 0;
    after = plan.after().isEmpty() ? null : plan.after().getFirst();
    top = new TopRows(plan, keys, collapsed);
  }

  /** Considers some slots of one run, which the query has just matched. It may change the set. */
  public void offer(ShownSegment shown, Clause matcher, int run, Slots matches, int count) {
    Row.Source from = sourceOf(shown, matcher);
    Measure first = from.measures().getFirst();
    if (after != null) {
      first.keepFrom(run, after, matches);
    }
    SortValue guess =
        count > MATCHES_WORTH_GUESSING * plan.topN()
            ? first.guess((1.5f * plan.topN() + 4) / count, after)
            : null;
    if (guess != null && (!top.isFull() || keys.getFirst().compare(guess, last()) < 0)) {
      int mark = scratch.sets.mark();
      Slots likely = scratch.sets.take();
      likely.set(matches);
      first.keepUpTo(run, guess, likely);
      collect(from, matcher, run, likely);
      matches.andNot(likely);
      scratch.sets.release(mark);
    }
    if (top.isFull() && !matches.isEmpty()) {
      first.keepUpTo(run, last(), matches);
    }
    collect(from, matcher, run, matches);
  }

  private Row.Source sourceOf(ShownSegment shown, Clause matcher) {
    if (source == null || source.shown() != shown || query != matcher) {
      List<Measure> measures = new ArrayList<>(keys.size());
      for (int i = 0; i < keys.size(); i++) {
        measures.add(Measure.of(keys.get(i), shown.segment(), matcher, scratch));
      }
      source = new Row.Source(shown, measures);
      query = matcher;
    }
    return source;
  }

  /** The last hit's value under the first key. */
  private SortValue last() {
    Row worst = top.worst();
    return top.isDecidedByRank() ? SortValue.of(worst.rank ^ flip) : worst.values().getFirst();
  }

  private void collect(Row.Source from, Clause matcher, int run, Slots candidates) {
    if (candidates.isEmpty()) {
      return;
    }
    var mark = scratch.mark();
    int[] slots = scratch.ints.take();
    float[] scores = scratch.floats.take();
    long[] ranks = scratch.longs;
    int count = candidates.list(run, slots, 0);
    scratch.budget.spend(count / 8);
    if (plan.scored()) {
      matcher.score(slots, count, scores);
    }
    from.measures().getFirst().numbers(slots, scores, count, ranks);
    Segment segment = from.shown().segment();
    long least = after == null ? Long.MIN_VALUE : after.number() ^ flip;
    long most = top.limit();
    for (int i = 0; i < count; i++) {
      long rank = ranks[i] ^ flip;
      if (rank <= most && rank >= least) {
        top.offer(from, slots[i], scores[i], rank, segment.tieBreak(slots[i]));
        most = top.limit();
      }
    }
    scratch.release(mark);
  }

  public void write(AnswerWriter out) {
    top.write(out, scratch);
  }
}
