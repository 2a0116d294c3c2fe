package io.evenkeel.sim.scale;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** How the requests of one kind have ended since the step began. */
final class Outcomes {
  /** Answered in full and in time, or acknowledged. */
  static final String GOOD = "good";

  /** How many are unanswered. */
  long open;

  private final Map<String, Long> counts = new TreeMap<>();
  private final Histogram micros = new Histogram(2);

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
    counts.clear();
    micros.reset();
  }
}
