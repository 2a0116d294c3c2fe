package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AnswerWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one search's hits. It gives what sorting every match would, but measures few of them: it
 * looks first at the matches that are likely to be best, and then only at those that could still
 * beat the last hit.
 */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
public final class Ranking {
  private static final List<SortKey> BY_SCORE = List.of(new SortKey.Score(true));

  /** With fewer matches than this for each hit, a segment is quicker taken whole. */
  private static final int MATCHES_WORTH_GUESSING = 6;

  /** So many are measured before the rest are narrowed down, and then four times as many. */
  private static final int FIRST_BATCH = 256;

  private final Plan plan;
  private final List<SortKey> keys;
  private final Scratch scratch;
  private final @Nullable SortValue after;
  private final boolean byScoreAlone;
  private final TopRows top;
  private final Contenders contenders;

  /** The plan must ask for hits. */
  public Ranking(Plan plan, Scratch scratch) {
    this(plan, false, scratch);
  }

  /**
   * If {@code collapsed}, it keeps only the first hit for each value of the last sort key. A thread
   * may use one ranking at a time.
   */
  public Ranking(Plan plan, boolean collapsed, Scratch scratch) {
    this.plan = plan;
    this.scratch = scratch;
    keys = plan.sort().isEmpty() ? BY_SCORE : plan.sort();
    after = plan.after().isEmpty() ? null : plan.after().getFirst();
    byScoreAlone =
        keys.size() == 1 && keys.getFirst() instanceof SortKey.Score && after == null && !collapsed;
    top = new TopRows(plan, keys, collapsed, scratch);
    contenders =
        new Contenders(top, collapsed ? 0 : plan.topN(), keys.getFirst().descending(), after);
  }

  /**
   * The plan's hits among the slots that a query has just matched, which it uses up. Call it while
   * the thread has no other ranking.
   */
  public static KnownOrder first(
      Plan plan, ShownSegment shown, Clause query, Slots matches, Scratch scratch) {
    var ranking = new Ranking(plan, scratch);
    if (!matches.isEmpty()) {
      ranking.offer(shown, query, matches, matches.count());
    }
    ranking.contenders.settle();
    return ranking.top.order();
  }

  /**
   * The segments in the order in which they are best offered. Folds keep listings of an age
   * together, so the newest are mostly in one or two, and their hits rule the others out.
   */
  public static List<ShownSegment> likelyFirst(Plan plan, List<ShownSegment> segments) {
    if (plan.sort().isEmpty()
        || !(plan.sort().getFirst() instanceof SortKey.Numeric key)
        || segments.size() < 2) {
      return segments;
    }
    var ordered = new ShownSegment[segments.size()];
    long[] ranks = new long[ordered.length];
    for (int i = 0; i < ordered.length; i++) {
      long rank = ByNumber.usualRank(key, segments.get(i).segment());
      int at = i;
      for (; at > 0 && ranks[at - 1] > rank; at--) {
        ranks[at] = ranks[at - 1];
        ordered[at] = ordered[at - 1];
      }
      ranks[at] = rank;
      ordered[at] = segments.get(i);
    }
    return Arrays.asList(ordered);
  }

  private Row.Source source(ShownSegment shown, Clause query) {
    List<Measure> measures = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      measures.add(Measure.of(keys.get(i), shown.segment(), query, scratch));
    }
    return new Row.Source(shown, measures);
  }

  /**
   * Does what {@link #offer} does, for that many matches among slots whose first are known, unless
   * too few of those are matches. It says whether it did. The plan must have no cursor.
   */
  public boolean offerKnown(ShownSegment shown, KnownOrder order, Slots matches, int count) {
    int wanted = Math.min(count, plan.topN());
    if (wanted > order.slots().length) {
      return false;
    }
    int[] slots = new int[wanted];
    float[] scores = new float[wanted];
    int found = 0;
    for (int i = 0; i < order.slots().length && found < wanted; i++) {
      slots[found] = order.slots()[i];
      scores[found] = order.scores()[i];
      found += matches.has(slots[found]);
    }
    if (found == wanted) {
      Row.Source source = source(shown, Clause.ALL);
      contenders.offer(source, slots, scores, found);
      contenders.endSegment();
    }
    return found == wanted;
  }

  /** Considers the slots of a segment that the query has just matched. It uses the set up. */
  public void offer(ShownSegment shown, Clause query, Slots matches, int count) {
    Row.Source source = source(shown, query);
    if (after != null) {
      source.measures().getFirst().keepFrom(after, matches);
    }
    int mark = scratch.sets.mark();
    if (keys.getFirst() instanceof SortKey.Score(boolean descending) && descending) {
      query.offerBest(
          matches,
          count,
          new BestScores(source, query, matches, contenders, plan.topN(), byScoreAlone, scratch));
    } else if (count <= MATCHES_WORTH_GUESSING * plan.topN()) {
      collect(source, query, matches);
    } else {
      collectLikelyFirst(source, query, matches, count, scratch.sets.take());
    }
    scratch.sets.release(mark);
    contenders.endSegment();
  }

  private void collectLikelyFirst(
      Row.Source source, Clause query, Slots matches, int count, Slots likely) {
    Measure first = source.measures().getFirst();
    SortValue guess = first.guess((1.5f * plan.topN() + 4) / count, after);
    if (guess != null && !hasHitsUpTo(guess)) {
      likely.set(matches);
      first.keepUpTo(guess, likely);
      matches.andNot(likely);
      collect(source, query, likely);
      if (hasHitsUpTo(guess)) {
        return;
      }
    }
    collect(source, query, matches);
  }

  /** Whether no match that sorts after the value can still be a hit. */
  private boolean hasHitsUpTo(SortValue value) {
    SortValue last = contenders.last();
    return last != null && keys.getFirst().compare(value, last) >= 0;
  }

  private void collect(Row.Source source, Clause query, Slots candidates) {
    var mark = scratch.mark();
    Batch batch = scratch.batches.take();
    float[] scores = scratch.floats.take();
    Measure first = source.measures().getFirst();
    SortValue narrowedTo = null;
    for (int enough = FIRST_BATCH;
        !candidates.isEmpty();
        enough = Math.min(Slots.RUN, 4 * enough)) {
      SortValue last = contenders.last();
      if (last != null && !last.equals(narrowedTo)) {
        first.keepUpTo(last, candidates);
        narrowedTo = last;
      }
      candidates.runs = batch.fill(candidates, candidates.runs, enough);
      scratch.budget.spend(batch.count / 8);
      if (plan.scored() && batch.count > 0) {
        query.score(batch.slots, batch.count, scores);
      }
      contenders.offer(source, batch.slots, scores, batch.count);
    }
    scratch.release(mark);
  }

  public void write(AnswerWriter out) {
    contenders.settle();
    top.write(out);
  }
}
