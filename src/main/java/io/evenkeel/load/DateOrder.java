package io.evenkeel.load;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A way to spell dates. The two differ only on dates such as 01/02/2024. */
enum DateOrder {
  DMY("d/M/uuuu", "d.M.uuuu", "d-M-uuuu"),
  MDY("M/d/uuuu", "M.d.uuuu", "M-d-uuuu");

  private static final Pattern ISO =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d(T\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?(Z|[-+]\\d\\d:\\d\\d)?)?");
  private static final Pattern HAS_YEAR = Pattern.compile("(?<!\\d)\\d{4}(?!\\d)");

  @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of immutable formatters.
  private final List<DateTimeFormatter> spellings;

  DateOrder(String... numeric) {
    Stream<String> plain =
        Stream.of(
            "uuuu-M-d",
            "uuuu/M/d",
            "d-MMM-uuuu",
            "[EEE, ]d MMM uuuu",
            "d MMMM uuuu",
            "MMM d[,] uuuu",
            "MMMM d[,] uuuu");
    spellings = Stream.concat(plain, Stream.of(numeric)).map(DateOrder::withAnyTime).toList();
  }

  /** Returns the date in ISO 8601, unchanged if it already is, or null if it is not a date. */
  @Nullable String toIso(String text) {
    if (text.length() < 8 || !HAS_YEAR.matcher(text).find()) {
      return null;
    }
    for (DateTimeFormatter spelling : spellings) {
      try {
        TemporalAccessor date = spelling.parse(text);
        return ISO.matcher(text).matches() ? text : iso(date);
      } catch (DateTimeParseException anotherSpelling) {
        // Try the next.
      }
    }
    return null;
  }

  private static String iso(TemporalAccessor date) {
    if (date.query(TemporalQueries.localTime()) == null) {
      return LocalDate.from(date).toString();
    }
    LocalDateTime local = LocalDateTime.from(date);
    ZoneOffset offset = date.query(TemporalQueries.offset());
    return offset == null
        ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(local)
        : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(OffsetDateTime.of(local, offset));
  }

  private static DateTimeFormatter withAnyTime(String date) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(date)
        .appendPattern("[ h:mm[:ss] a]")
        .optionalStart()
        .appendPattern("['T'][ ]H:mm[:ss")
        .optionalStart()
        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
        .optionalEnd()
        .optionalEnd()
        .appendPattern("[[ ]XXX][[ ]XX][[ ]X]")
        .optionalStart()
        .appendLiteral(' ')
        .appendOffset("+HH", "UTC")
        .optionalEnd()
        .optionalStart()
        .appendLiteral(' ')
        .appendOffset("+HH", "GMT")
        .optionalEnd()
        .optionalEnd()
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
