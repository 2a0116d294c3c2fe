package io.evenkeel.query.script;

/** The numbers from one to another. False is 0 and true is 1. */
public record Range(double low, double high) {
  static final Range FALSE = of(0);
  static final Range TRUE = of(1);

  /** Either truth. It also stands for a value that is no number. */
  public static final Range EITHER = new Range(0, 1);

  static Range of(double value) {
    return new Range(value, value);
  }

  static Range of(boolean mayBeTrue, boolean mayBeFalse) {
    return new Range(mayBeFalse ? 0 : 1, mayBeTrue ? 1 : 0);
  }

  boolean mayBeTrue() {
    return high > 0;
  }

  boolean mayBeFalse() {
    return low <= 0;
  }

  boolean hasZero() {
    return low <= 0 && high >= 0;
  }

  Range union(Range other) {
    return new Range(Math.min(low, other.low), Math.max(high, other.high));
  }

  /** That of the distances from zero. */
  Range magnitude() {
    double nearest = hasZero() ? 0 : Math.min(Math.abs(low), Math.abs(high));
    return new Range(nearest, Math.max(Math.abs(low), Math.abs(high)));
  }
}
