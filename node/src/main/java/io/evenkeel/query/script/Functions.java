package io.evenkeel.query.script;

import static java.util.Map.entry;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every function and constant that a script can name. As in Painless, {@code Math} has only
 * doubles. It is {@link StrictMath}, because every machine must compute the same score.
 */
final class Functions {
  private static final Map<String, Object> CONSTANTS =
      Map.ofEntries(
          entry("Math.PI", Math.PI),
          entry("Math.E", Math.E),
          entry("Integer.MAX_VALUE", Integer.MAX_VALUE),
          entry("Integer.MIN_VALUE", Integer.MIN_VALUE),
          entry("Long.MAX_VALUE", Long.MAX_VALUE),
          entry("Long.MIN_VALUE", Long.MIN_VALUE),
          entry("Float.MAX_VALUE", Float.MAX_VALUE),
          entry("Double.MAX_VALUE", Double.MAX_VALUE),
          entry("Double.MIN_VALUE", Double.MIN_VALUE),
          entry("Double.POSITIVE_INFINITY", Double.POSITIVE_INFINITY),
          entry("Double.NEGATIVE_INFINITY", Double.NEGATIVE_INFINITY));

  /** Each only rises or only falls, wherever it is defined. */
  private static final Map<String, DoubleUnaryOperator> MONOTONIC =
      Map.ofEntries(
          entry("Math.log", StrictMath::log),
          entry("Math.log10", StrictMath::log10),
          entry("Math.log1p", StrictMath::log1p),
          entry("Math.exp", StrictMath::exp),
          entry("Math.expm1", StrictMath::expm1),
          entry("Math.sqrt", Math::sqrt),
          entry("Math.cbrt", StrictMath::cbrt),
          entry("Math.floor", Math::floor),
          entry("Math.ceil", Math::ceil),
          entry("Math.rint", Math::rint),
          entry("Math.signum", Math::signum),
          entry("Math.asin", StrictMath::asin),
          entry("Math.acos", StrictMath::acos),
          entry("Math.atan", StrictMath::atan),
          entry("Math.sinh", StrictMath::sinh),
          entry("Math.tanh", StrictMath::tanh),
          entry("Math.toRadians", Math::toRadians),
          entry("Math.toDegrees", Math::toDegrees));

  private Functions() {}

  static Code constant(String name) {
    Object value = CONSTANTS.get(name);
    if (value == null) {
      throw ScriptException.unsupported(name);
    }
    return new Code.Constant(value, false);
  }

  static Code call(String name, List<Code> arguments) {
    Code code =
        switch (arguments.size()) {
          case 1 -> call(name, arguments.get(0));
          case 2 -> call(name, arguments.get(0), arguments.get(1));
          case 3 -> name.equals("sigmoid") ? sigmoid(arguments) : null;
          case 5 -> Decays.call(name, arguments);
          default -> null;
        };
    if (code == null) {
      throw ScriptException.unsupported(name + "/" + arguments.size());
    }
    return code;
  }

  private static @Nullable Code call(String name, Code a) {
    DoubleUnaryOperator monotonic = MONOTONIC.get(name);
    if (monotonic != null) {
      return monotonic(monotonic, a);
    }
    return switch (name) {
      case "Math.abs" -> ofMagnitude(x -> x, a);
      case "Math.cosh" -> ofMagnitude(StrictMath::cosh, a);
      case "Math.sin" -> unbounded((x, _) -> StrictMath.sin(x), a, null);
      case "Math.cos" -> unbounded((x, _) -> StrictMath.cos(x), a, null);
      case "Math.tan" -> unbounded((x, _) -> StrictMath.tan(x), a, null);
      case "Math.round" -> round(a);
      case "Double.isNaN" -> typed(Type.BOOLEAN, frame -> Double.isNaN(a.real(frame)));
      case "String.valueOf" -> typed(Type.STRING, frame -> Values.text(a.value(frame)));
      case "Integer.parseInt" -> parsed(name, Type.INT, Integer::valueOf, a);
      case "Long.parseLong" -> parsed(name, Type.LONG, Long::valueOf, a);
      case "Double.parseDouble" -> parsed(name, Type.DOUBLE, Double::valueOf, a);
      case "ZonedDateTime.parse" -> parsed(name, Type.ANY, ZonedDateTime::parse, a);
      case "Instant.parse" -> parsed(name, Type.ANY, Instant::parse, a);
      case "Instant.ofEpochMilli" -> {
        Code millis = Arithmetic.assigned(Type.LONG, a);
        yield Code.of(frame -> Instant.ofEpochMilli(millis.whole(frame)));
      }
      default -> null;
    };
  }

