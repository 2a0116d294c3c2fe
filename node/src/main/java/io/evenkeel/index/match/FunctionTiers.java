package io.evenkeel.index.match;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.match.FunctionBounds.Reach;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.LuceneLayout;

/**
 * Offers the best matches of a {@code function_score} query. It splits them by one function after
 * another into <em>tiers</em>, such as the newest or the nearest. In a tier the functions have a
 * lower bound than overall, so the query's own score must be higher, and the query finds those.
 */
final class FunctionTiers {
  /** The matches that the first tier aims for. Each later one has three times as many. */
  private static final int FIRST_TIER = 48;

  /** Later functions split nothing, which limits the depth of calls and the sets in use. */
  private static final int MOST_FUNCTIONS = 6;

  /** A script is solved for the query's score again once the bar is this many times as high. */
  private static final float RISE = 1.03f;

  /** The radii of a distance's tiers, in scales beyond its offset. */
  private static final double[] RINGS = {0.35, 0.7, 1.2, 2, 4, 8};

  private final Clause query;
  private final AnyOf filters;
  private final Rescoring rescoring;
  private final FunctionBounds bounds;
  private final Segment segment;
  private final Collector collector;
  private final Scratch scratch;

  FunctionTiers(
      Clause query, AnyOf filters, Rescoring rescoring, Segment segment, Collector collector) {
    this.query = query;
    this.filters = filters;
    this.rescoring = rescoring;
    this.segment = segment;
    this.collector = collector;
    bounds = new FunctionBounds(rescoring, segment, query.ceiling, collector.scratch);
    scratch = collector.scratch;
  }

  /** Takes a set for which the bounds hold, and which the earlier functions have split. */
  void offer(int function, Slots set, int count) {
    if (count == 0 || isHopeless()) {
      return;
    } else if (function == Math.min(MOST_FUNCTIONS, bounds.values.length) || count <= FIRST_TIER) {
      query.offerBest(set, count, new Tier());
      return;
    }
    var mark = scratch.mark();
    double before = bounds.values[function];
    scratch.budget.spend(Long.bitCount(set.runs) + bounds.values.length);
    if (bounds.reaches[function] == Reach.SOME) {
      splitByFilter(function, set, count);
    } else {
      switch (rescoring.parts().get(function).formula()) {
        case Formula.One _, Formula.Random _ -> offer(function + 1, set, count);
        case Formula.Feature f -> splitByNumber(function, f, f.field(), set, count);
        case Formula.FieldValue f -> splitByNumber(function, f, f.field(), set, count);
        case Formula.NumberDecay f -> splitByNumber(function, f, f.field(), set, count);
        case Formula.Scripted f -> splitByLead(function, f, set, count);
        case Formula.DistanceDecay f -> splitByDistance(function, f, set, count);
      }
    }
    bounds.values[function] = before;
    scratch.release(mark);
  }

  private boolean isHopeless() {
    return FunctionClause.ceiling(rescoring, query, bounds.most()) < collector.bar();
  }

  private void splitByFilter(int function, Slots set, int count) {
    Slots with = scratch.sets.take();
    Slots without = scratch.sets.take();
    with.setAnd(set, filters.matched[function]);
    without.setAndNot(set, with);
    int having = with.count();
    bounds.reaches[function] = Reach.ALL;
    offer(function, with, having);
    bounds.reaches[function] = Reach.NONE;
    offer(function + 1, without, count - having);
    bounds.reaches[function] = Reach.SOME;
  }

  private void splitByLead(int function, Formula formula, Slots set, int count) {
    ScriptBounds script = requireNonNull(bounds.scripts[function]);
    String lead = script.enter();
    if (lead == null) {
      offer(function + 1, set, count);
    } else {
      splitByNumber(function, formula, lead, set, count);
      script.leave();
    }
  }

