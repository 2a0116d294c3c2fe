package io.evenkeel.index.match;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.script.Range;
import io.evenkeel.query.script.SearchScript;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most that a score's script can give in one segment, overall and by the bins of its
 * <em>leads</em>: the fields that tell most about it.
 */
final class ScriptBounds {
  /** It tries each way in which fields can be lacking, so only this many may be. */
  private static final int MOST_OPTIONAL = 4;

  private static final int MOST_LEADS = 2;

  /** A further lead must bring the bound for half its bins down to this part. */
  private static final double TELLING = 0.85;

  /** A field to split by, and whether the best slots are likely to have its lowest values. */
  private record Lead(int field, boolean falls) {}

  private final Formula.Scripted formula;
  private final List<Script.Field> fields;
  private final SearchScript script;
  private final Range allScores;
  private final @Nullable Range[] values;
  private final @Nullable Cuts[] cuts;

  /** Whether some slots have the field and some may not. */
  private final boolean[] optional;

  /** By field, the ranges that the slots at hand may have, with a null for lacking it. */
  private final @Nullable Range[][] cases;

  /** Those that have been chosen. A null says that there are no more. */
  private final List<@Nullable Lead> leads = new ArrayList<>(MOST_LEADS);

  /** The values for which the script is being bounded. */
  private final @Nullable Range[] tried;

  private Range scores;
  private int optionals;

  /** How many leads have split the slots at hand. */
  private int depth;

  ScriptBounds(Formula.Scripted formula, Segment segment, float mostScore, Scratch scratch) {
    this.formula = formula;
    fields = formula.script().fields();
    script = scratch.ready(formula.script(), SearchScript.Use.SCORE);
    allScores = new Range(0, mostScore);
    scores = allScores;
    values = new Range[fields.size()];
    cuts = new Cuts[values.length];
    optional = new boolean[values.length];
    cases = new Range[values.length][];
    tried = new Range[values.length];
    for (int i = 0; i < values.length; i++) {
      survey(i, segment);
      cases[i] = allOf(i);
      optionals += optional[i] ? 1 : 0;
    }
  }

  private void survey(int field, Segment segment) {
    NumberField numbers = segment.numbers(fields.get(field).name());
    TermField terms = segment.terms(fields.get(field).name());
    Bins bins = numbers == null ? null : numbers.bins();
    if (bins != null && bins.cuts().size() > 0) {
      Cuts all = bins.cuts();
      cuts[field] = all;
      values[field] = between(field, all, 0, all.size());
      optional[field] = all.below(all.size()) < segment.size();
    } else if (numbers != null) {
      values[field] =
          numbers.holdsPoints()
              ? Range.EITHER
              : new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
      optional[field] = !numbers.soleValues(new int[0], 0, new long[0]);
    } else if (terms != null && !terms.isText()) {
      values[field] = Range.EITHER;
      optional[field] = terms.totals().listings() < segment.size();
    }
  }

  private Range between(int field, Cuts bins, int from, int to) {
    return new Range(
        fields.get(field).value(bins.low(from)), fields.get(field).value(bins.high(to - 1)));
  }

  private @Nullable Range[] allOf(int field) {
    return Arrays.copyOf(new @Nullable Range[] {values[field]}, optional[field] ? 2 : 1);
  }

  /** The most for the slots at hand. */
  double most() {
    return optionals > MOST_OPTIONAL ? FunctionBounds.UNKNOWN : mostFrom(0);
  }

  private double mostFrom(int field) {
    if (field == values.length) {
      Range range = script.range(tried, scores, formula.ofFactor());
      return range == null || range.low() < 0 ? FunctionBounds.UNKNOWN : range.high();
    }
    double most = 0;
    for (int i = 0; i < cases[field].length && most < FunctionBounds.UNKNOWN; i++) {
      tried[field] = cases[field][i];
      most = Math.max(most, mostFrom(field + 1));
    }
    return most;
  }

  /** Turns to the next lead until it is {@linkplain #leave left}, and names it, if there is one. */
  @Nullable String enter() {
    if (depth == leads.size()) {
      leads.add(depth == MOST_LEADS ? null : choose());
    }
    Lead next = leads.get(depth);
    depth += next == null ? 0 : 1;
    return next == null ? null : fields.get(next.field).name();
  }

  void leave() {
    keepAll();
    depth--;
  }

  private @Nullable Lead choose() {
    Lead best = null;
    double lowest = depth == 0 ? Double.POSITIVE_INFINITY : TELLING * most();
    for (int field = 0; field < cuts.length; field++) {
      Cuts bins = cuts[field];
      if (bins != null && (depth == 0 || field != lead().field)) {
        int middle = bins.size() / 2;
        double below = mostWith(field, between(field, bins, 0, middle + 1));
        double above = mostWith(field, between(field, bins, middle, bins.size()));
        cases[field] = allOf(field);
        if (Math.min(below, above) < lowest) {
          lowest = Math.min(below, above);
          best = new Lead(field, below > above);
        }
      }
    }
    return best;
  }

  private Lead lead() {
    return requireNonNull(leads.get(depth - 1));
  }

  /** Whether the best slots are likely to have the lead's lowest values. */
  boolean falls() {
    return lead().falls;
  }

  /** Turns to the slots whose lead is outside a span of its bins, and gives their most. */
  double keepOutside(Cuts ofLead, int from, int to) {
    int field = lead().field;
    List<Range> sides = new ArrayList<>(2);
    if (from > 0) {
      sides.add(between(field, ofLead, 0, from));
    }
    if (to < ofLead.size()) {
      sides.add(between(field, ofLead, to, ofLead.size()));
    }
    return mostWith(field, sides.toArray(Range[]::new));
  }

  /** The same for the slots that lack the lead. */
  double keepLacking() {
    return mostWith(lead().field, new Range[optional[lead().field] ? 1 : 0]);
  }

  /** Turns back to all the lead's values. */
  void keepAll() {
    cases[lead().field] = allOf(lead().field);
  }

  private double mostWith(int field, @Nullable Range... ranges) {
    cases[field] = ranges;
    return most();
  }

  /** Whether the query's score is within the script, and not joined to it afterwards. */
  boolean readsScore() {
    return !formula.ofFactor() && formula.script().readsScore();
  }

  /** The most for those of the slots at hand to which the query gives no more than that. */
  double mostUpTo(float score) {
    scores = new Range(0, score);
    double most = most();
    scores = allScores;
    return most;
  }

  /** About the expressions that a bound takes. */
  int work() {
    return script.size() << Math.min(MOST_OPTIONAL, optionals);
  }
}
