package io.evenkeel.query.plan;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.LuceneLayout;

/**
 * How a histogram puts stored numbers in buckets. A bucket's <em>key</em> rises with its numbers.
 */
public sealed interface Rounding {
  /** Works out keys. It may remember things, so it is for one thread. */
  interface Rounder {
    long keyOf(long stored);

    /** The key of the next bucket. */
    long after(long key);
  }

  Rounder rounder();

  /** The bucket with key {@code k} starts at {@code k * width + offset}. */
  record ByWidth(boolean floating, double width, double offset) implements Rounding, Rounder {
    @Override
    public Rounder rounder() {
      return this;
    }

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
    public Rounder rounder() {
      return new TimeRounder(this);
    }
  }

  /** The calendar's units, and {@code FIXED} for any other length. */
  enum Unit {
    FIXED,
    HOUR,
    DAY,
    WEEK,
    MONTH,
    QUARTER,
    YEAR
  }
}
