package io.evenkeel.tools.load;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The ways to write a date as a number. Their ranges, about 1980 to 2100, do not overlap. */
enum NumericDate {
  /** A spreadsheet's: days since 30 December 1899, with the time of day as the fraction. */
  SERIAL(29_000, 73_000),
  /** Year, month and day, as in 20240131. */
  COMPACT(1980_01_01, 2099_12_31),
  SECONDS(3e8, 4.1e9),
  MILLISECONDS(3e11, 4.1e12);

  private static final LocalDateTime DAY_ZERO = LocalDateTime.of(1899, 12, 30, 0, 0);
  private static final int SECONDS_A_DAY = 86_400;
  private static final Set<String> DATE_WORDS =
      NameWords.setOf(
          "date datum fecha time timestamp datetime at on until posted published created updated"
              + " modified expires expiry expiration deadline closes closing");

  private static final Set<String> DATE = NameWords.setOf("date datum fecha timestamp datetime");

  private final double least;
  private final double most;

  NumericDate(double least, double most) {
    this.least = least;
    this.most = most;
  }

  /** Most of the words name a date only at the end: compare posted_on with on_call_hours. */
  static boolean isNamedLikeOne(String path) {
    return DATE_WORDS.contains(NameWords.last(path)) || NameWords.of(path).anyMatch(DATE::contains);
  }

  static @Nullable NumericDate of(BigDecimal number) {
    double value = number.doubleValue();
    for (NumericDate kind : values()) {
      if (kind.least <= value && value <= kind.most) {
        return kind == COMPACT && compact(number) == null ? null : kind;
      }
    }
    return null;
  }

  /** Whether it is a year, or 0, which is the same instant in seconds as in milliseconds. */
  static boolean needsNoReading(BigDecimal number) {
    return number.toString().matches("0|(19|20)\\d\\d");
  }

  private static @Nullable String compact(BigDecimal number) {
    try {
      return LocalDate.parse(number.toPlainString(), DateTimeFormatter.BASIC_ISO_DATE).toString();
    } catch (DateTimeParseException noSuchDay) {
      return null;
    }
  }

  String toIso(BigDecimal number) {
    double value = number.doubleValue();
    return switch (this) {
      case SERIAL -> {
        long seconds = Math.round(value * SECONDS_A_DAY);
        LocalDateTime time = DAY_ZERO.plusSeconds(seconds);
        yield seconds % SECONDS_A_DAY == 0
            ? time.toLocalDate().toString()
            : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
      }
      case COMPACT -> requireNonNull(compact(number));
      case SECONDS -> Instant.ofEpochMilli(Math.round(1000 * value)).toString();
      case MILLISECONDS -> Instant.ofEpochMilli(Math.round(value)).toString();
    };
  }
}
