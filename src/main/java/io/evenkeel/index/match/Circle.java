package io.evenkeel.index.match;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.Vectors;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;

/** A radius, in the space of {@link Balls}. Points too close to call go to Lucene's formula. */
public final class Circle {
  /** About 13 metres, which is several times the error of the floats. */
  private static final float DOUBT = 2e-6f;

  final float x;
  final float y;
  final float z;

  /** A point whose straight distance is below this is within. */
  final float inner;

  /** A point whose straight distance is above this is outside. */
  final float outer;

  private final double latitude;
  private final double longitude;
  private final double meters;
  private double sortKey = Double.NaN;

  public Circle(double latitude, double longitude, double meters) {
    this.latitude = latitude;
    this.longitude = longitude;
    this.meters = meters;
    float[] centre = new float[3];
    Balls.locate(latitude, longitude, centre, 0);
    x = centre[0];
    y = centre[1];
    z = centre[2];
    double angle = Math.min(Math.PI, meters / GeoUtils.EARTH_MEAN_RADIUS_METERS);
    float chord = (float) (2 * Math.sin(angle / 2));
    inner = Math.max(0, chord - DOUBT);
    outer = chord + DOUBT;
  }

  /** A bit for each of the 64 balls from {@code at} that may have a point within. */
  long touched(float[] balls, int at) {
    return Vectors.nearer(balls, at, x, y, z, outer, 1);
  }

  /** A bit for each of them that is wholly within. */
  long surrounded(float[] balls, int at) {
    return Vectors.nearer(balls, at, x, y, z, inner, -1);
  }

  /** Lucene's own test. */
  boolean contains(long point) {
    if (Double.isNaN(sortKey)) {
      sortKey = GeoUtils.distanceQuerySortKey(meters);
    }
    double north = GeoEncodingUtils.decodeLatitude((int) (point >> 32));
    double east = GeoEncodingUtils.decodeLongitude((int) point);
    return SloppyMath.haversinSortKey(north, east, latitude, longitude) <= sortKey;
  }
}
