package io.evenkeel.index.segment;

import org.apache.lucene.geo.GeoEncodingUtils;

/**
 * A ball around the points of each word, and of each run. A ball is three coordinates and a radius,
 * in a space where the Earth's radius is 1. Straight distances there need no trigonometry, and have
 * no seam at the date line or the poles.
 *
 * @param words for each run, the x of its 64 words, then their y, z and radius
 * @param runs the same for the 64 runs
 * @param complete for each run, the words in which every slot has a point
 */
public record Balls(float[] words, float[] runs, long[] complete) {
  /** The floats of 64 balls. */
  public static final int BLOCK = 4 * Slots.WORDS;

  /** Writes the three coordinates of an encoded point. */
  public static void locate(long point, float[] out, int at) {
    locate(
        GeoEncodingUtils.decodeLatitude((int) (point >> 32)),
        GeoEncodingUtils.decodeLongitude((int) point),
        out,
        at);
  }

  public static void locate(double latitude, double longitude, float[] out, int at) {
    double north = Math.toRadians(latitude);
    double east = Math.toRadians(longitude);
    double across = Math.cos(north);
    out[at] = (float) (across * Math.cos(east));
    out[at + 1] = (float) (across * Math.sin(east));
    out[at + 2] = (float) Math.sin(north);
  }

  public static float squared(float x, float y, float z) {
    return x * x + y * y + z * z;
  }
}
