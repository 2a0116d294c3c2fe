package io.evenkeel.schema.value;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.StrictJson;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import org.apache.lucene.util.NumericUtils;

/** A numeric field type, and how its values become stored numbers. */
public enum NumberKind {
  BYTE(Byte.MIN_VALUE, Byte.MAX_VALUE),
  SHORT(Short.MIN_VALUE, Short.MAX_VALUE),
  INTEGER(Integer.MIN_VALUE, Integer.MAX_VALUE),
  LONG(Long.MIN_VALUE, Long.MAX_VALUE),
  FLOAT(0, 0),
  DOUBLE(0, 0);

  private static final int MAX_DIGITS = 400;

  private final BigDecimal min;
  private final BigDecimal max;

  NumberKind(long min, long max) {
    this.min = BigDecimal.valueOf(min);
    this.max = BigDecimal.valueOf(max);
  }

  public boolean floating() {
    return this == FLOAT || this == DOUBLE;
  }

  /** The type to read a query's values as: one out of a small type's range just matches nothing. */
  public NumberKind widened() {
    return floating() ? this : LONG;
  }

  /** Reads a JSON number, or a string that holds one. */
  public static BigDecimal decimal(JsonNode value) {
    try {
      if (value.isNumber() || value.asText().length() <= MAX_DIGITS) {
        var number =
            value.isNumber() ? value.decimalValue() : new BigDecimal(value.asText().trim());
        // Rounding a number such as 1e-999999999 would take minutes.
        if (Math.abs((long) number.scale()) <= MAX_DIGITS) {
          return number;
        }
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw new IllegalArgumentException("[" + StrictJson.preview(value) + "] is not a number");
  }

  /** The stored number for a value. Whole types round its fraction by {@code rounding}. */
  public long stored(BigDecimal value, RoundingMode rounding) {
    if (floating()) {
      double number = this == FLOAT ? (double) value.floatValue() : value.doubleValue();
      if (Double.isFinite(number)) {
        return NumericUtils.doubleToSortableLong(number);
      }
    } else if (value.compareTo(min) >= 0 && value.compareTo(max) <= 0) {
      return value.setScale(0, rounding).longValue();
    }
    throw new IllegalArgumentException(
        "Value [" + value + "] is out of range for type [" + name().toLowerCase(Locale.ROOT) + "]");
  }

  /** Whether a field of this type can hold the value without dropping a fraction. */
  public boolean holdsExactly(BigDecimal value) {
    return floating() || value.scale() <= 0 || value.stripTrailingZeros().scale() <= 0;
  }

  /** The stored number that sorts a listing without a value above, or below, all others. */
  public long extreme(boolean highest) {
    return switch (this) {
      case FLOAT, DOUBLE ->
          NumericUtils.doubleToSortableLong(
              highest ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
      case LONG -> highest ? Long.MAX_VALUE : Long.MIN_VALUE;
      case BYTE, SHORT, INTEGER -> highest ? Integer.MAX_VALUE : Integer.MIN_VALUE;
    };
  }
}
