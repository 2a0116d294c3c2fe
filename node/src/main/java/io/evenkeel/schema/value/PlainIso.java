package io.evenkeel.schema.value;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * ISO 8601, with a short cut for what programs write: {@code 2026-05-17T11:12:50.423Z}, perhaps
 * without the zone, the milliseconds or the whole time. It answers as {@code iso} does, in a tenth
 * of the time.
 */
record PlainIso(DateSpelling iso) implements DateSpelling {
  private static final String SHAPE = "0000-00-00T00:00:00.000";
  private static final int TO_DAY = "0000-00-00".length();
  private static final int TO_SECOND = "0000-00-00T00:00:00".length();

  @Override
  public @Nullable Long parse(String text, ZoneId zone, boolean roundUp) {
    boolean utc = text.length() > TO_SECOND && text.endsWith("Z");
    int length = text.length() - (utc ? 1 : 0);
    if (!fits(text, length)) {
      return iso.parse(text, zone, roundUp);
    }
    var day = LocalDate.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, 10));
    LocalTime time = roundUp ? LocalTime.MAX : LocalTime.MIN;
    if (length > TO_DAY) {
      int nanos = length > TO_SECOND ? 1_000_000 * number(text, 20, 23) : roundUp ? 999_999_999 : 0;
      time = LocalTime.of(number(text, 11, 13), number(text, 14, 16), number(text, 17, 19), nanos);
    }
    return ZonedDateTime.of(day, time, utc ? ZoneOffset.UTC : zone).toInstant().toEpochMilli();
  }

  private static boolean fits(String text, int length) {
    boolean fits = length == TO_DAY || length == TO_SECOND || length == SHAPE.length();
    for (int i = 0; fits && i < length; i++) {
      char found = text.charAt(i);
      fits = SHAPE.charAt(i) == '0' ? found >= '0' && found <= '9' : found == SHAPE.charAt(i);
    }
    return fits;
  }

  private static int number(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }

  @Override
  public String print(long millis, ZoneId zone) {
    return iso.print(millis, zone);
  }
}
