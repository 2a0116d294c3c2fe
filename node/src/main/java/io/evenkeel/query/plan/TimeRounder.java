package io.evenkeel.query.plan;

import io.evenkeel.runtime.ApiException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * Rounds an instant down to the last time that a zone's clocks showed the start of a bucket. Asking
 * the zone's rules is slow, so it remembers the stretches between their changes.
 */
final class TimeRounder implements Rounding.Rounder {
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** Each place in the table of stretches is for six days, and the table wraps every four years. */
  private static final int PLACE_SHIFT = 29;

  private static final int PLACES = 256;

  /**
   * A time in which the clocks did not change, in milliseconds.
   *
   * @param ahead how far the clocks were ahead of UTC
   * @param aheadBefore the same before it began
   */
  private record Stretch(long since, long until, long ahead, long aheadBefore) {}

  private final Rounding.ByTime by;
  private final ZoneRules rules;
  private final @Nullable Stretch[] stretches = new Stretch[PLACES];

  TimeRounder(Rounding.ByTime by) {
    this.by = by;
    rules = ZoneId.of(by.zone()).getRules();
  }

  @Override
  public long keyOf(long stored) {
    if (Math.abs((double) stored) > 0x1.8p62) {
      throw ApiException.badRequest("[date_histogram] cannot round the date " + stored);
    }
    long time = stored - by.offset();
    while (true) {
      Stretch stretch = stretchAt(time);
      long shown = startOnTheClock(time + stretch.ahead());
      long start = shown - stretch.ahead();
      if (shown - aheadAtFirst(stretch) >= stretch.since()) {
        return Math.max(start, stretch.since()) + by.offset();
      }
      // The bucket began before the clocks changed. They never change by as much as two days.
      time = Math.min(stretch.since() - 1, start + 2 * DAY);
    }
  }

  /**
   * Says which clock times belong to a stretch that begins by skipping or repeating some. As in
   * OpenSearch, a repeated midnight starts no new day, and a skipped time starts no new hour.
   */
  private long aheadAtFirst(Stretch stretch) {
    return switch (by.unit()) {
      case FIXED -> Math.min(stretch.ahead(), stretch.aheadBefore());
      case HOUR -> stretch.ahead();
      default -> stretch.aheadBefore();
    };
  }

  private long startOnTheClock(long shown) {
    return switch (by.unit()) {
      case FIXED, HOUR, DAY -> shown - Math.floorMod(shown, by.millis());
      case WEEK -> DAY * day(shown).with(DayOfWeek.MONDAY).toEpochDay();
      case MONTH -> DAY * day(shown).withDayOfMonth(1).toEpochDay();
      case QUARTER -> DAY * day(shown).with(IsoFields.DAY_OF_QUARTER, 1).toEpochDay();
      case YEAR -> DAY * day(shown).withDayOfYear(1).toEpochDay();
    };
  }

  private static LocalDate day(long shown) {
    return LocalDate.ofEpochDay(Math.floorDiv(shown, DAY));
  }

  private Stretch stretchAt(long time) {
    int place = (int) (time >> PLACE_SHIFT) & (PLACES - 1);
    Stretch known = stretches[place];
    if (known == null || time < known.since() || time >= known.until()) {
      known = lookUp(Instant.ofEpochMilli(time));
      stretches[place] = known;
    }
    return known;
  }

  private Stretch lookUp(Instant time) {
    ZoneOffsetTransition last = rules.previousTransition(time.plusMillis(1));
    ZoneOffsetTransition next = rules.nextTransition(time);
    long ahead = 1000L * rules.getOffset(time).getTotalSeconds();
    return new Stretch(
        last == null ? Long.MIN_VALUE : 1000 * last.toEpochSecond(),
        next == null ? Long.MAX_VALUE : 1000 * next.toEpochSecond(),
        ahead,
        last == null ? ahead : 1000L * last.getOffsetBefore().getTotalSeconds());
  }

  @Override
  public long after(long key) {
    // Small steps, because a bucket is shorter where the clocks change.
    long step = Math.ceilDiv(by.millis(), 4);
    long time = key + step;
    while (keyOf(time) <= key) {
      time += step;
    }
    // The step may have passed a very short bucket.
    long next = keyOf(time);
    while (keyOf(next - 1) > key) {
      next = keyOf(next - 1);
    }
    return next;
  }
}
