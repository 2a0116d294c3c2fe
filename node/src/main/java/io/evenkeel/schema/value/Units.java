package io.evenkeel.schema.value;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Locale;

/** Distances such as {@code 25km} and time spans such as {@code 7d}. */
public final class Units {
  private Units() {}

  /** A distance in metres. A bare number is in metres already. */
  public static double meters(String distance) {
    int split = unitStart(distance);
    return amount(distance, split) * metersPer(distance.substring(split));
  }

  public static double metersPer(String unit) {
    return switch (unit) {
      case "", "m", "meters" -> 1;
      case "km", "kilometers" -> 1000;
      case "mi", "miles" -> 1609.344;
      case "yd", "yards" -> 0.9144;
      case "ft", "feet" -> 0.3048;
      case "in", "inch" -> 0.0254;
      case "cm", "centimeters" -> 0.01;
      case "mm", "millimeters" -> 0.001;
      case "nmi", "NM", "nauticalmiles" -> 1852;
      default -> throw new IllegalArgumentException("unknown distance unit [" + unit + "]");
    };
  }

  /** A time span in milliseconds. */
  public static double millis(String span) {
    if (span.equals("0")) {
      return 0;
    }
    int split = unitStart(span);
    long unit =
        switch (span.substring(split).toLowerCase(Locale.ROOT)) {
          case "ms" -> 1;
          case "s" -> 1000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          default ->
              throw new IllegalArgumentException(
                  "the time span [" + span + "] needs a unit: ms, s, m, h or d");
        };
    return amount(span, split) * unit;
  }

  private static int unitStart(String text) {
    int start = text.length();
    while (start > 0 && Character.isLetter(text.charAt(start - 1))) {
      start--;
    }
    return start;
  }

  private static double amount(String text, int end) {
    double amount = NumberKind.decimal(TextNode.valueOf(text.substring(0, end))).doubleValue();
    if (amount < 0 || amount > 1e18) {
      throw new IllegalArgumentException("[" + text + "] is negative or too large");
    }
    return amount;
  }
}
