package io.evenkeel.index.kernel;

import static org.apache.lucene.geo.GeoEncodingUtils.decodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.decodeLongitude;

import io.evenkeel.query.plan.Node;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;

/**
 * A radius, measured along straight lines through a sphere of radius 1. That needs no trigonometry
 * and has no seam at the date line or the poles. Points too close to call go to Lucene's formula.
 */
final class Circle {
  /** About 13 metres, which is several times the error of the floats. */
  private static final float DOUBT = 2e-6f;

  private final Node.Distance distance;
  private final float[] centre = new float[3];
  private final float inner;
  private final float outer;
  private double sortKey = Double.NaN;

  Circle(Node.Distance distance) {
    this.distance = distance;
    locate(distance.latitude(), distance.longitude(), centre, 0);
    double angle = Math.min(Math.PI, distance.meters() / GeoUtils.EARTH_MEAN_RADIUS_METERS);
    float chord = (float) (2 * Math.sin(angle / 2));
    inner = Math.max(0, chord - DOUBT);
    outer = chord + DOUBT;
  }

  /** Writes the three coordinates of a stored point. */
  static void locate(long point, float[] out, int at) {
    locate(decodeLatitude((int) (point >> 32)), decodeLongitude((int) point), out, at);
  }

  private static void locate(double latitude, double longitude, float[] out, int at) {
    double north = Math.toRadians(latitude);
    double east = Math.toRadians(longitude);
    out[at] = (float) (Math.cos(north) * Math.cos(east));
    out[at + 1] = (float) (Math.cos(north) * Math.sin(east));
    out[at + 2] = (float) Math.sin(north);
  }

  static float squaredDistance(float[] a, int atA, float[] b, int atB) {
    float x = a[atA] - b[atB];
    float y = a[atA + 1] - b[atB + 1];
    float z = a[atA + 2] - b[atB + 2];
    return x * x + y * y + z * z;
  }

  /** Whether a ball, which is three coordinates and a radius, may have a point within. */
  boolean touches(float[] balls, int at) {
    float reach = outer + balls[at + 3];
    return squaredDistance(centre, 0, balls, at) <= reach * reach;
  }

  boolean surrounds(float[] balls, int at) {
    float room = inner - balls[at + 3];
    return room > 0 && squaredDistance(centre, 0, balls, at) < room * room;
  }

  /** Those of a word's slots whose first point is within. */
  long within(int word, long slots, float[] coordinates, SlotValues points) {
    long inside = 0;
    long notOutside = 0;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      int slot = Words.lowest(word, rest);
      float squared = squaredDistance(centre, 0, coordinates, 3 * slot);
      inside |= (long) (Float.floatToRawIntBits(squared - inner * inner) >>> 31) << slot;
      notOutside |= (long) (Float.floatToRawIntBits(squared - outer * outer) >>> 31) << slot;
    }
    for (long rest = notOutside & ~inside; rest != 0; rest &= rest - 1) {
      inside |= contains(points.first(Words.lowest(word, rest))) ? rest & -rest : 0;
    }
    return inside;
  }

  /** Lucene's own test. */
  boolean contains(long point) {
    if (Double.isNaN(sortKey)) {
      sortKey = GeoUtils.distanceQuerySortKey(distance.meters());
    }
    double latitude = decodeLatitude((int) (point >> 32));
    double longitude = decodeLongitude((int) point);
    return SloppyMath.haversinSortKey(
            latitude, longitude, distance.latitude(), distance.longitude())
        <= sortKey;
  }
}