  /** The tiers are ever wider spans of bins, around the origin or from the top down. */
  private void splitByNumber(int function, Formula formula, String name, Slots set, int count) {
    NumberField field = segment.numbers(name);
    Bins bins = field == null ? null : field.bins();
    if (bins == null) {
      offer(function + 1, set, count);
      return;
    }
    Cuts cuts = bins.cuts();
    Slots rest = scratch.sets.take();
    Slots tier = scratch.sets.take();
    bins.match(0, cuts.size(), set, rest);
    int left = rest.count();
    Slots lacking = scratch.sets.take();
    lacking.setAndNot(set, rest);
    double ofAll = bounds.values[function];
    bounds.keepLacking(function);
    boolean lackingFirst = bounds.values[function] >= ofAll;
    bounds.keepAll(function, ofAll);
    ScriptBounds script = bounds.scripts[function];
    int next = script == null ? function + 1 : function; // A script may have another lead.
    offer(next, lacking, lackingFirst ? count - left : 0);
    int from = script != null && script.falls() ? 0 : bestBin(formula, cuts);
    int to = from;
    for (long span = (long) FIRST_TIER * cuts.below(cuts.size()) / Math.max(1, left) + 1;
        !rest.isEmpty() && !isHopeless();
        span *= 4) {
      while (cuts.below(to) - cuts.below(from) < span && to - from < cuts.size()) {
        from = Math.max(0, from - 1);
        to = Math.min(cuts.size(), to + 1);
      }
      bins.match(from, to, rest, tier);
      offerTier(next, tier, rest);
      bounds.keepOutside(function, cuts, from, to);
    }
    bounds.keepLacking(function);
    offer(next, lacking, lackingFirst ? 0 : count - left);
  }

  private static int bestBin(Formula formula, Cuts cuts) {
    int bin = cuts.size();
    while (formula instanceof Formula.NumberDecay f
        && bin > 0
        && LuceneLayout.toDouble(cuts.low(bin - 1), f.floating()) > f.origin()) {
      bin--;
    }
    return bin;
  }

  private void splitByDistance(int function, Formula.DistanceDecay decay, Slots set, int count) {
    NumberField field = segment.numbers(decay.field());
    Boxes boxes = field == null ? null : field.boxes();
    if (field == null || boxes == null) {
      offer(function + 1, set, count);
      return;
    }
    Slots rest = scratch.sets.take();
    Slots tier = scratch.sets.take();
    rest.clear();
    for (long runs = set.runs; runs != 0; runs &= runs - 1) {
      rest.runs |= rest.copyRun(set, Slots.lowest(runs), boxes.complete()[Slots.lowest(runs)]);
    }
    tier.setAndNot(set, rest);
    offer(function + 1, tier, tier.count());
    Rescoring.Curve curve = decay.curve();
    for (int ring = 0; ring < RINGS.length && !rest.isEmpty() && !isHopeless(); ring++) {
      double meters = curve.offset() + RINGS[ring] * curve.scale();
      // A little wider, so that rounding leaves no point outside that measures as nearer.
      var circle = new Circle(decay.latitude(), decay.longitude(), 1.001 * meters + 1);
      AreaClause.of(field, circle, scratch).match(rest, tier);
      offerTier(function + 1, tier, rest);
      bounds.values[function] = curve.height().applyAsDouble(meters);
    }
    offer(function + 1, rest, rest.count());
  }

  private void offerTier(int function, Slots tier, Slots rest) {
    rest.andNot(tier);
    offer(function, tier, tier.count());
  }

  /** Puts the bar in terms of the query's own score. */
  private final class Tier extends Collector {
    private final double factor = bounds.most();
    private final float ceiling = FunctionClause.ceiling(rescoring, query, factor);

    private final boolean readsScore = bounds.readScore();
    private float solvedFor;
    private float solved;

    Tier() {
      super(collector.wanted, collector.scratch);
    }

    @Override
    protected float bar() {
      float bar = collector.bar();
      if (ceiling < bar) {
        return Float.MAX_VALUE;
      } else if (readsScore && bar > RISE * solvedFor) {
        solvedFor = bar;
        solved = bounds.fallingShort(bar, solved, query.ceiling, scratch.budget);
      }
      return Math.max(solved, FunctionClause.needed(rescoring, bar, factor));
    }

    @Override
    protected void offer(int[] slots, int count) {
      collector.offer(slots, count);
    }

    @Override
    protected void offerTied(Slots set, int count, float score) {
      if (bounds.isFlat()) {
        collector.offerTied(set, count, ceiling);
      } else {
        super.offerTied(set, count, score);
      }
    }
  }
}
