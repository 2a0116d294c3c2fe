package io.evenkeel.index.match;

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
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most that a score's script can give in one segment, overall and by the bins of its
 * <em>lead</em>: the field that tells most about it.
 */
final class ScriptBounds {
  /** It tries each way in which fields can be lacking, so only this many may be. */
  private static final int MOST_OPTIONAL = 4;

  private final Formula.Scripted formula;
  private final List<Script.Field> fields;
  private final SearchScript script;
  private final Range allScores;
  private final @Nullable Range[] values;
  private final @Nullable Cuts[] cuts;

  /** Whether some slots have the field and some may not. */
  private final boolean[] optional;

  private Range scores;

  /** The ranges of the lead in the slots at hand, with a null for lacking it. Null if any. */
  private @Nullable List<@Nullable Range> leads;

  private int optionals;
  private int lead = -1;
  private boolean falls;

  ScriptBounds(Formula.Scripted formula, Segment segment, float mostScore) {
    this.formula = formula;
    fields = formula.script().fields();
    script = SearchScript.of(formula.script(), SearchScript.Use.SCORE);
    allScores = new Range(0, mostScore);
    scores = allScores;
    values = new Range[fields.size()];
    cuts = new Cuts[values.length];
    optional = new boolean[values.length];
    for (int i = 0; i < values.length; i++) {
      survey(i, segment);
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

  double most() {
    return optionals > MOST_OPTIONAL ? FunctionBounds.UNKNOWN : mostFrom(0);
  }

  private double mostFrom(int field) {
    if (field == values.length) {
      Range range = script.range(values, scores, formula.ofFactor());
      return range == null || range.low() < 0 ? FunctionBounds.UNKNOWN : range.high();
    }
    double most = mostFrom(field + 1);
    if (optional[field] && most < FunctionBounds.UNKNOWN) {
      Range given = values[field];
      values[field] = null;
      most = Math.max(most, mostFrom(field + 1));
      values[field] = given;
    }
    return most;
  }

  /** Chooses the lead, and returns its name, or null if no field has bins. */
  @Nullable String lead() {
    if (lead < 0) {
      double lowest = Double.POSITIVE_INFINITY;
      for (int field = 0; field < cuts.length; field++) {
        Cuts bins = cuts[field];
        if (bins != null) {
          int middle = bins.size() / 2;
          double below = mostWith(field, between(field, bins, 0, middle + 1));
          double above = mostWith(field, between(field, bins, middle, bins.size()));
          if (Math.min(below, above) < lowest) {
            lowest = Math.min(below, above);
            lead = field;
            falls = below > above;
          }
        }
      }
    }
    return lead < 0 ? null : fields.get(lead).name();
  }

  /** Whether the best slots are likely to have the lead's lowest values. */
  boolean falls() {
    return falls;
  }

  /** Turns to the slots whose lead is outside a span of its bins, and gives their most. */
  double keepOutside(Cuts ofLead, int from, int to) {
    leads = new ArrayList<>(2);
    if (from > 0) {
      leads.add(between(lead, ofLead, 0, from));
    }
    if (to < ofLead.size()) {
      leads.add(between(lead, ofLead, to, ofLead.size()));
    }
    return mostAtHand();
  }

  /** The same for the slots that lack the lead. */
  double keepLacking() {
    leads = optional[lead] ? Collections.singletonList(null) : List.of();
    return mostAtHand();
  }

  void keepAll() {
    leads = null;
  }

  /** Whether the query's score is within the script, and not joined to it afterwards. */
  boolean readsScore() {
    return !formula.ofFactor() && formula.script().readsScore();
  }

  /** The most for those of the slots at hand to which the query gives no more than that. */
  double mostUpTo(float score) {
    scores = new Range(0, score);
    double most = mostAtHand();
    scores = allScores;
    return most;
  }

  /** About the expressions that a bound takes. */
  int work() {
    return script.size() << Math.min(MOST_OPTIONAL, optionals);
  }

  private double mostAtHand() {
    if (leads == null) {
      return most();
    }
    double most = 0;
    for (Range range : leads) {
      most = Math.max(most, mostWith(lead, range));
    }
    return most;
  }

  private double mostWith(int field, @Nullable Range range) {
    Range given = values[field];
    boolean wasOptional = optional[field];
    values[field] = range;
    optional[field] = false;
    double most = most();
    values[field] = given;
    optional[field] = wasOptional;
    return most;
  }
}
