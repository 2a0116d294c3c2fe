package io.evenkeel.schema.value;

/** How a numeric type that keeps fewer digits than a float or a double rounds its values. */
public sealed interface Precision {
  /** The type's name in a mapping. */
  String typeName();

  /** The nearest value that the type holds, which is not finite if it is out of range. */
  double nearest(double value);

  /** Whole multiples of {@code 1 / factor}. */
  record Scaled(double factor) implements Precision {
    public Scaled {
      if (!(factor > 0)) {
        throw new IllegalArgumentException("[scaling_factor] must be a positive number");
      }
    }

    @Override
    public String typeName() {
      return "scaled_float";
    }

    @Override
    public double nearest(double value) {
      return Math.round(value * factor) / factor;
    }
  }

  /** Floats of 16 bits. */
  record Half() implements Precision {
    @Override
    public String typeName() {
      return "half_float";
    }

    @Override
    public double nearest(double value) {
      return Float.float16ToFloat(Float.floatToFloat16((float) value));
    }
  }
}
