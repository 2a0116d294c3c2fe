package io.evenkeel.sim.scale;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** How the requests of one kind have ended since the step began. */
final class Outcomes {
  /** Answered in full and in time, or acknowledged. */
  static final String GOOD = "good";

  private final LongSupplier clock;
  private final Map<String, Long> counts = new TreeMap<>();
  private final Histogram micros = new Histogram(2);

  /** How many are unanswered. */
  private long open;

  /** The time that all have spent unanswered in this step, up to {@link #summedUntilNanos}. */
  private long openNanos;

  private long summedUntilNanos;

  Outcomes(LongSupplier nowNanos) {
    clock = nowNanos;
  }

  void opened(int count) {
    sumOpenTime();
    open += count;
  }

  void closed() {
    sumOpenTime();
    open--;
  }

  private void sumOpenTime() {
    long nowNanos = clock.getAsLong();
    openNanos += open * (nowNanos - summedUntilNanos);
    summedUntilNanos = nowNanos;
  }

  void count(String outcome) {
    counts.merge(outcome, 1L, Long::sum);
  }

  void took(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1_000);
  }

  /** Adds its figures under that name, and starts again. */
  void moveTo(Map<String, Double> figures, String name, double seconds) {
    counts.putIfAbsent(GOOD, 0L);
    counts.forEach((outcome, count) -> figures.put(name + " " + outcome + "/s", count / seconds));
    figures.put(name + " p50-ms", micros.getValueAtPercentile(50) / 1e3);
    figures.put(name + " p99-ms", micros.getValueAtPercentile(99) / 1e3);
    figures.put(name + " open", (double) open);
    sumOpenTime();
    figures.put(name + " mean-open", openNanos / 1e9 / seconds);
    openNanos = 0;
    counts.clear();
    micros.reset();
  }
}
