package io.evenkeel.runtime;

/** Reads the system properties {@code evenkeel.NAME} that change speed and never answers. */
public final class Tunable {
  private Tunable() {}

  public static double number(String name, double usual) {
    String given = System.getProperty("evenkeel." + name);
    double value = given == null ? usual : Double.parseDouble(given);
    if (!Double.isFinite(value) || value < 0) {
      throw new IllegalArgumentException("evenkeel." + name + " must be 0 or more, not " + given);
    }
    return value;
  }

  /** The property's name ends in {@code Millis}. */
  public static long nanos(String name, double usualMillis) {
    return (long) (number(name + "Millis", usualMillis) * 1e6);
  }
}
