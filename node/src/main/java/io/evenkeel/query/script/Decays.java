package io.evenkeel.query.script;

import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.GeoPoint;
import io.evenkeel.schema.value.Units;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code decayDateGauss(origin, scale, offset, decay, value)} and its eight relatives. */
final class Decays {
  private static final Pattern NAME = Pattern.compile("decay(Numeric|Date|Geo)(Gauss|Exp|Linear)");

  private Decays() {}

  /** Null if it has no such function. */
  static @Nullable Code call(String name, List<Code> arguments) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return null;
    }
    try {
      return call(
          parts.group(1),
          Rescoring.Shape.valueOf(parts.group(2).toUpperCase(Locale.ROOT)),
          arguments);
    } catch (IllegalArgumentException e) {
      throw new ScriptException("[" + name + "] " + e.getMessage());
    }
  }

  private static Code call(String kind, Rescoring.Shape shape, List<Code> arguments) {
    ToDoubleFunction<Object> amount =
        switch (kind) {
          case "Date" -> given -> Units.millis(Values.string(given));
          case "Geo" -> given -> Units.meters(Values.string(given));
          default -> given -> Values.number(given).doubleValue();
        };
    var curve =
        new Rescoring.Curve(
            shape,
            amount.applyAsDouble(constant(arguments.get(2))),
            amount.applyAsDouble(constant(arguments.get(1))),
            Values.number(constant(arguments.get(3))).doubleValue());
    if (!(curve.scale() > 0 && curve.decay() > 0 && curve.decay() < 1)) {
      throw new IllegalArgumentException("needs a positive scale, and a decay between 0 and 1");
    }
    Code value = arguments.get(4);
    return value instanceof DocFields.Unreadable
        ? value
        : Functions.ofMagnitude(curve.height(), distance(kind, constant(arguments.get(0)), value));
  }

  private static Code distance(String kind, Object origin, Code value) {
    if (kind.equals("Geo")) {
      GeoPoint from = GeoPoint.parse(Values.json(origin));
      return DocFields.meters(value, real(from.latitude()), real(from.longitude()), false);
    } else if (kind.equals("Numeric")) {
      return Arithmetic.binary(Operator.SUBTRACT, value, real(Values.number(origin).doubleValue()));
    }
    var dates =
        new DateMath(
            DateFormat.DEFAULT,
            ZoneOffset.UTC,
            () -> {
              throw new IllegalArgumentException("cannot use [now]. Pass the time as a parameter");
            });
    Code millis =
        value.type == Type.TIME
            ? DocFields.counted(value, 1)
            : Methods.call(value, "toEpochMilli", List.of(), false);
    return Arithmetic.binary(
        Operator.SUBTRACT, millis, real((double) dates.parse(Values.string(origin), false)));
  }

  private static Code real(double value) {
    return new Code.Constant(value, false);
  }

  private static Object constant(Code argument) {
    if (argument instanceof Code.Constant constant && constant.value != null) {
      return constant.value;
    }
    throw new IllegalArgumentException("needs constants or parameters before its last argument");
  }
}
