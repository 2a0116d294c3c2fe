package io.evenkeel.schema;

import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;

/**
 * How each field type is indexed, which is as in Lucene. A field's name is its full dotted path.
 *
 * <ul>
 *   <li>text: terms with frequencies, positions and BM25 norms.
 *   <li>keyword: terms without frequencies or norms.
 *   <li>boolean: a keyword whose values are {@code false} and {@code true}.
 *   <li>numbers and dates: the <em>stored number</em>. That is the value itself for whole numbers,
 *       epoch milliseconds for dates, and {@code NumericUtils.doubleToSortableLong} for floating
 *       types.
 *   <li>geo_point: an <em>encoded point</em>, which is the long of a {@code LatLonDocValuesField}.
 * </ul>
 *
 * <p>Any field may hold several values. Names that start with {@code _ek} are kept for the index.
 */
public final class LuceneLayout {
  /** The field in which the index must hold a listing's id as one term. */
  public static final String ID = "_id";

  /** A field that no listing has. */
  public static final String ABSENT = "_ek_absent";

  /** Before a boolean field's name, that of the values that a listing has again, as 0 and 1. */
  public static final String REPEATS = "_ek_repeats.";

  /** Positions left empty by default between two values of a text, so that no phrase spans them. */
  public static final int GAP_BETWEEN_VALUES = 100;

  private LuceneLayout() {}

  /** The value of a stored number. */
  public static double toDouble(long stored, boolean floating) {
    return floating ? NumericUtils.sortableLongToDouble(stored) : (double) stored;
  }

  /** The distance from a place to a point's doc value. */
  public static double meters(double latitude, double longitude, long point) {
    return SloppyMath.haversinMeters(
        latitude,
        longitude,
        GeoEncodingUtils.decodeLatitude((int) (point >> 32)),
        GeoEncodingUtils.decodeLongitude((int) point));
  }

  /** As {@link #meters}, on a plane with the scale of the middle latitude. It is never less. */
  public static double planeMeters(double latitude, double longitude, long point) {
    double own = GeoEncodingUtils.decodeLatitude((int) (point >> 32));
    double east =
        Math.IEEEremainder(GeoEncodingUtils.decodeLongitude((int) point) - longitude, 360);
    double scale = StrictMath.cos(Math.toRadians((own + latitude) / 2));
    return Math.toRadians(StrictMath.hypot(east * scale, own - latitude))
        * GeoUtils.EARTH_MEAN_RADIUS_METERS;
  }
}
