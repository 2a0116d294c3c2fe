package io.evenkeel.vitals;

import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.ToLongFunction;

/** Turns readings of counters into rates over the last ten seconds. */
final class RateWindow<T> {
  private static final long NANOS = Duration.ofSeconds(10).toNanos();

  private record Reading<T>(long nanos, T counters) {}

  private final Clock clock;
  private final ArrayDeque<Reading<T>> readings = new ArrayDeque<>();

  RateWindow(Clock clock, T first) {
    this.clock = clock;
    readings.add(new Reading<>(clock.nowNanos(), first));
  }

  void add(T counters) {
    long now = clock.nowNanos();
    while (readings.size() > 1 && now - readings.getFirst().nanos() > NANOS) {
      readings.removeFirst();
    }
    readings.add(new Reading<>(now, counters));
  }

  T latest() {
    return readings.getLast().counters();
  }

  double perSecond(ToLongFunction<T> counter) {
    long nanos = readings.getLast().nanos() - readings.getFirst().nanos();
    long gain = counter.applyAsLong(latest()) - counter.applyAsLong(readings.getFirst().counters());
    return gain * 1e9 / Math.max(1, nanos);
  }
}
