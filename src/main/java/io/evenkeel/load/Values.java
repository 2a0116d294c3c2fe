package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the values that are neither numbers nor dates. */
final class Values {
  /** No number, date or point is spelled longer than this. */
  static final int SHORT = 64;

  private static final Set<String> PLACEHOLDERS =
      Set.of("", "-", "n/a", "na", "#n/a", "nan", "null", "none");
  private static final Pattern LAT_LON =
      Pattern.compile("-?[0-8]?\\d\\.\\d{2,}, ?-?(1[0-7]|\\d)?\\d\\.\\d{2,}");

  private Values() {}

  /** Whether this is how people write "no value" where a number or a date belongs. */
  static boolean isPlaceholder(String text) {
    return PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT));
  }

  static @Nullable Boolean asBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> null;
    };
  }

  /** Whether this is {@code "lat,lon"}, {@code {"lat", "lon"}} or a GeoJSON point. */
  static boolean isPoint(JsonNode value) {
    if (value.isTextual()) {
      return LAT_LON.matcher(value.textValue().strip()).matches();
    }
    JsonNode coordinates = value.path("coordinates");
    boolean geoJson =
        value.has("type") && coordinates.size() == 2 && coordinates.path(0).isValueNode();
    return value.size() == 2 && (geoJson || (value.has("lat") && value.has("lon")));
  }
}
