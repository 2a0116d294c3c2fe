package io.evenkeel.query.script;

import org.jspecify.annotations.Nullable;

/** The operators that compare, by the orders of their operands for which they hold. */
enum Comparison {
  LESS(true, false, false),
  AT_MOST(true, true, false),
  EQUAL(false, true, false),
  UNEQUAL(true, false, true),
  AT_LEAST(false, true, true),
  GREATER(false, false, true);

  final boolean ifLess;
  final boolean ifEqual;
  final boolean ifGreater;

  Comparison(boolean ifLess, boolean ifEqual, boolean ifGreater) {
    this.ifLess = ifLess;
    this.ifEqual = ifEqual;
    this.ifGreater = ifGreater;
  }

  static @Nullable Comparison of(String symbol) {
    return switch (symbol) {
      case "<" -> LESS;
      case "<=" -> AT_MOST;
      case "==" -> EQUAL;
      case "!=" -> UNEQUAL;
      case ">=" -> AT_LEAST;
      case ">" -> GREATER;
      default -> null;
    };
  }

  boolean isEquality() {
    return ifLess == ifGreater;
  }

  boolean onLongs(long a, long b) {
    return a < b ? ifLess : a == b ? ifEqual : ifGreater;
  }

  boolean onDoubles(double a, double b) {
    return a < b ? ifLess : a == b ? ifEqual : a > b ? ifGreater : this == UNEQUAL;
  }

  boolean onValues(@Nullable Object a, @Nullable Object b, Frame frame) {
    if (isEquality() && !(a instanceof Number && b instanceof Number)) {
      return Values.same(a, b, frame) == ifEqual;
    }
    Number x = Values.number(a);
    Number y = Values.number(b);
    Type type = Type.of(x).promotedWith(Type.of(y));
    return type.isWhole()
        ? onLongs(x.longValue(), y.longValue())
        : onDoubles(type.cast(x).doubleValue(), type.cast(y).doubleValue());
  }
}
