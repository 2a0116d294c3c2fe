package io.evenkeel.query.script;

import org.jspecify.annotations.Nullable;

/** Makes the code of arithmetic and casts. */
final class Arithmetic {
  private Arithmetic() {}

  /** Floats or doubles, combined. */
  static final class OfReals extends Code.Real {
    final Operator operator;
    final Code left;
    final Code right;

    private OfReals(Operator operator, Code left, Code right, Type type, boolean dynamic) {
      super(type, dynamic);
      this.operator = operator;
      this.left = left;
      this.right = right;
    }

    @Override
    double real(Frame frame) {
      double result = operator.onDoubles(left.real(frame), right.real(frame));
      return type == Type.FLOAT ? (float) result : result;
    }

    @Override
    Range range(Ranges ranges) {
      return rangeOf(operator, left, right, type, ranges);
    }
  }

  static Code binary(Operator operator, Code left, Code right) {
    Type type = left.type.promotedWith(right.type);
    boolean dynamic = left.dynamic || right.dynamic;
    if (type == Type.FLOAT || type == Type.DOUBLE) {
      return new OfReals(operator, promoted(left, type), promoted(right, type), type, dynamic);
    } else if (type.isWhole()) {
      return new Code.Whole(type, dynamic) {
        @Override
        long whole(Frame frame) {
          long result = operator.onLongs(left.whole(frame), right.whole(frame));
          return type == Type.INT ? (int) result : result;
        }

        @Override
        Range range(Ranges ranges) {
          return rangeOf(operator, left, right, type, ranges);
        }
      };
    }
    return new Code(type, true) {
      @Override
      Object value(Frame frame) {
        return Values.combined(operator, left.value(frame), right.value(frame), frame);
      }

      @Override
      Range range(Ranges ranges) {
        return type == Type.ANY ? ranges.doubt() : rangeOf(operator, left, right, type, ranges);
      }
    };
  }

  /** An operand whose {@link Code#real} is its value in that type. */
  static Code promoted(Code operand, Type type) {
    return type == Type.FLOAT && operand.type != type ? cast(type, operand) : operand;
  }

  private static Range rangeOf(Operator operator, Code left, Code right, Type type, Ranges ranges) {
    Range a = left.range(ranges);
    Range b = right.range(ranges);
    if (b.hasZero() && (operator == Operator.DIVIDE || operator == Operator.REMAINDER)) {
      return ranges.doubt();
    } else if (operator == Operator.REMAINDER) {
      double most = b.magnitude().high();
      return new Range(a.low() < 0 ? -most : 0, a.high() > 0 ? most : 0);
    }
    return ranges.narrowed(ranges.atCorners(operator::onDoubles, a, b), type);
  }

  /** Multiplying by 1 or -1 keeps every type of number, and is exact. */
  static Code signed(int sign, Code operand) {
    return binary(Operator.MULTIPLY, new Code.Constant(sign, false), operand);
  }

  /** What is assigned to a variable of that type, or returned as it. Nothing is narrowed. */
  static Code assigned(Type type, Code value) {
    if (!type.isPrimitiveNumber()) {
      return cast(type, value);
    } else if (value.type.isNumber() && type.promotedWith(value.type) == type) {
      return cast(type, value);
    }
    return cast(
        type,
        Code.of(
            frame -> {
              Number number = Values.number(value.value(frame));
              if (type.promotedWith(Type.of(number)) != type) {
                throw new ScriptException(
                    "a %s needs a cast to [%s]".formatted(Values.describe(number), type.label()));
              }
              return number;
            }));
  }

  static Code cast(Type type, Code operand) {
    if (type == operand.type && !operand.dynamic) {
      return operand;
    } else if (type.isWhole() && operand.type.isWhole()) {
      return new Code.Whole(type, false) {
        @Override
        long whole(Frame frame) {
          return type == Type.INT ? (int) operand.whole(frame) : operand.whole(frame);
        }

        @Override
        Range range(Ranges ranges) {
          return ranges.narrowed(operand.range(ranges), type);
        }
      };
    } else if (type == Type.DOUBLE) {
      return new Code.Real(type, false) {
        @Override
        double real(Frame frame) {
          return operand.real(frame);
        }

        @Override
        Range range(Ranges ranges) {
          return operand.realRange(ranges);
        }
      };
    }
    return new Code(type == Type.ANY ? operand.type : type, type == Type.ANY) {
      private final boolean changesNothing = dynamic || type == operand.type;

      @Override
      @Nullable Object value(Frame frame) {
        Object value = operand.value(frame);
        if (changesNothing) {
          return value;
        }
        return switch (type) {
          case BOOLEAN -> Values.as(Boolean.class, value, "a boolean");
          case STRING -> value == null ? null : Values.string(value);
          default -> type.cast(Values.number(value));
        };
      }

      @Override
      long whole(Frame frame) {
        return changesNothing ? operand.whole(frame) : super.whole(frame);
      }

      @Override
      Range range(Ranges ranges) {
        if (changesNothing) {
          return operand.range(ranges);
        }
        return type.isNumber() ? ranges.narrowed(operand.realRange(ranges), type) : ranges.doubt();
      }
    };
  }
}
