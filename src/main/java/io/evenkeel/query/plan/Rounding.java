package io.evenkeel.query.plan;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.LuceneLayout;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;

/**
 * How a histogram puts stored numbers in buckets. A bucket's <em>key</em> rises with its numbers.
 */
public sealed interface Rounding {
  long keyOf(long stored);

  /** The key of the next bucket. */
  long after(long key);

  /** The bucket with key {@code k} starts at {@code k * width + offset}. */
  record ByWidth(boolean floating, double width, double offset) implements Rounding {
    @Override
    public long keyOf(long stored) {
      return keyAt(LuceneLayout.toDouble(stored, floating));
    }

    public long keyAt(double value) {
      double key = Math.floor((value - offset) / width);
      if (Math.abs(key) >= Long.MAX_VALUE) {
        throw ApiException.badRequest(
            "the [interval] " + width + " is too small for the value " + value);
      }
      return (long) key;
    }

    @Override
    public long after(long key) {
      return key + 1;
    }
  }

  /**
   * A key is the bucket's first instant, in epoch milliseconds.
   *
   * @param millis the length of a bucket on the zone's clocks, or about that for a calendar's unit
   * @param offset moves every bucket later by that many milliseconds
   */
  record ByTime(Unit unit, long millis, String zone, long offset) implements Rounding {
    @Override
    public long keyOf(long stored) {
      if (Math.abs((double) stored) > 0x1.8p62) {
        throw ApiException.badRequest("[date_histogram] cannot round the date " + stored);
      }
      ZonedDateTime time = Instant.ofEpochMilli(stored - offset).atZone(ZoneId.of(zone));
      LocalDate day = time.toLocalDate();
      ZonedDateTime start =
          switch (unit) {
            case FIXED -> onTheClock(time);
            case DAY -> day.atStartOfDay(time.getZone());
            case WEEK -> day.with(DayOfWeek.MONDAY).atStartOfDay(time.getZone());
            case MONTH -> day.withDayOfMonth(1).atStartOfDay(time.getZone());
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay(time.getZone());
            case YEAR -> day.withDayOfYear(1).atStartOfDay(time.getZone());
          };
      return start.toInstant().toEpochMilli() + offset;
    }

    /** The last time that the clocks showed a multiple of the length, or jumped past one. */
    private ZonedDateTime onTheClock(ZonedDateTime time) {
      long shown = time.toLocalDateTime().toInstant(ZoneOffset.UTC).toEpochMilli();
      var start =
          LocalDateTime.ofInstant(
              Instant.ofEpochMilli(shown - Math.floorMod(shown, millis)), ZoneOffset.UTC);
      ZoneOffsetTransition change = time.getZone().getRules().getTransition(start);
      return change != null && change.isGap()
          ? change.getInstant().atZone(time.getZone())
          : ZonedDateTime.ofLocal(start, time.getZone(), time.getOffset());
    }

    @Override
    public long after(long key) {
      // Small steps, because a bucket is shorter where the clocks change.
      long step = Math.ceilDiv(millis, 4);
      long time = key + step;
      while (keyOf(time) <= key) {
        time += step;
      }
      return keyOf(time);
    }
  }

  /** The units whose lengths vary, and {@code FIXED} for any other length. */
  enum Unit {
    FIXED,
    DAY,
    WEEK,
    MONTH,
    QUARTER,
    YEAR
  }
}
