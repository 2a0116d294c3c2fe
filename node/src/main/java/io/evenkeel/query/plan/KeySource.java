package io.evenkeel.query.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.jspecify.annotations.Nullable;

/**
 * Gives a listing its keys at one place of a composite aggregation's tuples. A key is a keyword, or
 * a number as {@link SortKey.NumberAsText} spells it, or null for a listing without a value.
 *
 * @param rounding puts numbers in a histogram's buckets
 * @param zoom puts points in the tiles of a map at that zoom, unless it is negative
 */
public record KeySource(
    String field, @Nullable Rounding rounding, int zoom, boolean descending, Missing missing) {
  /** Where the listings without a value go. */
  public enum Missing {
    NOWHERE,
    FIRST,
    LAST
  }

  public static final int CLOSEST_ZOOM = 29;

  /** What turns a stored number or point into a key's number, for one thread. */
  public LongUnaryOperator keys() {
    return zoom >= 0
        ? this::tileOf
        : rounding == null ? stored -> stored : rounding.rounder()::keyOf;
  }

  /** A tile's column above its row, in the Web Mercator projection. */
  private long tileOf(long point) {
    double sine =
        StrictMath.sin(Math.toRadians(GeoEncodingUtils.decodeLatitude((int) (point >> 32))));
    double east = (GeoEncodingUtils.decodeLongitude((int) point) + 180) / 360;
    double south = 0.5 - StrictMath.log((1 + sine) / (1 - sine)) / (4 * Math.PI);
    return tileAt(east) << Integer.SIZE | tileAt(south);
  }

  private long tileAt(double part) {
    return Math.clamp((long) Math.scalb(part, zoom), 0L, (1L << zoom) - 1);
  }

  /** The order of tuples of these sources' keys. One equals any that starts with it. */
  public static Comparator<List<@Nullable String>> order(List<KeySource> sources) {
    return (a, b) -> {
      int order = 0;
      for (int i = 0; order == 0 && i < Math.min(a.size(), b.size()); i++) {
        order = sources.get(i).compare(a.get(i), b.get(i));
      }
      return order;
    };
  }

  private int compare(@Nullable String a, @Nullable String b) {
    if (a == null || b == null) {
      return missing == Missing.LAST
          ? Boolean.compare(a == null, b == null)
          : Boolean.compare(b == null, a == null);
    }
    return descending ? SortValue.compareText(b, a) : SortValue.compareText(a, b);
  }

  /** A tuple as one text: each key after its length and a colon, with a length of -1 for null. */
  public static String joined(List<@Nullable String> tuple) {
    var text = new StringBuilder();
    for (String key : tuple) {
      text.append(key == null ? "-1:" : key.length() + ":" + key);
    }
    return text.toString();
  }

  public static List<@Nullable String> split(String joined) {
    List<@Nullable String> tuple = new ArrayList<>();
    for (int at = 0; at < joined.length(); ) {
      int start = joined.indexOf(':', at) + 1;
      int length = Integer.parseInt(joined, at, start - 1, 10);
      at = start + Math.max(0, length);
      tuple.add(length < 0 ? null : joined.substring(start, at));
    }
    return tuple;
  }
}
