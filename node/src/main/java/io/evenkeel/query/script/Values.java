package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.POJONode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a script computes with: null, booleans, Java's four types of number, strings, times and
 * points. Lists and maps are Jackson's, so what a script does not touch stays as it was written. So
 * is a whole number that is too large for a long, which a script can only move.
 */
final class Values {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final DateTimeFormatter STORED_TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd'T'HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 3, 9, true)
          .appendPattern("XXX")
          .toFormatter(Locale.ROOT);

  record Point(double lat, double lon) {}

  private Values() {}

  static @Nullable Object of(@Nullable JsonNode json) {
    if (json == null || json.isNull()) {
      return null;
    } else if (json instanceof POJONode time) {
      return time.getPojo();
    } else if (json.isNumber() && !json.isBigInteger()) {
      return json.isBigDecimal() ? (Number) json.doubleValue() : json.numberValue();
    }
    return json.isTextual() ? json.textValue() : json.isBoolean() ? json.booleanValue() : json;
  }

  static JsonNode json(@Nullable Object value) {
    return switch (value) {
      case null -> NODES.nullNode();
      case JsonNode json -> json;
      case Integer n -> NODES.numberNode(n.intValue());
      case Long n -> NODES.numberNode(n.longValue());
      case Float n -> NODES.numberNode(n.floatValue());
      case Double n -> NODES.numberNode(n.doubleValue());
      case Boolean b -> NODES.booleanNode(b);
      case ZonedDateTime _, Instant _ -> NODES.pojoNode(value);
      default -> NODES.textNode(text(value));
    };
  }

  /** The value as it is stored, with its times as text. Lists and maps are changed in place. */
  static JsonNode written(JsonNode value) {
    switch (value) {
      case POJONode node -> {
        Object time = node.getPojo();
        return NODES.textNode(
            STORED_TIME.format(
                time instanceof ZonedDateTime date ? date : instant(time).atZone(ZoneOffset.UTC)));
      }
      case ArrayNode list -> {
        for (int i = 0; i < list.size(); i++) {
          list.set(i, written(list.get(i)));
        }
      }
      default -> value.properties().forEach(entry -> entry.setValue(written(entry.getValue())));
    }
    return value;
  }

  static Number number(@Nullable Object value) {
    return as(Number.class, value, "a number");
  }

  static String string(@Nullable Object value) {
    return as(String.class, value, "a string");
  }

  static int index(@Nullable Object value) {
    return as(Integer.class, value, "an int");
  }

  static Instant instant(@Nullable Object value) {
    return value instanceof ZonedDateTime date
        ? date.toInstant()
        : as(Instant.class, value, "a date");
  }

  static <T> T as(Class<T> type, @Nullable Object value, String wanted) {
    if (!type.isInstance(value)) {
      throw new ScriptException("the script needs " + wanted + ", but has " + describe(value));
    }
    return Objects.requireNonNull(type.cast(value));
  }

  /** Its type alone, since an error must not show a value. */
  static String describe(@Nullable Object value) {
    return switch (value) {
      case null -> "[null]";
      case BigIntegerNode _ -> "[whole number that is too large for a long]";
      case JsonNode json -> json.isArray() ? "[List]" : "[Map]";
      default -> "[" + value.getClass().getSimpleName() + "]";
    };
  }

  static String text(@Nullable Object value) {
    if (value instanceof JsonNode || value instanceof Point) {
      throw new ScriptException("scripts cannot turn a " + describe(value) + " into a string");
    }
    return String.valueOf(value);
  }

  /** Java's {@code equals}, by which an int is never a long. */
  static boolean same(@Nullable Object a, @Nullable Object b, Frame frame) {
    if (a instanceof JsonNode x && b instanceof JsonNode y) {
      frame.visit(x, null);
      frame.visit(y, null);
      return x.equals((p, q) -> p.isValueNode() && Objects.equals(of(p), of(q)) ? 0 : 1, y);
    } else if (a instanceof String x && b instanceof String y && x.length() == y.length()) {
      frame.spend(x.length());
    }
    return Objects.equals(a, b);
  }

  static Object combined(Operator operator, @Nullable Object a, @Nullable Object b, Frame frame) {
    if (operator == Operator.ADD && (a instanceof String || b instanceof String)) {
      return frame.walked(text(a)).concat(frame.walked(text(b)));
    }
    return operator.onNumbers(number(a), number(b));
  }
}
