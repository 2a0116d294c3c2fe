package io.evenkeel.query.script;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What is known of a value before a script runs. The first four are in order of promotion. */
enum Type {
  INT,
  LONG,
  FLOAT,
  DOUBLE,
  /** An int, a long or a double. */
  NUMBER,
  BOOLEAN,
  /** Or null. */
  STRING,
  /** A field's date or its instant, which {@link Code#whole} gives in milliseconds. */
  TIME,
  /** A field's point, which {@link Code#whole} gives encoded. */
  POINT,
  ANY;

  static Type of(@Nullable Object value) {
    return switch (value) {
      case Integer _ -> INT;
      case Long _ -> LONG;
      case Float _ -> FLOAT;
      case Double _ -> DOUBLE;
      case Boolean _ -> BOOLEAN;
      case String _ -> STRING;
      case null, default -> ANY;
    };
  }

  boolean isWhole() {
    return this == INT || this == LONG;
  }

  /** Whether it is one certain type of number. */
  boolean isPrimitiveNumber() {
    return compareTo(DOUBLE) <= 0;
  }

  boolean isNumber() {
    return compareTo(NUMBER) <= 0;
  }

  /** The type in which two numbers are combined, or {@code ANY} if only their values can say. */
  Type promotedWith(Type other) {
    if (isPrimitiveNumber() && other.isPrimitiveNumber()) {
      return compareTo(other) >= 0 ? this : other;
    } else if (!isNumber() || !other.isNumber() || this == FLOAT || other == FLOAT) {
      return ANY;
    }
    return this == DOUBLE || other == DOUBLE ? DOUBLE : NUMBER;
  }

  /** The type of what is either of two. */
  Type or(Type other) {
    if (this == other) {
      return this;
    }
    return isNumber() && other.isNumber() && this != FLOAT && other != FLOAT ? NUMBER : ANY;
  }

  /** Java's cast to this type of number. */
  Number cast(Number number) {
    return switch (this) {
      case INT -> number.intValue();
      case LONG -> number.longValue();
      case FLOAT -> number.floatValue();
      default -> number.doubleValue();
    };
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
