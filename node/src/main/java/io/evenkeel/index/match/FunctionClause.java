package io.evenkeel.index.match;

import com.dynatrace.hash4j.hashing.Hashing;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.query.script.SearchScript;
import io.evenkeel.schema.LuceneLayout;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The scores of a {@code function_score} query. */
final class FunctionClause extends Scoring {
  private final Clause query;
  private final AnyOf filters;
  private final Rescoring rescoring;
  private final IntToDoubleFunction[] functions;
  private final Segment segment;
  private final Scratch scratch;
  private final double mostFactor;

  /** The query's own score for the slot that is being scored, which a script may read. */
  private float ofQuery;

  /** {@code filters} has a choice for each of the rescoring's parts, and requires none. */
  FunctionClause(
      Clause query, AnyOf filters, Rescoring rescoring, Segment segment, Scratch scratch) {
    double most = new FunctionBounds(rescoring, segment, query.ceiling, scratch).most();
    super(AllOf.of(query, filters), ceiling(rescoring, query, most));
    mostFactor = most;
    this.query = query;
    this.filters = filters;
    this.rescoring = rescoring;
    this.segment = segment;
    this.scratch = scratch;
    functions =
        rescoring.parts().stream()
            .map(part -> function(part.formula(), scratch.budget))
            .toArray(IntToDoubleFunction[]::new);
  }

  static float ceiling(Rescoring rescoring, Clause query, double mostFactor) {
    return Double.isFinite(mostFactor + query.ceiling)
        ? Slack.above(rescoring.boostMode().join(query.ceiling, mostFactor))
        : Float.POSITIVE_INFINITY;
  }

  /**
   * The least score of the query that can give the target, where the functions give at most that.
   */
  static float needed(Rescoring rescoring, float target, double mostFactor) {
    double least = Slack.below(target);
    double own =
        switch (rescoring.boostMode()) {
          case MULTIPLY -> least / mostFactor;
          case SUM -> least - mostFactor;
          case AVG -> 2 * least - mostFactor;
          case REPLACE, MAX, MIN -> 0;
        };
    return own > 0 ? (float) own : 0;
  }

  @Override
  public void keepReaching(float target, Slots slots) {
    super.keepReaching(target, slots);
    float own = needed(rescoring, target, mostFactor);
    if (own > 0 && Float.isFinite(ceiling) && !slots.isEmpty()) {
      query.keepReaching(own, slots);
    }
  }

  @Override
  void offerBestOfMany(Slots candidates, int count, Collector collector) {
    if (Float.isFinite(ceiling)) {
      new FunctionTiers(query, filters, rescoring, segment, collector).offer(0, candidates, count);
    } else {
      collector.offerAll(candidates, ceiling);
    }
  }

  @Override
  public void score(int[] slots, int count, float[] out) {
    query.score(slots, count, out);
    scratch.budget.spend(count * functions.length);
    for (int i = 0; i < count; i++) {
      ofQuery = out[i];
      double factor = Math.min(combined(slots[i]), rescoring.maxBoost());
      double score = Math.min(Float.MAX_VALUE, rescoring.boostMode().join(out[i], factor));
      out[i] = score > 0 ? (float) score : 0;
    }
  }

  private double combined(int slot) {
    double result = Double.NaN;
    double weights = 0;
    for (int part = 0; part < functions.length; part++) {
      if (filters.matched[part].has(slot) != 0) {
        float weight = rescoring.parts().get(part).weight();
        double value = functions[part].applyAsDouble(slot) * weight;
        weights += weight;
        result = Double.isNaN(result) ? value : combine(result, value);
        if (rescoring.scoreMode() == Rescoring.ScoreMode.FIRST) {
          break; // A later function may refuse this listing.
        }
      }
    }
    return switch (rescoring.scoreMode()) {
      case AVG -> weights == 0 ? 1 : result / weights;
      case SUM -> weights == 0 ? 1 : result;
      case MULTIPLY, FIRST, MAX, MIN -> Double.isNaN(result) ? 1 : result;
    };
  }

  private double combine(double soFar, double value) {
    return switch (rescoring.scoreMode()) {
      case MULTIPLY -> soFar * value;
      case SUM, AVG -> soFar + value;
      case FIRST -> soFar;
      case MAX -> Math.max(soFar, value);
      case MIN -> Math.min(soFar, value);
    };
  }

  private IntToDoubleFunction function(Formula formula, SearchBudget budget) {
    return switch (formula) {
      case Formula.Scripted f -> {
        var script = new SegmentScript(f.script(), SearchScript.Use.SCORE, segment, scratch);
        yield slot -> script.value(f, slot, ofQuery);
      }
      case Formula.One _ -> _ -> 1;
      case Formula.Random f -> {
        NumberField field = f.field() == null ? null : segment.numbers(f.field());
        yield slot -> {
          long source =
              field == null || field.start(slot) == field.end(slot)
                  ? segment.tieBreak(slot)
                  : field.value(field.start(slot));
          return (Hashing.komihash5_0().hashLongLongToLong(source, f.seed()) >>> 40) * 0x1p-24;
        };
      }
      case Formula.Feature f -> {
        NumberField field = segment.numbers(f.field());
        yield slot ->
            field == null || field.start(slot) == field.end(slot)
                ? 0
                : f.of(LuceneLayout.toDouble(field.value(field.start(slot)), true));
      }
      case Formula.FieldValue f -> {
        NumberField field = segment.numbers(f.field());
        yield slot ->
            f.of(
                field == null || field.start(slot) == field.end(slot)
                    ? f.missing()
                    : LuceneLayout.toDouble(field.value(field.start(slot)), f.floating()));
      }
      case Formula.NumberDecay f ->
          decay(
              segment.numbers(f.field()),
              stored -> Math.abs(LuceneLayout.toDouble(stored, f.floating()) - f.origin()),
              f.curve(),
              budget);
      case Formula.DistanceDecay f ->
          decay(
              segment.numbers(f.field()),
              point -> LuceneLayout.meters(f.latitude(), f.longitude(), point),
              f.curve(),
              budget);
    };
  }

  private static IntToDoubleFunction decay(
      @Nullable NumberField field,
      LongToDoubleFunction distance,
      Rescoring.Curve curve,
      SearchBudget budget) {
    DoubleUnaryOperator height = curve.height();
    return slot -> {
      if (field == null || field.start(slot) == field.end(slot)) {
        return 1;
      }
      double nearest = Double.POSITIVE_INFINITY;
      for (int index = field.start(slot); index < field.end(slot); index++) {
        budget.spend(1);
        nearest = Math.min(nearest, distance.applyAsDouble(field.value(index)));
      }
      return height.applyAsDouble(nearest);
    };
  }
}
