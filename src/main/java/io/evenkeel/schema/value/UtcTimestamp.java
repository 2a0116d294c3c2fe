package io.evenkeel.schema.value;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * ISO 8601, with a short cut for what programs write: {@code 2026-05-17T11:12:50.423Z}, with or
 * without the milliseconds. It answers as {@code iso} does, in a tenth of the time.
 */
record UtcTimestamp(DateSpelling iso) implements DateSpelling {
  private static final String TO_SECONDS = "0000-00-00T00:00:00Z";
  private static final String TO_MILLIS = "0000-00-00T00:00:00.000Z";

  @Override
  public @Nullable Long parse(String text, ZoneId zone, boolean roundUp) {
    boolean hasMillis = text.length() == TO_MILLIS.length();
    if (!fits(text, hasMillis ? TO_MILLIS : TO_SECONDS)) {
      return iso.parse(text, zone, roundUp);
    }
    var time =
        LocalDateTime.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10),
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10));
    int millis = hasMillis ? Integer.parseInt(text, 20, 23, 10) : roundUp ? 999 : 0;
    return time.toEpochSecond(ZoneOffset.UTC) * 1000 + millis;
  }

  private static boolean fits(String text, String shape) {
    boolean fits = text.length() == shape.length();
    for (int i = 0; fits && i < shape.length(); i++) {
      char found = text.charAt(i);
      fits = shape.charAt(i) == '0' ? found >= '0' && found <= '9' : found == shape.charAt(i);
    }
    return fits;
  }

  @Override
  public String print(long millis, ZoneId zone) {
    return iso.print(millis, zone);
  }
}
