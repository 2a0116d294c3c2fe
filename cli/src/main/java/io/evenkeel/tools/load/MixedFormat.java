package io.evenkeel.tools.load;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A date field's format that has {@code epoch_millis} among others, and so takes any number at all.
 *
 * @param earlier the patterns that the cluster tries before milliseconds
 */
record MixedFormat(List<DateTimeFormatter> earlier) {
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d*)?([eE][-+]?\\d{1,2})?");

  /** Null if no number falls through to milliseconds, or if the format says that all are such. */
  static @Nullable MixedFormat of(String format) {
    List<String> names = List.of(format.replace("strict_", "").split("\\|\\|"));
    List<String> before = names.subList(0, Math.max(0, names.indexOf("epoch_millis")));
    return names.size() == 1 || !names.contains("epoch_millis") || before.contains("epoch_second")
        ? null
        : new MixedFormat(before.stream().flatMap(MixedFormat::readerOfNumbers).toList());
  }

  private static Stream<DateTimeFormatter> readerOfNumbers(String name) {
    String pattern =
        switch (name) {
          case "year",
              "date_optional_time",
              "date_optional_time_nanos",
              "iso8601",
              "rfc3339_lenient" ->
              "uuuu";
          case "basic_date" -> "uuuuMMdd";
          default -> name.replace('y', 'u'); // Without an era, no y is checked against its month.
        };
    try {
      return Stream.of(
          DateTimeFormatter.ofPattern(pattern, Locale.US).withResolverStyle(ResolverStyle.STRICT));
    } catch (IllegalArgumentException _) {
      return Stream.empty(); // The other named formats all have a dash or a T.
    }
  }

  /** Whether the cluster would read it as milliseconds, which it is unlikely to be. */
  boolean misreads(String text) {
    if (text.length() > Values.SHORT || !NUMBER.matcher(text).matches()) {
      return false;
    }
    var number = new BigDecimal(text);
    return number.signum() != 0
        && NumericDate.of(number) != NumericDate.MILLISECONDS
        && earlier.stream().noneMatch(pattern -> reads(pattern, text));
  }

  private static boolean reads(DateTimeFormatter pattern, String text) {
    try {
      TemporalAccessor date = pattern.parse(text);
      // Parsing checks the fields only of a whole date.
      return Stream.of(ChronoField.values())
          .filter(date::isSupported)
          .allMatch(field -> field.range().isValidValue(date.getLong(field)));
    } catch (DateTimeException _) {
      return false;
    }
  }
}
