package io.evenkeel.query.script;

import org.jspecify.annotations.Nullable;

/** Makes the code of comparisons and choices. */
final class Logic {
  private static final Code TRUE = new Code.Constant(true, false);
  private static final Code FALSE = new Code.Constant(false, false);

  private Logic() {}

  static Code compare(Comparison comparison, Code first, Code second) {
    Type promoted = first.type.promotedWith(second.type);
    Code left = Arithmetic.promoted(first, promoted);
    Code right = Arithmetic.promoted(second, promoted);
    boolean ofWholes = promoted.isWhole();
    boolean ofReals = promoted.isPrimitiveNumber();
    return new Code.Truth() {
      @Override
      boolean test(Frame frame) {
        if (ofWholes) {
          return comparison.onLongs(left.whole(frame), right.whole(frame));
        }
        return ofReals
            ? comparison.onDoubles(left.real(frame), right.real(frame))
            : comparison.onValues(left.value(frame), right.value(frame), frame);
      }

      @Override
      Range range(Ranges ranges) {
        Range a = left.range(ranges);
        Range b = right.range(ranges);
        if (!promoted.isNumber()) {
          return comparison.isEquality() ? Range.EITHER : ranges.doubt();
        }
        boolean less = a.low() < b.high();
        boolean equal = a.low() <= b.high() && b.low() <= a.high();
        boolean greater = a.high() > b.low();
        return Range.of(
            (less && comparison.ifLess)
                || (equal && comparison.ifEqual)
                || (greater && comparison.ifGreater),
            (less && !comparison.ifLess)
                || (equal && !comparison.ifEqual)
                || (greater && !comparison.ifGreater));
      }
    };
  }

  static Code and(Code left, Code right) {
    return choice(left, truth(right), FALSE, false);
  }

  static Code or(Code left, Code right) {
    return choice(left, TRUE, truth(right), false);
  }

  static Code not(Code operand) {
    return choice(operand, FALSE, TRUE, false);
  }

  private static Code truth(Code operand) {
    return Arithmetic.cast(Type.BOOLEAN, operand);
  }

  /** {@code left ?: right}. */
  static Code orElse(Code left, Code right) {
    if (left instanceof Code.Constant constant) {
      return Arithmetic.cast(Type.ANY, constant.value == null ? right : left);
    }
    return Code.of(
        frame -> {
          Object value = left.value(frame);
          return value == null ? right.value(frame) : value;
        });
  }

  static Code choice(Code test, Code first, Code second, boolean mayPromote) {
    boolean dynamic = first.dynamic || second.dynamic;
    Type promoted = first.type.promotedWith(second.type);
    boolean promotes = mayPromote && !dynamic && promoted.isPrimitiveNumber();
    Code then = promotes ? Arithmetic.cast(promoted, first) : first;
    Code otherwise = promotes ? Arithmetic.cast(promoted, second) : second;
    return new Code(then.type.or(otherwise.type), dynamic) {
      private Code chosen(Frame frame) {
        return test.test(frame) ? then : otherwise;
      }

      @Override
      @Nullable Object value(Frame frame) {
        return chosen(frame).value(frame);
      }

      @Override
      long whole(Frame frame) {
        return chosen(frame).whole(frame);
      }

      @Override
      double real(Frame frame) {
        return chosen(frame).real(frame);
      }

      @Override
      boolean test(Frame frame) {
        return chosen(frame).test(frame);
      }

      @Override
      Range range(Ranges ranges) {
        Range truth = test.testRange(ranges);
        if (truth.mayBeTrue() && truth.mayBeFalse()) {
          return then.range(ranges).union(otherwise.range(ranges));
        }
        return (truth.mayBeTrue() ? then : otherwise).range(ranges);
      }
    };
  }
}
