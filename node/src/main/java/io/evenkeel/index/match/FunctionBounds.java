package io.evenkeel.index.match;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Cuts;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.LuceneLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The most that the functions of a {@code function_score} query can come to in some slots. */
final class FunctionBounds {
  /** Also if some listing might fail the search, since then none may go unscored. */
  static final double UNKNOWN = Double.POSITIVE_INFINITY;

  private static final int HALVINGS = 6;

  /** To which of the slots a function applies. */
  enum Reach {
    NONE,
    SOME,
    ALL
  }

  /** For each function. */
  final Reach[] reaches;

  /** For each function, its highest value, before its weight. */
  final double[] values;

  /** For each function that is a script, its bounds. */
  final @Nullable ScriptBounds[] scripts;

  private final Rescoring rescoring;

  /** Starts with all the slots of a segment. */
  FunctionBounds(Rescoring rescoring, Segment segment, float mostScore, Scratch scratch) {
    this.rescoring = rescoring;
    reaches = new Reach[rescoring.parts().size()];
    values = new double[reaches.length];
    scripts = new ScriptBounds[reaches.length];
    for (int i = 0; i < values.length; i++) {
      Rescoring.Part part = rescoring.parts().get(i);
      reaches[i] = part.filter() instanceof Node.All ? Reach.ALL : Reach.SOME;
      values[i] =
          switch (part.formula()) {
            case Formula.FieldValue f -> most(f, segment);
            case Formula.Feature f -> f.of(Float.MAX_VALUE);
            case Formula.Scripted f -> {
              var script = new ScriptBounds(f, segment, mostScore, scratch);
              scripts[i] = script;
              yield script.most();
            }
            default -> 1;
          };
    }
  }

  /** The most that the functions come to together. */
  double most() {
    boolean multiplies = rescoring.scoreMode() == Rescoring.ScoreMode.MULTIPLY;
    boolean someApplies = multiplies;
    double most = multiplies ? 1 : 0;
    for (int i = 0; i < values.length; i++) {
      if (values[i] == UNKNOWN) {
        return UNKNOWN;
      } else if (reaches[i] == Reach.NONE) {
        continue;
      }
      float weight = rescoring.parts().get(i).weight();
      double weighted = values[i] * weight;
      someApplies |= reaches[i] == Reach.ALL && weight > 0;
      most =
          switch (rescoring.scoreMode()) {
            case MULTIPLY -> most * (reaches[i] == Reach.ALL ? weighted : Math.max(1, weighted));
            case SUM -> most + weighted;
            case AVG -> Math.max(most, values[i]);
            case FIRST, MAX, MIN -> Math.max(most, weighted);
          };
    }
    // A listing that no function applies to gets 1.
    return Math.min(someApplies ? most : Math.max(1, most), rescoring.maxBoost()) * Slack.FACTOR;
  }

  private static double most(Formula.FieldValue formula, Segment segment) {
    NumberField field = segment.numbers(formula.field());
    Bins bins = field == null ? null : field.bins();
    if (bins == null) {
      return UNKNOWN;
    }
    Cuts cuts = bins.cuts();
    double absent = cuts.below(cuts.size()) < segment.size() ? withoutValue(formula) : 0;
    return Math.max(absent, most(formula, cuts, 0, cuts.size()));
  }

  /** Bounds a function of a number for the slots that have none. */
  void keepLacking(int function) {
    ScriptBounds script = scripts[function];
    values[function] =
        script != null
            ? script.keepLacking()
            : withoutValue(rescoring.parts().get(function).formula());
  }

  private static double withoutValue(Formula formula) {
    return formula instanceof Formula.FieldValue f ? at(f, f.missing()) : 1;
  }

  /** Bounds a function of a number for the slots outside a span of its bins. */
  void keepOutside(int function, Cuts cuts, int from, int to) {
    ScriptBounds script = scripts[function];
    Formula formula = rescoring.parts().get(function).formula();
    values[function] =
        script != null
            ? script.keepOutside(cuts, from, to)
            : Math.max(most(formula, cuts, 0, from), most(formula, cuts, to, cuts.size()));
  }

  /** Gives a function back the bound that it had for all its numbers. */
  void keepAll(int function, double most) {
    values[function] = most;
    ScriptBounds script = scripts[function];
    if (script != null) {
      script.keepAll();
    }
  }

  /** Whether the bounds fall with the query's score. */
  boolean readScore() {
    return Arrays.stream(scripts).anyMatch(script -> script != null && script.readsScore());
  }

  /**
   * Between two scores of the query, a high one up to which no slot reaches the target, or else the
   * first. A script cannot be solved for its score, so its bound is tried on ever closer ones.
   */
  float fallingShort(float target, float from, float to, SearchBudget budget) {
    double[] whole = values.clone();
    float low = from;
    float high = to;
    for (int step = 0; step < HALVINGS; step++) {
      float middle = low + (high - low) / 2;
      for (int i = 0; i < values.length; i++) {
        ScriptBounds script = scripts[i];
        if (script != null && script.readsScore()) {
          budget.spend(1 + script.work() / Byte.SIZE);
          values[i] = script.mostUpTo(middle);
        }
      }
      double most = most();
      if (most < UNKNOWN && Slack.above(rescoring.boostMode().join(middle, most)) < target) {
        low = middle;
      } else {
        high = middle;
      }
    }
    System.arraycopy(whole, 0, values, 0, whole.length);
    return low;
  }

  private static double most(Formula formula, Cuts cuts, int from, int to) {
    if (from >= to) {
      return 0;
    }
    return switch (formula) {
      // Between two values at which it is valid, every modifier is valid, and highest at an end.
      case Formula.FieldValue f ->
          Math.max(
              at(f, LuceneLayout.toDouble(cuts.low(from), f.floating())),
              at(f, LuceneLayout.toDouble(cuts.high(to - 1), f.floating())));
      case Formula.NumberDecay f -> {
        double above = LuceneLayout.toDouble(cuts.low(from), f.floating()) - f.origin();
        double below = f.origin() - LuceneLayout.toDouble(cuts.high(to - 1), f.floating());
        yield f.curve().height().applyAsDouble(Math.max(above, below));
      }
      case Formula.Feature f -> f.of(LuceneLayout.toDouble(cuts.high(to - 1), true));
      case Formula.One _, Formula.Random _, Formula.DistanceDecay _ -> 1;
      case Formula.Scripted _ -> UNKNOWN;
    };
  }

  /** Whether the functions come to the same in all the slots. */
  boolean isFlat() {
    for (int i = 0; i < values.length; i++) {
      boolean fixed = rescoring.parts().get(i).formula() instanceof Formula.One;
      if (reaches[i] == Reach.SOME || (reaches[i] == Reach.ALL && !fixed)) {
        return false;
      }
    }
    return true;
  }

  private static double at(Formula.FieldValue formula, double value) {
    double result = formula.modifier().apply(value * formula.factor());
    return result >= 0 ? result : UNKNOWN;
  }
}
