package io.evenkeel.schema.value;

import io.evenkeel.runtime.ZoneNames;
import java.text.ParsePosition;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A date written as calendar fields. Those that are missing start at 1970-01-01T00:00.
 *
 * @param namesZones whether the pattern has a {@code z}, for a name such as {@code PST}
 */
record CalendarSpelling(DateTimeFormatter parser, DateTimeFormatter printer, boolean namesZones)
    implements DateSpelling {
  private static final DateTimeFormatter ISO_PRINTER = pattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");

  /** A {@code java.time} pattern. */
  static CalendarSpelling of(String pattern) {
    DateTimeFormatter formatter = pattern(pattern);
    return new CalendarSpelling(formatter, formatter, letters(pattern).contains("z"));
  }

  /** A pattern whose leading zeros are needed only if it is {@code strict}. */
  static CalendarSpelling of(String pattern, boolean strict) {
    return new CalendarSpelling(pattern(padded(pattern, strict)), pattern(pattern), false);
  }

  /**
   * A date and time that a fraction and a zone may follow.
   *
   * @param pattern ends with the seconds, whose optional section it leaves open
   * @param ending is printed after the seconds
   */
  static CalendarSpelling zoned(String pattern, boolean strict, String ending) {
    var start = new DateTimeFormatterBuilder().appendPattern(padded(pattern, strict));
    return new CalendarSpelling(
        withFractionAndZone(start, "]"), pattern(pattern.replace("[", "") + ending), false);
  }

  /** ISO 8601, cut short anywhere after the year. */
  static CalendarSpelling iso(boolean strict) {
    var start =
        new DateTimeFormatterBuilder()
            .appendValue(
                ChronoField.YEAR,
                strict ? 4 : 1,
                strict ? 9 : 5,
                strict ? SignStyle.EXCEEDS_PAD : SignStyle.NORMAL)
            .appendPattern(padded("[-MM[-dd]]['T'[HH[:mm[:ss", strict));
    return new CalendarSpelling(withFractionAndZone(start, "]]"), ISO_PRINTER, false);
  }

  /** RFC 3339, which allows a space for the T and either case, or only its year, month or day. */
  static CalendarSpelling rfc3339() {
    var start =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("uuuu[-MM[-dd[['T'][ ]HH:mm[:ss");
    return new CalendarSpelling(withFractionAndZone(start, "]"), ISO_PRINTER, false);
  }

  private static String padded(String pattern, boolean strict) {
    return strict ? pattern : pattern.replaceAll("([uMdHms])\\1+", "$1");
  }

  private static String letters(String pattern) {
    return pattern.replaceAll("'[^']*'", "");
  }

  private static DateTimeFormatter pattern(String pattern) {
    try {
      // Fields that parse() does not read, such as week numbers, would be dropped in silence.
      if (letters(pattern).isBlank() || letters(pattern).matches(".*[YwWFQqg].*")) {
        throw new IllegalArgumentException("it is empty, unknown, or counts weeks or quarters");
      }
      return finish(new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Invalid format: [" + pattern + "]: " + e.getMessage(), e);
    }
  }

  /** {@code closing} ends the optional sections that the zone stands outside of. */
  private static DateTimeFormatter withFractionAndZone(
      DateTimeFormatterBuilder builder, String closing) {
    for (char mark : new char[] {'.', ','}) {
      builder.optionalStart().appendLiteral(mark);
      builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false).optionalEnd();
    }
    return finish(builder.appendPattern(closing + "[XXXXX][X][VV]"));
  }

  private static DateTimeFormatter finish(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }

  @Override
  public @Nullable Long parse(String given, ZoneId zone, boolean roundUp) {
    String text = namesZones ? ZoneNames.asOffsets(given) : given;
    var position = new ParsePosition(0);
    if (text == null
        || !(parser.toFormat().parseObject(text, position) instanceof TemporalAccessor fields)
        || position.getIndex() != text.length()) {
      return null;
    }
    LocalTime time = roundUp ? time(fields).plus(lastOffset(text)) : time(fields);
    return ZonedDateTime.of(date(fields), time, zone(fields, zone)).toInstant().toEpochMilli();
  }

  /** An offset says more than a region, whose clocks show one hour twice a year. */
  private static ZoneId zone(TemporalAccessor fields, ZoneId fallback) {
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    return offset != null
        ? offset
        : Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), fallback);
  }

  /**
   * How far the last instant that a text stands for is from the first: its smallest unit of time,
   * or a day, less a nanosecond. Resolving would add the units that the text left out, as zeros.
   */
  private Duration lastOffset(String text) {
    TemporalAccessor written = parser.parseUnresolved(text, new ParsePosition(0));
    Duration smallest = Duration.ofDays(1);
    for (ChronoField field : ChronoField.values()) {
      Duration unit = field.getBaseUnit().getDuration();
      if (field.isTimeBased() && written.isSupported(field) && unit.compareTo(smallest) < 0) {
        smallest = unit;
      }
    }
    return smallest.minusNanos(1);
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

  private static LocalTime time(TemporalAccessor fields) {
    int hour =
        12 * field(fields, ChronoField.AMPM_OF_DAY, 0) + field(fields, ChronoField.HOUR_OF_AMPM, 0);
    return LocalTime.of(
        field(fields, ChronoField.HOUR_OF_DAY, hour),
        field(fields, ChronoField.MINUTE_OF_HOUR, 0),
        field(fields, ChronoField.SECOND_OF_MINUTE, 0),
        field(fields, ChronoField.NANO_OF_SECOND, 0));
  }

  private static int field(TemporalAccessor fields, ChronoField field, int fallback) {
    return fields.isSupported(field) ? Math.toIntExact(fields.getLong(field)) : fallback;
  }

  @Override
  public String print(long millis, ZoneId zone) {
    return printer.format(Instant.ofEpochMilli(millis).atZone(zone));
  }
}
