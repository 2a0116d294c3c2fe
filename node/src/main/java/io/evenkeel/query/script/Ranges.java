package io.evenkeel.query.script;

import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Like a {@link Frame}, for a run on the ranges of many listings' values at once. */
final class Ranges {
  /** Below this, a double holds every long. */
  private static final double EXACT = 0x1p53;

  /** By field, the range of its values, or null if the listings have none. */
  final @Nullable Range[] fields;

  final Range score;
  @Nullable Range[] variables;
  @Nullable Range result;

  /** Whether some listing might fail, or a value might lie outside its range. */
  boolean inDoubt;

  Ranges(@Nullable Range[] fields, Range score, int variables) {
    this.fields = fields;
    this.score = score;
    this.variables = new Range[variables];
  }

  Range doubt() {
    inDoubt = true;
    return Range.EITHER;
  }

  void returns(Range value) {
    result = result == null ? value : result.union(value);
  }

  /** For a function that only rises, or only falls. */
  Range atEnds(DoubleUnaryOperator function, Range a) {
    return checked(
        Range.of(function.applyAsDouble(a.low()))
            .union(Range.of(function.applyAsDouble(a.high()))));
  }

  /** For a function that only rises or only falls in each argument, while the other is fixed. */
  Range atCorners(DoubleBinaryOperator function, Range a, Range b) {
    return atEnds(x -> function.applyAsDouble(x, b.low()), a)
        .union(atEnds(x -> function.applyAsDouble(x, b.high()), a));
  }

  /** That of exact results once they are rounded to the type. An overflow raises a doubt. */
  Range narrowed(Range exact, Type type) {
    double most = type == Type.LONG ? EXACT : Integer.MAX_VALUE;
    return switch (type) {
      case DOUBLE -> checked(exact);
      case FLOAT -> atEnds(x -> (float) x, exact);
      default -> {
        Range whole = atEnds(x -> (double) (long) x, exact);
        yield exact.magnitude().high() >= most
            ? doubt()
            : type == Type.NUMBER ? whole.union(exact) : whole;
      }
    };
  }

  private Range checked(Range range) {
    return Double.isFinite(range.low()) && Double.isFinite(range.high()) ? range : doubt();
  }
}
