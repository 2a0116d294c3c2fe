package io.evenkeel.query.script;

/**
 * Arithmetic as in Java. Ints are combined as longs and floats as doubles, and then narrowed, which
 * gives the same results.
 */
enum Operator {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  REMAINDER;

  private static final String SYMBOLS = "+-*/%";

  static Operator of(String symbol) {
    return values()[SYMBOLS.indexOf(symbol)];
  }

  long onLongs(long a, long b) {
    if (b == 0 && (this == DIVIDE || this == REMAINDER)) {
      throw new ScriptException("/ by zero");
    }
    return switch (this) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case REMAINDER -> a % b;
    };
  }

  double onDoubles(double a, double b) {
    return switch (this) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case REMAINDER -> a % b;
    };
  }

  Number onNumbers(Number a, Number b) {
    Type type = Type.of(a).promotedWith(Type.of(b));
    return type.isWhole()
        ? type.cast(onLongs(a.longValue(), b.longValue()))
        : type.cast(onDoubles(type.cast(a).doubleValue(), type.cast(b).doubleValue()));
  }
}
