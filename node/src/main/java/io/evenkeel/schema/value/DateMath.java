package io.evenkeel.schema.value;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads dates with arithmetic, such as {@code now-7d/d} or {@code 2026-01-01||+1M}.
 *
 * @param zone applies to dates that name none, and to rounding
 */
public record DateMath(DateFormat format, ZoneId zone, LongSupplier nowMillis) {
  private static final Pattern STEP = Pattern.compile("(?:([+-])(\\d{0,9})|/)([yMwdhHms])");

  /** Epoch milliseconds. With {@code roundUp}, rounding gives the last millisecond of its unit. */
  public long parse(String text, boolean roundUp) {
    if (text.startsWith("now")) {
      return apply(nowMillis.getAsLong(), text.substring("now".length()), roundUp);
    }
    int split = text.indexOf("||");
    if (split < 0) {
      return format.parse(text, zone, roundUp);
    }
    long start = format.parse(text.substring(0, split), zone, false);
    return apply(start, text.substring(split + 2), roundUp);
  }

  public String print(long millis) {
    return format.print(millis, zone);
  }

  private long apply(long start, String math, boolean roundUp) {
    try {
      ZonedDateTime time = Instant.ofEpochMilli(start).atZone(zone);
      Matcher step = STEP.matcher(math);
      for (int at = 0; at < math.length(); at = step.end()) {
        if (!step.region(at, math.length()).lookingAt()) {
          throw new IllegalArgumentException("cannot read the date math [" + math + "]");
        }
        ChronoUnit unit = unit(step.group(3));
        if (step.group(1) == null) {
          time = floor(time, unit);
          time = roundUp ? time.plus(1, unit).minus(1, ChronoUnit.MILLIS) : time;
        } else {
          String amount = step.group(2).isEmpty() ? "1" : step.group(2);
          time = time.plus(Long.parseLong(step.group(1) + amount), unit);
        }
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("the date math [" + math + "] is out of range", e);
    }
  }

  private static ChronoUnit unit(String letter) {
    return switch (letter) {
      case "y" -> ChronoUnit.YEARS;
      case "M" -> ChronoUnit.MONTHS;
      case "w" -> ChronoUnit.WEEKS;
      case "d" -> ChronoUnit.DAYS;
      case "h", "H" -> ChronoUnit.HOURS;
      case "m" -> ChronoUnit.MINUTES;
      default -> ChronoUnit.SECONDS;
    };
  }

  private static ZonedDateTime floor(ZonedDateTime time, ChronoUnit unit) {
    return switch (unit) {
      case YEARS -> time.withDayOfYear(1).truncatedTo(ChronoUnit.DAYS);
      case MONTHS -> time.withDayOfMonth(1).truncatedTo(ChronoUnit.DAYS);
      case WEEKS -> time.with(DayOfWeek.MONDAY).truncatedTo(ChronoUnit.DAYS);
      default -> time.truncatedTo(unit);
    };
  }
}
