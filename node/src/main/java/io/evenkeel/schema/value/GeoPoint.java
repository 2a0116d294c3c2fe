package io.evenkeel.schema.value;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.StrictJson;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in degrees. */
public record GeoPoint(double latitude, double longitude) {
  private static final Pattern WELL_KNOWN_TEXT =
      Pattern.compile("(?i)POINT\\s*\\(\\s*(\\S++)\\s++([^\\s)]++)[^)]*+\\)");
  private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";

  public GeoPoint {
    if (!(Math.abs(latitude) <= 90)) {
      throw new IllegalArgumentException("illegal latitude value [" + latitude + "]");
    }
    if (!(Math.abs(longitude) <= 180)) {
      throw new IllegalArgumentException("illegal longitude value [" + longitude + "]");
    }
  }

  /** Reads {@code {lat, lon}}, GeoJSON, {@code [lon, lat]}, {@code "lat,lon"}, WKT or a geohash. */
  public static GeoPoint parse(JsonNode value) {
    return parse(value, false);
  }

  /**
   * The same. With {@code wraps}, degrees that are out of range go on round the globe, but in WKT.
   */
  public static GeoPoint parse(JsonNode value, boolean wraps) {
    if (value.isTextual()) {
      return parse(value.textValue().trim(), wraps);
    }
    if (isPair(value) && value.size() >= 2 && value.size() <= 3) {
      return of(degrees(value.get(1)), degrees(value.get(0)), wraps);
    }
    if (value.size() == 1 && value.has("geohash")) {
      return geohash(value.get("geohash").asText(), 0);
    }
    if (value.size() == 2 && value.has("lat") && value.has("lon")) {
      return of(degrees(value.get("lat")), degrees(value.get("lon")), wraps);
    }
    if (value.size() == 2
        && value.path("type").asText().equalsIgnoreCase("point")
        && isPair(value.path("coordinates"))) {
      return parse(value.get("coordinates"), wraps);
    }
    throw new IllegalArgumentException("[" + StrictJson.preview(value) + "] is not a geo_point");
  }

  private static GeoPoint of(double latitude, double longitude, boolean wraps) {
    if (!wraps || (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180)) {
      return new GeoPoint(latitude, longitude);
    }
    double angle = withinHalfATurn(latitude);
    boolean overAPole = Math.abs(angle) > 90;
    return new GeoPoint(
        overAPole ? Math.copySign(180, angle) - angle : angle,
        withinHalfATurn(overAPole ? longitude + 180 : longitude));
  }

  /** The same direction, above -180 and up to 180. */
  private static double withinHalfATurn(double degrees) {
    double angle = Math.IEEEremainder(degrees, 360);
    return angle == -180 ? 180 : angle;
  }

  private static GeoPoint parse(String text, boolean wraps) {
    Matcher point = WELL_KNOWN_TEXT.matcher(text);
    if (point.matches()) {
      return new GeoPoint(Double.parseDouble(point.group(2)), Double.parseDouble(point.group(1)));
    }
    String[] parts = text.split(",", 4);
    if (parts.length == 2 || parts.length == 3) {
      return of(Double.parseDouble(parts[0]), Double.parseDouble(parts[1]), wraps);
    }
    return geohash(text, 0);
  }

  /** Whether the value is one point written as an array, and not an array of points. */
  public static boolean isPair(JsonNode value) {
    return value.isArray() && value.path(0).isNumber();
  }

  /**
   * The north-east corner of a geohash's cell, where {@link #parse} gives the south-west. Any other
   * point is itself.
   */
  public static GeoPoint northEastOf(JsonNode value) {
    GeoPoint point = parse(value);
    String text = (value.isTextual() ? value : value.path("geohash")).asText().trim();
    return isGeohash(text) ? geohash(text, 1) : point;
  }

  private static boolean isGeohash(String text) {
    return !text.isEmpty() && text.chars().allMatch(c -> GEOHASH_DIGITS.indexOf(c) >= 0);
  }

  /** The point that many cells north and east of a geohash's south-west corner. */
  private static GeoPoint geohash(String hash, int cells) {
    if (!isGeohash(hash)) {
      throw new IllegalArgumentException("[" + hash + "] is not a geo_point");
    }
    double[] corner = {-180, -90};
    double[] span = {360, 180};
    for (int bit = 0; bit < Math.min(hash.length(), 12) * 5; bit++) {
      int digit = GEOHASH_DIGITS.indexOf(hash.charAt(bit / 5));
      span[bit % 2] /= 2;
      corner[bit % 2] += span[bit % 2] * ((digit >> (4 - bit % 5)) & 1);
    }
    return new GeoPoint(corner[1] + cells * span[1], corner[0] + cells * span[0]);
  }

  private static double degrees(JsonNode value) {
    return NumberKind.decimal(value).doubleValue();
  }
}
