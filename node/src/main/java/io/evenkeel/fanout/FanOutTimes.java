package io.evenkeel.fanout;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Where the time of a fan-out's frames has gone, and what it has had to do. Thread-safe. */
public final class FanOutTimes {
  /** What is timed. */
  public enum Stage {
    /** From the arrival of a frame's first job until the frame leaves. */
    WAIT,
    /** From then until the median answer. */
    MEDIAN,
    /** From then too, until the last answer that counts. */
    LAST,
    /** Merging the answers, and handing them on. */
    MERGE,
    /** A request's round trip, less the time for which its receiver had it. */
    TRAVEL,
    /** Fetching one search's hits. */
    FETCH
  }

  /** What is counted. */
  public enum Event {
    FRAMES,
    SEARCHES,
    REQUESTS,
    /** Owners that sat a frame out by the {@link Rota}. */
    RESTED,
    /** Owners that this node left out of a frame. */
    RELIEVED,
    OVERDUE,
    HEDGED,
    /** Requests to a spare. */
    SPARES
  }

  private final Map<Stage, Histogram> micros = new EnumMap<>(Stage.class);
  private final Map<Event, Long> counts = new EnumMap<>(Event.class);

  public synchronized void took(Stage stage, long nanos) {
    of(stage).recordValue(Math.max(0, nanos) / 1000);
  }

  synchronized void count(Event event, long times) {
    counts.merge(event, times, Long::sum);
  }

  /** Adds its figures to another's, which no other thread uses. */
  public synchronized void addTo(FanOutTimes sum) {
    micros.forEach((stage, own) -> sum.of(stage).add(own));
    counts.forEach(sum::count);
  }

  /** What has been added since {@code earlier} was equal to this, as it then is again. */
  public FanOutTimes since(FanOutTimes earlier) {
    var added = new FanOutTimes();
    addTo(added);
    earlier.micros.forEach((stage, old) -> added.of(stage).subtract(old));
    earlier.counts.forEach((event, old) -> added.count(event, -old));
    added.addTo(earlier);
    return added;
  }

  synchronized double millis(Stage stage, double percentile) {
    return of(stage).getValueAtPercentile(percentile) / 1e3;
  }

  /** By name, each event's rate over that time, and each stage's median and 99th percentile. */
  public synchronized Map<String, Double> figures(double seconds) {
    var figures = new LinkedHashMap<String, Double>();
    counts.forEach((event, count) -> figures.put(label(event) + "/s", count / seconds));
    for (Stage stage : Stage.values()) {
      if (of(stage).getTotalCount() > 0) {
        figures.put(label(stage) + "-p50-ms", millis(stage, 50));
        figures.put(label(stage) + "-p99-ms", millis(stage, 99));
      }
    }
    return figures;
  }

  private Histogram of(Stage stage) {
    return micros.computeIfAbsent(stage, _ -> new Histogram(2));
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
