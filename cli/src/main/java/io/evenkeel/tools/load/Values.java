package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the values that are neither numbers nor dates. */
final class Values {
  /** No number, date or point is spelled longer than this. */
  static final int SHORT = 64;

  private static final Set<String> PLACEHOLDERS =
      Set.of(
          ("|-|n/a|na|<na>|nan|nat|inf|-inf|null|(null)|none|0000-00-00|0000-00-00 00:00:00"
                  + "|#n/a|#div/0!|#value!|#ref!|#num!|#name?")
              .split("\\|", -1));
  private static final Pattern AMOUNT =
      Pattern.compile("\\p{Sc} ?\\d[\\d.,]*|\\d[\\d.,]* ?(\\p{Sc}|%|\\p{L}{1,5})");
  private static final Pattern WELL_KNOWN_TEXT =
      Pattern.compile("POINT ?\\((-?\\d+(?:\\.\\d+)?) (-?\\d+(?:\\.\\d+)?)\\)");
  private static final Pattern LAT_LON =
      Pattern.compile("-?[0-8]?\\d\\.\\d{2,}, ?-?(1[0-7]|\\d)?\\d\\.\\d{2,}");

  private static final Pattern GEOHASH = Pattern.compile("[0-9b-hjkmnp-z]+");

  private Values() {}

  /** Whether this is how people write "no value" where a number or a date belongs. */
  static boolean isPlaceholder(String text) {
    return text.length() <= SHORT && PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Whether this is a number with a currency or a unit. */
  static boolean isAmount(String text) {
    return !startsWithLetter(text) && AMOUNT.matcher(text).matches();
  }

  /** Whether a cluster would read this as a geohash, as it would many postcodes. */
  static boolean readsAsGeohash(String text) {
    return GEOHASH.matcher(text).matches();
  }

  /** Whether such text has a letter and is as exact as a town. */
  static boolean isLikelyGeohash(String text) {
    return text.length() >= 4 && text.chars().anyMatch(Character::isLetter);
  }

  /** PostgreSQL writes only the first letter. */
  static @Nullable Boolean asBoolean(String text) {
    return switch (text.length() == 1 ? text : text.toLowerCase(Locale.ROOT)) {
      case "true", "t" -> true;
      case "false", "f" -> false;
      default -> null;
    };
  }

  /**
   * Whether this is {@code "lat,lon"}, {@code {"lat", "lon"}}, {@code POINT (lon lat)} or GeoJSON,
   * with both coordinates on the globe or both missing.
   */
  static boolean isPoint(JsonNode value) {
    if (value.isTextual()) {
      String text = value.textValue().strip();
      if (!startsWithLetter(text)) {
        return LAT_LON.matcher(text).matches();
      }
      Matcher point = WELL_KNOWN_TEXT.matcher(text);
      return point.matches() && isOnGlobe(point.group(2), point.group(1));
    }
    if (value.size() != 2) {
      return false;
    }
    if (value.has("lat") && value.has("lon")) {
      return areCoordinates(value.get("lat"), value.get("lon"));
    }
    JsonNode pair = value.path("coordinates");
    return (value.has("type") && isBlank(pair))
        || (value.path("type").asText().equalsIgnoreCase("Point")
            && pair.isArray()
            && pair.size() == 2
            && areCoordinates(pair.get(1), pair.get(0)));
  }

  private static boolean areCoordinates(JsonNode lat, JsonNode lon) {
    return lat.isValueNode()
        && lon.isValueNode()
        && (isOnGlobe(lat.asText().strip(), lon.asText().strip())
            || (isPlaceholder(lat.asText().strip()) && isPlaceholder(lon.asText().strip())));
  }

  private static boolean isOnGlobe(String lat, String lon) {
    return isWithin(lat, 90) && isWithin(lon, 180);
  }

  private static boolean isWithin(String text, int degrees) {
    BigDecimal number = DecimalMark.parseEither(text);
    return number != null && Math.abs(number.doubleValue()) <= degrees;
  }

  /** Whether a place has no coordinates at all, as in {@code {"lat": null, "lon": null}}. */
  static boolean isNowhere(JsonNode place) {
    return isBlank(place.has("coordinates") ? place.get("coordinates") : place);
  }

  /** Most values are words, and this spares them the patterns. */
  static boolean startsWithLetter(String text) {
    return !text.isEmpty() && Character.isLetter(text.charAt(0));
  }

  private static boolean isBlank(JsonNode value) {
    return value.isContainerNode() ? value.valueStream().allMatch(Values::isBlank) : value.isNull();
  }
}
