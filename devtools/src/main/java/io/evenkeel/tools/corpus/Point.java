package io.evenkeel.tools.corpus;

/** A position in whole millionths of a degree, so that its JSON says exactly what it is. */
public record Point(int latitudeMicros, int longitudeMicros) {
  static Point of(double latitude, double longitude) {
    return new Point((int) Math.round(latitude * 1e6), (int) Math.round(longitude * 1e6));
  }

  public double latitude() {
    return latitudeMicros / 1e6;
  }

  public double longitude() {
    return longitudeMicros / 1e6;
  }

  String json() {
    return "{\"lat\":" + latitude() + ",\"lon\":" + longitude() + "}";
  }
}
