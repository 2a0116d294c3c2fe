package io.evenkeel.query.plan;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.wire.Since;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How {@code function_score} changes a score: the values of the functions that apply are combined
 * by {@code scoreMode}, capped at {@code maxBoost}, and joined to the score by {@code boostMode}.
 */
public record Rescoring(
    List<Part> parts, ScoreMode scoreMode, BoostMode boostMode, float maxBoost) {
  /** Whether the query's own score has a part in the result. */
  public boolean readsScore() {
    return boostMode != BoostMode.REPLACE
        || parts.stream()
            .anyMatch(
                part -> part.formula instanceof Formula.Scripted f && f.script().readsScore());
  }

  /** A function, its weight, and the listings that it applies to. */
  public record Part(Node filter, Formula formula, float weight) {}

  /** A number computed from one listing. */
  public sealed interface Formula {
    /** Always 1, so that only the weight counts. */
    record One() implements Formula {}

    /**
     * The field's smallest value, times a factor and then modified.
     *
     * @param missing stands in for an absent value, or is NaN if one fails the search
     */
    record FieldValue(
        String field, boolean floating, float factor, Modifier modifier, double missing)
        implements Formula {
      /** The function of a value, or of {@link #missing}. */
      public double of(double value) {
        double result = modifier.apply(value * factor);
        if (Double.isNaN(value)) {
          throw ApiException.badRequest(
              "a listing has no value for ["
                  + field
                  + "], so [field_value_factor] needs [missing]");
        } else if (!(result >= 0)) {
          throw ApiException.badRequest(
              "[field_value_factor] must not give negative scores, but gives %s for the value %s of [%s]"
                  .formatted(result, value, field));
        }
        return result;
      }
    }

    /** From 0 up to 1, by a hash of the seed and the field's smallest number, or else the id. */
    record Random(long seed, @Nullable String field) implements Formula {}

    /**
     * Rises with a {@code rank_feature}: its logarithm after {@code pivot} is added if {@code
     * exponent} is 0, and otherwise from 0 to 1, passing a half at the pivot.
     */
    record Feature(String field, double pivot, double exponent) implements Formula {
      public double of(double value) {
        return exponent == 0
            ? StrictMath.log(pivot + value)
            : 1 / (1 + StrictMath.pow(pivot / value, exponent));
      }
    }

    /** Falls as the field's nearest value leaves the origin. 1 without a value. */
    record NumberDecay(String field, boolean floating, double origin, Curve curve)
        implements Formula {}

    /** Falls with the metres to the field's nearest point. 1 without a point. */
    record DistanceDecay(String field, double latitude, double longitude, Curve curve)
        implements Formula {}

    /**
     * What a script gives.
     *
     * @param ofFactor whether to leave out the script's last step, in which it joins the query's
     *     score just as the boost mode does
     */
    @Since(Script.LEVEL)
    record Scripted(Script script, boolean ofFactor) implements Formula {}
  }

  /** What is done to a field's value before it joins a score. */
  public enum Modifier {
    NONE,
    LOG,
    LOG1P,
    LOG2P,
    LN,
    LN1P,
    LN2P,
    SQUARE,
    SQRT,
    RECIPROCAL;

    public double apply(double value) {
      return switch (this) {
        case NONE -> value;
        case LOG -> StrictMath.log10(value);
        case LOG1P -> StrictMath.log10(value + 1);
        case LOG2P -> StrictMath.log10(value + 2);
        case LN -> StrictMath.log(value);
        case LN1P -> StrictMath.log1p(value);
        case LN2P -> StrictMath.log1p(value + 1);
        case SQUARE -> value * value;
        case SQRT -> Math.sqrt(value);
        case RECIPROCAL -> 1 / value;
      };
    }
  }

  /** Is 1 up to {@code offset}, and {@code decay} at {@code offset + scale}. */
  public record Curve(Shape shape, double offset, double scale, double decay) {
    /** The curve's height by distance from the origin. */
    public DoubleUnaryOperator height() {
      // StrictMath, because every machine must compute the same score.
      double logDecay = StrictMath.log(decay);
      return distance -> {
        double scaled = Math.max(0, distance - offset) / scale;
        return switch (shape) {
          case GAUSS -> StrictMath.exp(logDecay * scaled * scaled);
          case EXP -> StrictMath.exp(logDecay * scaled);
          case LINEAR -> Math.max(0, 1 - scaled * (1 - decay));
        };
      };
    }
  }

  /** The form of a decay. */
  public enum Shape {
    GAUSS,
    EXP,
    LINEAR
  }

  /** How the functions' values combine. */
  public enum ScoreMode {
    MULTIPLY,
    SUM,
    AVG,
    FIRST,
    MAX,
    MIN
  }

  /** How the combined value joins the query's score. */
  public enum BoostMode {
    MULTIPLY,
    REPLACE,
    SUM,
    AVG,
    MAX,
    MIN;

    public double join(double score, double factor) {
      return switch (this) {
        case MULTIPLY -> score * factor;
        case REPLACE -> factor;
        case SUM -> score + factor;
        case AVG -> (score + factor) / 2;
        case MAX -> Math.max(score, factor);
        case MIN -> Math.min(score, factor);
      };
    }
  }
}
