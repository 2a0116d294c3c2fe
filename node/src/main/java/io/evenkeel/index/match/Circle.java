package io.evenkeel.index.match;

import static org.apache.lucene.geo.GeoEncodingUtils.encodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLongitude;

import io.evenkeel.index.segment.BoxVectors;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.ColumnVectors;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/**
 * A radius. Points are measured 64 at a time in floats, by the haversine of their angle from its
 * centre, and boxes by bounds on that. Points too close to call go to Lucene's formula.
 */
public final class Circle extends Area {
  // The margin for the root of a haversine: 4 metres, and several times the error of the floats.
  private static final double MARGIN = 3e-7;
  private static final double RELATIVE_MARGIN = 4e-6;

  private final int north;
  private final int east;
  private final float cosine;

  /** A point whose haversine is below this is within. */
  private final float inner;

  /** A point whose haversine is not below this is outside. */
  private final float outer;

  private final BoxVectors.Bound nearest;
  private final BoxVectors.Bound farthest;
  private final double latitude;
  private final double longitude;
  private final double meters;
  private final long[] surely = new long[1];
  private double sortKey;
  private @Nullable Rectangle bounds;

  public Circle(double latitude, double longitude, double meters) {
    this.latitude = latitude;
    this.longitude = longitude;
    this.meters = meters;
    north = encodeLatitude(latitude) >> 1;
    east = encodeLongitude(longitude);
    cosine = (float) Math.cos(Math.toRadians(latitude));
    double root = Math.sin(Math.min(Math.PI, meters / GeoUtils.EARTH_MEAN_RADIUS_METERS) / 2);
    double margin = MARGIN + RELATIVE_MARGIN * root;
    inner = (float) (Math.max(0, root - margin) * (root - margin));
    outer = (float) ((root + margin) * (root + margin));
    // A sine is at most its angle, and a point's cosine is on or below the tangent at the centre's.
    double slope = Math.sin(Math.toRadians(latitude)) * Boxes.RADIANS;
    farthest = bound(1, 1, cosine * cosine, cosine * slope, inner);
    // For a point that is within, neither falls short by more than this allows.
    double upStretch = angleOverSine(outer);
    double angle = 2 * (root + margin) * upStretch;
    double acrossStretch = angleOverSine(outer / (cosine * Math.max(0, cosine - angle)));
    double weight = cosine / (acrossStretch * acrossStretch);
    nearest =
        bound(
            -1,
            1 / (upStretch * upStretch),
            weight * (cosine - angle * angle / 2),
            weight * slope,
            outer);
  }

  /** No angle up to a right one, whose sine's square is at most that, is more times its sine. */
  private static double angleOverSine(double squaredSine) {
    return 1 + (Math.PI / 2 - 1) * Math.min(1, squaredSine);
  }

  /** The weights are for the squares of half-angles in radians. */
  private BoxVectors.Bound bound(
      int side, double up, double across, double narrowing, float limit) {
    // Scaling the limit, and not the weights, keeps those far from the least floats.
    double scale = Boxes.RADIANS * Boxes.RADIANS / 4;
    return new BoxVectors.Bound(
        north, east, side, (float) up, (float) across, (float) narrowing, (float) (limit / scale));
  }

  @Override
  long touched(int[] boxes, int at, long wanted) {
    return BoxVectors.below(nearest, boxes, at, wanted);
  }

  @Override
  long surrounded(int[] boxes, int at, long wanted) {
    return BoxVectors.below(farthest, boxes, at, wanted);
  }

  @Override
  long within(long[] points, int from, long wanted, int[] angles) {
    for (int i = 0, end = Long.SIZE - Long.numberOfLeadingZeros(wanted); i < end; i++) {
      angles[i] = Boxes.north(points[from + i]);
      angles[i + Slots.WORDS] = Boxes.east(points[from + i]);
    }
    long within =
        ColumnVectors.nearer(angles, wanted, north, east, cosine, outer, inner, surely) & wanted;
    for (long borderline = within & ~surely[0]; borderline != 0; borderline &= borderline - 1) {
      within ^=
          contains(points[from + Slots.lowest(borderline)]) ? 0 : Long.lowestOneBit(borderline);
    }
    return within;
  }

  @Override
  void near(NumberField field, Slots in, Slots out) {
    double angle = meters / GeoUtils.EARTH_MEAN_RADIUS_METERS + 4 * MARGIN;
    double up = Math.toDegrees(angle);
    // It reaches asin(sin(angle) / cosine) each way, and below a half an arcsine adds under 5%.
    double across = 2 * angle < cosine ? 1.05 * up / cosine : Double.NaN;
    boolean round = Double.isNaN(across);
    field.near(
        encodeLatitude(Math.max(-90, latitude - up)),
        encodeLatitude(Math.min(90, latitude + up)),
        round ? Integer.MIN_VALUE : east - encodeLongitude(across),
        round ? Integer.MAX_VALUE : east + encodeLongitude(across),
        in,
        out);
  }

  /** No more than how many of a field's slots have a point within, going by its boxes alone. */
  public int surelyHolds(Boxes boxes) {
    int words = 0;
    for (long runs = touched(boxes.runs(), 0, -1L >>> -boxes.complete().length);
        runs != 0;
        runs &= runs - 1) {
      words +=
          Long.bitCount(
              surrounded(
                  boxes.words(),
                  Slots.lowest(runs) * Boxes.BLOCK,
                  boxes.complete()[Slots.lowest(runs)]));
    }
    return Long.SIZE * Math.max(0, words - 1);
  }

  /** Lucene's own test. Close to the opposite pole, only its bounds tell points apart. */
  private boolean contains(long point) {
    if (bounds == null) {
      sortKey = GeoUtils.distanceQuerySortKey(meters);
      bounds = Rectangle.fromPointDistance(latitude, longitude, meters);
    }
    int encoded = (int) (point >> 32);
    if (encoded < encodeLatitude(bounds.minLat) || encoded > encodeLatitude(bounds.maxLat)) {
      return false;
    }
    double pointLatitude = GeoEncodingUtils.decodeLatitude(encoded);
    double pointLongitude = GeoEncodingUtils.decodeLongitude((int) point);
    return SloppyMath.haversinSortKey(pointLatitude, pointLongitude, latitude, longitude)
        <= sortKey;
  }
}
