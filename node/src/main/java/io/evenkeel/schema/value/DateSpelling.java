package io.evenkeel.schema.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One way to write a date: a name that OpenSearch defines, or a {@code java.time} pattern. */
sealed interface DateSpelling permits PlainIso, DateSpelling.Epoch, CalendarSpelling {
  /** Epoch milliseconds, or null if the text is not spelled this way. */
  @Nullable Long parse(String text, ZoneId zone, boolean roundUp);

  String print(long millis, ZoneId zone);

  static DateSpelling named(String name) {
    // Old mappings have the names in camel case, as in dateOptionalTime.
    String snake =
        name.matches("[a-z]+([A-Z][a-z]+)+")
            ? name.replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT)
            : name;
    boolean strict = snake.startsWith("strict_");
    String plain = strict ? snake.substring("strict_".length()) : snake;
    return switch (plain) {
      case "epoch_millis" -> new Epoch(0);
      case "epoch_second" -> new Epoch(3);
      case "date_optional_time", "date_optional_time_nanos", "iso8601" ->
          new PlainIso(CalendarSpelling.iso(strict));
      case "rfc3339_lenient" -> CalendarSpelling.rfc3339();
      case "date_time" -> CalendarSpelling.zoned("uuuu-MM-dd'T'HH:mm[:ss", strict, ".SSSXXX");
      case "date_time_no_millis" -> CalendarSpelling.zoned("uuuu-MM-dd'T'HH:mm[:ss", strict, "XXX");
      case "date", "year_month_day" -> CalendarSpelling.of("uuuu-MM-dd", strict);
      case "date_hour" -> CalendarSpelling.of("uuuu-MM-dd'T'HH", strict);
      case "date_hour_minute" -> CalendarSpelling.of("uuuu-MM-dd'T'HH:mm", strict);
      case "date_hour_minute_second" -> CalendarSpelling.of("uuuu-MM-dd'T'HH:mm:ss", strict);
      case "date_hour_minute_second_millis", "date_hour_minute_second_fraction" ->
          CalendarSpelling.zoned("uuuu-MM-dd'T'HH:mm[:ss", strict, ".SSS");

      case "year_month" -> CalendarSpelling.of("uuuu-MM", strict);
      case "year" -> CalendarSpelling.of("uuuu");
      case "basic_date" -> CalendarSpelling.of("uuuuMMdd");
      case "basic_date_time" -> CalendarSpelling.zoned("uuuuMMdd'T'HHmm[ss", true, ".SSSXX");
      case "basic_date_time_no_millis" -> CalendarSpelling.zoned("uuuuMMdd'T'HHmm[ss", true, "XX");
      default -> CalendarSpelling.of(name);
    };
  }

  /** A count since 1970 whose unit is {@code 10^digits} milliseconds. */
  record Epoch(int digits) implements DateSpelling {
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d*)?(E\\+?\\d{1,2})?");

    @Override
    public @Nullable Long parse(String text, ZoneId zone, boolean roundUp) {
      if (!NUMBER.matcher(text).matches()) {
        return null;
      }
      var millis = new BigDecimal(text).movePointRight(digits).setScale(0, RoundingMode.FLOOR);
      boolean lacksMillis = digits > 0 && text.indexOf('.') < 0;
      return Math.addExact(millis.longValueExact(), roundUp && lacksMillis ? 999 : 0);
    }

    @Override
    public String print(long millis, ZoneId zone) {
      return BigDecimal.valueOf(millis, digits).stripTrailingZeros().toPlainString();
    }
  }
}
