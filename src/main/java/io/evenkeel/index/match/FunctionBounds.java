package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.LuceneLayout;

/** The most that the functions of a {@code function_score} query can come to in one segment. */
final class FunctionBounds {
  /** Also if some listing might fail the search, since then none may go unscored. */
  private static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private FunctionBounds() {}

  static double most(Rescoring rescoring, Segment segment) {
    double most = 1; // For a listing that no function applies to.
    for (Rescoring.Part part : rescoring.parts()) {
      double value = part.formula() instanceof Formula.FieldValue f ? most(f, segment) : 1;
      if (value == UNKNOWN) {
        return UNKNOWN;
      }
      double weighted = value * part.weight();
      most =
          switch (rescoring.scoreMode()) {
            case MULTIPLY -> most * Math.max(1, weighted);
            case SUM -> most + weighted;
            case AVG -> Math.max(most, value);
            case FIRST, MAX, MIN -> Math.max(most, weighted);
          };
    }
    return Math.min(most, rescoring.maxBoost()) * Sum.SLACK;
  }

  /** Between two values at which it is valid, every modifier is valid, and highest at an end. */
  private static double most(Formula.FieldValue formula, Segment segment) {
    NumberField field = segment.numbers(formula.field());
    Bins bins = field == null ? null : field.bins();
    if (bins == null) {
      return UNKNOWN;
    }
    Cuts cuts = bins.cuts();
    double lowest = LuceneLayout.toDouble(cuts.low(0), formula.floating());
    double highest = LuceneLayout.toDouble(cuts.high(cuts.size() - 1), formula.floating());
    double absent = cuts.below(cuts.size()) < segment.size() ? formula.missing() : lowest;
    return Math.max(at(formula, absent), Math.max(at(formula, lowest), at(formula, highest)));
  }

  private static double at(Formula.FieldValue formula, double value) {
    double result = formula.modifier().apply(value * formula.factor());
    return result >= 0 ? result : UNKNOWN;
  }
}
