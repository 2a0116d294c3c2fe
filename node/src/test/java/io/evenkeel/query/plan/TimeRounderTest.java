package io.evenkeel.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Rounding.Unit;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeRounderTest {
  private static final long MINUTE = Duration.ofMinutes(1).toMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** The clocks repeat an hour, half an hour, midnight or a day's end, or skip a whole day. */
  @ParameterizedTest
  @CsvSource({
    "America/New_York, 2026",
    "Australia/Lord_Howe, 2026",
    "America/Havana, 2026",
    "America/St_Johns, 2005",
    "Pacific/Apia, 2011"
  })
  void bucketsFollowOneAnotherAcrossEveryChangeOfTheClocks(String zone, int year) {
    for (var by :
        List.of(
            new Rounding.ByTime(Unit.FIXED, 90 * MINUTE, zone, 0),
            new Rounding.ByTime(Unit.FIXED, 420 * MINUTE, zone, -60 * MINUTE),
            new Rounding.ByTime(Unit.FIXED, 30 * DAY, zone, 0),
            new Rounding.ByTime(Unit.HOUR, 60 * MINUTE, zone, 0),
            new Rounding.ByTime(Unit.DAY, DAY, zone, 0),
            new Rounding.ByTime(Unit.MONTH, 31 * DAY, zone, 0))) {
      Rounding.Rounder rounder = by.rounder();
      Instant change = Instant.parse(year + "-01-01T00:00:00Z");
      for (int i = 0; i < 3; i++) {
        change = ZoneId.of(zone).getRules().nextTransition(change).getInstant();
        long from = change.toEpochMilli() - DAY;
        long key = rounder.keyOf(from);
        for (long time = from; time < from + 2 * DAY; time += MINUTE) {
          key = time == rounder.after(key) ? time : key;
          assertThat(rounder.keyOf(time)).as("%s at %d", by, time).isEqualTo(key);
        }
      }
    }
  }
}
