package io.evenkeel.schema.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One way to write a date: a name that OpenSearch defines, or a {@code java.time} pattern. */
sealed interface DateSpelling {
  /** Epoch milliseconds, or null if the text is not spelled this way. */
  @Nullable Long parse(String text, ZoneId zone, boolean roundUp);

  String print(long millis, ZoneId zone);

  static DateSpelling named(String name) {
    String plain = name.startsWith("strict_") ? name.substring("strict_".length()) : name;
    boolean strict = !plain.equals(name);
    return switch (plain) {
      case "epoch_millis" -> new Epoch(0);
      case "epoch_second" -> new Epoch(3);
      case "date_optional_time", "date_optional_time_nanos", "iso8601" -> Calendar.iso(strict);
      case "date_time", "rfc3339_lenient" ->
          new Calendar(Calendar.isoWithTime(), Calendar.ISO_PRINTER);
      case "date_time_no_millis" ->
          new Calendar(
              Calendar.pattern("uuuu-MM-dd'T'HH:mm:ss[XXX][X]"),
              Calendar.pattern("uuuu-MM-dd'T'HH:mm:ssXXX"));
      case "date", "year_month_day" ->
          new Calendar(
              Calendar.pattern(strict ? "uuuu-MM-dd" : "u-M-d"), Calendar.pattern("uuuu-MM-dd"));
      case "date_hour" -> Calendar.of("uuuu-MM-dd'T'HH");
      case "date_hour_minute" -> Calendar.of("uuuu-MM-dd'T'HH:mm");
      case "date_hour_minute_second" -> Calendar.of("uuuu-MM-dd'T'HH:mm:ss");
      case "date_hour_minute_second_millis", "date_hour_minute_second_fraction" ->
          Calendar.of("uuuu-MM-dd'T'HH:mm:ss.SSS");
      case "year_month" -> Calendar.of("uuuu-MM");
      case "year" -> Calendar.of("uuuu");
      case "basic_date" -> Calendar.of("uuuuMMdd");
      case "basic_date_time" -> Calendar.of("uuuuMMdd'T'HHmmss.SSSXX");
      case "basic_date_time_no_millis" -> Calendar.of("uuuuMMdd'T'HHmmssXX");
      default -> Calendar.of(name);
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

  /** Calendar fields. Those that are missing start at 1970-01-01T00:00. */
  record Calendar(DateTimeFormatter parser, DateTimeFormatter printer) implements DateSpelling {
    private static final DateTimeFormatter ISO_PRINTER = pattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");

    private static Calendar of(String pattern) {
      DateTimeFormatter formatter = pattern(pattern);
      return new Calendar(formatter, formatter);
    }

    private static DateTimeFormatter pattern(String pattern) {
      try {
        // Fields that parse() does not read, such as week numbers, would be dropped in silence.
        String letters = pattern.replaceAll("'[^']*'", "");
        if (letters.isBlank() || letters.matches(".*[YwWFQqg].*")) {
          throw new IllegalArgumentException("it is empty, unknown, or counts weeks or quarters");
        }
        return finish(new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Invalid format: [" + pattern + "]: " + e.getMessage(), e);
      }
    }

    private static Calendar iso(boolean strict) {
      var builder =
          new DateTimeFormatterBuilder()
              .appendValue(
                  ChronoField.YEAR,
                  strict ? 4 : 1,
                  strict ? 9 : 5,
                  strict ? SignStyle.EXCEEDS_PAD : SignStyle.NORMAL)
              .appendPattern(strict ? "[-MM[-dd]]['T'[HH[:mm[:ss" : "[-M[-d]]['T'[H[:m[:s");
      appendFraction(builder).appendPattern("]]");
      return new Calendar(finish(appendZone(builder)), ISO_PRINTER);
    }

    private static DateTimeFormatter isoWithTime() {
      var builder = new DateTimeFormatterBuilder().appendPattern("uuuu-MM-dd'T'HH:mm:ss");
      return finish(appendZone(appendFraction(builder)));
    }

    private static DateTimeFormatterBuilder appendFraction(DateTimeFormatterBuilder builder) {
      for (char mark : new char[] {'.', ','}) {
        builder.optionalStart().appendLiteral(mark);
        builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false).optionalEnd();
      }
      return builder;
    }

    private static DateTimeFormatterBuilder appendZone(DateTimeFormatterBuilder builder) {
      return builder.appendPattern("[XXXXX][X][VV]");
    }

    private static DateTimeFormatter finish(DateTimeFormatterBuilder builder) {
      return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
    }

    @Override
    public @Nullable Long parse(String text, ZoneId zone, boolean roundUp) {
      var position = new ParsePosition(0);
      if (!(parser.toFormat().parseObject(text, position) instanceof TemporalAccessor fields)
          || position.getIndex() != text.length()) {
        return null;
      }
      ZoneId named = fields.query(TemporalQueries.zone());
      return ZonedDateTime.of(date(fields), time(fields, roundUp), named == null ? zone : named)
          .toInstant()
          .toEpochMilli();
    }

    private static LocalDate date(TemporalAccessor fields) {
      int year = field(fields, ChronoField.YEAR, field(fields, ChronoField.YEAR_OF_ERA, 1970));
      if (fields.isSupported(ChronoField.DAY_OF_YEAR)) {
        return LocalDate.ofYearDay(year, field(fields, ChronoField.DAY_OF_YEAR, 1));
      }
      return LocalDate.of(
          year,
          field(fields, ChronoField.MONTH_OF_YEAR, 1),
          field(fields, ChronoField.DAY_OF_MONTH, 1));
    }

    private static LocalTime time(TemporalAccessor fields, boolean roundUp) {
      LocalTime filler = roundUp ? LocalTime.MAX : LocalTime.MIN;
      return LocalTime.of(
          field(
              fields,
              ChronoField.HOUR_OF_DAY,
              field(fields, ChronoField.HOUR_OF_AMPM, filler.getHour())),
          field(fields, ChronoField.MINUTE_OF_HOUR, filler.getMinute()),
          field(fields, ChronoField.SECOND_OF_MINUTE, filler.getSecond()),
          field(fields, ChronoField.NANO_OF_SECOND, filler.get(ChronoField.NANO_OF_SECOND)));
    }

    private static int field(TemporalAccessor fields, ChronoField field, int fallback) {
      return fields.isSupported(field) ? Math.toIntExact(fields.getLong(field)) : fallback;
    }

    @Override
    public String print(long millis, ZoneId zone) {
      return printer.format(Instant.ofEpochMilli(millis).atZone(zone));
    }
  }
}
