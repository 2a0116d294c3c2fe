package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.Units;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the interval and offset of a {@code date_histogram}. */
final class DateIntervals {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** About 300 years, which keeps the arithmetic on any real date in range. */
  private static final double MAX_MILLIS = 1e13;

  private record Interval(Rounding.Unit unit, long millis) {}

  private DateIntervals() {}

  static Rounding.ByTime parse(Options options, ZoneId zone) {
    List<String> given =
        Stream.of("calendar_interval", "fixed_interval", "interval").filter(options::has).toList();
    if (given.size() != 1) {
      throw options.error("needs one of [calendar_interval] and [fixed_interval]");
    }
    String key = given.getFirst();
    String text = options.text(key);
    Interval interval = key.equals("fixed_interval") ? null : calendar(text);
    if (interval == null && !key.equals("calendar_interval")) {
      interval = new Interval(Rounding.Unit.FIXED, millis(text));
    }
    if (interval == null || interval.millis() == 0) {
      throw options.unsupported(key, text);
    }
    JsonNode offset = options.get("offset");
    String shift = offset == null ? "0" : options.text("offset") + (offset.isNumber() ? "ms" : "");
    long offsetMillis = (shift.startsWith("-") ? -1 : 1) * millis(shift.replaceFirst("^[+-]", ""));
    return new Rounding.ByTime(interval.unit(), interval.millis(), zone.getId(), offsetMillis);
  }

  private static @Nullable Interval calendar(String text) {
    return switch (text) {
      case "second", "1s" -> new Interval(Rounding.Unit.FIXED, 1000);
      case "minute", "1m" -> new Interval(Rounding.Unit.FIXED, 60_000);
      case "hour", "1h" -> new Interval(Rounding.Unit.HOUR, 3_600_000);
      case "day", "1d" -> new Interval(Rounding.Unit.DAY, DAY_MILLIS);
      case "week", "1w" -> new Interval(Rounding.Unit.WEEK, 7 * DAY_MILLIS);
      case "month", "1M" -> new Interval(Rounding.Unit.MONTH, 31 * DAY_MILLIS);
      case "quarter", "1q" -> new Interval(Rounding.Unit.QUARTER, 92 * DAY_MILLIS);
      case "year", "1y" -> new Interval(Rounding.Unit.YEAR, 366 * DAY_MILLIS);
      default -> null;
    };
  }

  private static long millis(String span) {
    double millis = Units.millis(span);
    // A capital M would be read as minutes by someone who meant months.
    if (millis > MAX_MILLIS || span.endsWith("M") || span.contains(".")) {
      throw new IllegalArgumentException(
          "[" + span + "] must be a whole number of ms, s, m, h or d, under 300 years");
    }
    return (long) millis;
  }
}