  private static @Nullable Code call(String name, Code a, Code b) {
    return switch (name) {
      case "Math.max" -> monotonic(Math::max, a, b, false);
      case "Math.min" -> monotonic(Math::min, a, b, false);
      case "Math.pow" -> monotonic(StrictMath::pow, a, b, true);
      case "Math.hypot" -> unbounded(StrictMath::hypot, a, b);
      case "Math.atan2" -> unbounded(StrictMath::atan2, a, b);
      case "saturation" -> monotonic((x, k) -> x / (k + x), a, b, true);
      case "ChronoUnit.DAYS.between" -> between(ChronoUnit.DAYS, a, b);
      case "ChronoUnit.HOURS.between" -> between(ChronoUnit.HOURS, a, b);
      case "ChronoUnit.MINUTES.between" -> between(ChronoUnit.MINUTES, a, b);
      default -> null;
    };
  }

  private static Code sigmoid(List<Code> arguments) {
    return new Code.Real(Type.DOUBLE, false) {
      @Override
      double real(Frame frame) {
        double value = arguments.get(0).real(frame);
        double pivot = arguments.get(1).real(frame);
        double exponent = arguments.get(2).real(frame);
        double raised = StrictMath.pow(value, exponent);
        return raised / (StrictMath.pow(pivot, exponent) + raised);
      }
    };
  }

  private static Code monotonic(DoubleUnaryOperator function, Code a) {
    return new Code.Real(Type.DOUBLE, false) {
      @Override
      double real(Frame frame) {
        return function.applyAsDouble(a.real(frame));
      }

      @Override
      Range range(Ranges ranges) {
        return ranges.atEnds(function, a.realRange(ranges));
      }
    };
  }

  /** A function of the distance from zero, in which it is monotonic. */
  static Code ofMagnitude(DoubleUnaryOperator function, Code a) {
    return new Code.Real(Type.DOUBLE, false) {
      @Override
      double real(Frame frame) {
        return function.applyAsDouble(Math.abs(a.real(frame)));
      }

      @Override
      Range range(Ranges ranges) {
        return ranges.atEnds(function, a.realRange(ranges).magnitude());
      }
    };
  }

  /** With {@code ifPositive}, it is monotonic only while neither argument is negative. */
  private static Code monotonic(DoubleBinaryOperator function, Code a, Code b, boolean ifPositive) {
    return new Code.Real(Type.DOUBLE, false) {
      @Override
      double real(Frame frame) {
        return function.applyAsDouble(a.real(frame), b.real(frame));
      }

      @Override
      Range range(Ranges ranges) {
        Range x = a.realRange(ranges);
        Range y = b.realRange(ranges);
        return ifPositive && (x.low() < 0 || y.low() < 0)
            ? ranges.doubt()
            : ranges.atCorners(function, x, y);
      }
    };
  }

  private static Code unbounded(DoubleBinaryOperator function, Code a, @Nullable Code b) {
    return new Code.Real(Type.DOUBLE, false) {
      @Override
      double real(Frame frame) {
        return function.applyAsDouble(a.real(frame), b == null ? 0 : b.real(frame));
      }
    };
  }

  private static Code round(Code a) {
    return new Code.Whole(Type.LONG, false) {
      @Override
      long whole(Frame frame) {
        return Math.round(a.real(frame));
      }

      @Override
      Range range(Ranges ranges) {
        return ranges.narrowed(
            ranges.atEnds(x -> (double) Math.round(x), a.realRange(ranges)), type);
      }
    };
  }

  private static Code between(ChronoUnit unit, Code from, Code to) {
    return typed(
        Type.LONG,
        frame -> {
          try {
            return unit.between(
                Values.as(Temporal.class, from.value(frame), "a date"),
                Values.as(Temporal.class, to.value(frame), "a date"));
          } catch (DateTimeException | ArithmeticException _) {
            throw new ScriptException("[between] cannot compare its two times");
          }
        });
  }

  private static Code parsed(String name, Type type, Function<String, Object> parse, Code text) {
    return typed(
        type,
        frame -> {
          try {
            return parse.apply(frame.walked(Values.string(text.value(frame))));
          } catch (NumberFormatException | DateTimeException _) {
            throw new ScriptException("[" + name + "] cannot read its text");
          }
        });
  }

  private static Code typed(Type type, Function<Frame, @Nullable Object> value) {
    return Arithmetic.cast(type, Code.of(value));
  }
}
