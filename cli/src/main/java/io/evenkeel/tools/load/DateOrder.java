package io.evenkeel.tools.load;

import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.text.ParsePosition;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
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
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A way to spell dates. The two differ only on dates such as 01/02/2024. */
enum DateOrder {
  DMY("d/M/uuuu", "d.M.uuuu", "d-M-uuuu"),
  MDY("M/d/uuuu", "M.d.uuuu", "M-d-uuuu");

  /** No date is spelled longer, even with its zone's full name. */
  static final int LONGEST = 100;

  private static final Pattern ISO =
      Pattern.compile(
          "\\d{4}-(?:0[1-9]|1[0-2])-\\d\\d(?:T(?:[01]\\d|2[0-3]):[0-5]\\d(?::[0-5]\\d(?:\\.\\d{1,9})?)?"
              + "(?:Z|(?:[-+](?:0\\d|1[0-2])|\\+1[34]):[0-5]\\d)?)?");
  private static final Pattern HAS_YEAR = Pattern.compile("(?<!\\d)\\d{4}(?!\\d)");

  /** Hours such as 08:00-12:00, or what would be an offset west of every inhabited zone. */
  private static final Pattern SPAN =
      Pattern.compile(" \\d\\d?:\\d\\d(-| -\\d\\d(?!\\d))|:\\d\\d(\\.\\d+)? ?-1[2-8]");

  @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of immutable formatters.
  private final List<DateTimeFormatter> spellings;

  /** Trying the spellings is slow, and a file's dates repeat. */
  @SuppressWarnings("ImmutableEnumChecker") // It changes no result.
  private final LoadingCache<String, Optional<String>> recent = cache(this::respell);

  @SuppressWarnings("ImmutableEnumChecker") // It changes no result.
  private final LoadingCache<String, Optional<String>> recentWordy =
      cache(text -> WordyDates.toIso(text, bare -> Optional.ofNullable(plainToIso(bare))));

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
    String iso = plainToIso(text);
    return iso == null && HAS_YEAR.matcher(text).find() ? recentWordy.get(text).orElse(null) : iso;
  }

  DateOrder other() {
    return this == DMY ? MDY : DMY;
  }

  /** As {@link #toIso}, without {@link WordyDates}. Ids depend on it, so it must not change. */
  @Nullable String plainToIso(String text) {
    if (text.length() < 8) {
      return null;
    }
    if (ISO.matcher(text).matches()) {
      var month = YearMonth.of(Integer.parseInt(text, 0, 4, 10), Integer.parseInt(text, 5, 7, 10));
      return month.isValidDay(Integer.parseInt(text, 8, 10, 10)) ? text : null;
    }
    return HAS_YEAR.matcher(text).find() ? recent.get(text).orElse(null) : null;
  }

  private static LoadingCache<String, Optional<String>> cache(
      CacheLoader<String, Optional<String>> reader) {
    return Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build(reader);
  }

  private Optional<String> respell(String text) {
    if (SPAN.matcher(text).find()) {
      return Optional.empty();
    }
    for (DateTimeFormatter spelling : spellings) {
      // Asked first without an exception, which costs more than the parsing.
      var position = new ParsePosition(0);
      if (spelling.parseUnresolved(text, position) != null
          && position.getIndex() == text.length()) {
        try {
          return Optional.of(iso(spelling.parse(text)));
        } catch (DateTimeParseException noSuchDay) {
          // Try the next.
        }
      }
    }
    return Optional.empty();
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
