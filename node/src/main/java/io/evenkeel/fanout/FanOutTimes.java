package io.evenkeel.fanout;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Where the time of a fan-out's frames has gone, and what it has had to do. Thread-safe. */
public final class FanOutTimes {
  /** What is timed. */
  public enum Stage {
    /** From the arrival of a frame's first job until the frame leaves. */
    WAIT,
    /** From then until the median answer. */
    MEDIAN,
    /** From then too, until nine in ten have come, unless the frame ends first. */
    MOST,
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
    /** Owners that this node left out of a frame, by its {@link Forecast}. */
    RELIEVED,
    OVERDUE,
    HEDGED,
    /** Hedges that were complete before the first request. */
    HEDGES_WON,
    /** Requests to a spare. */
    SPARES
  }

  private static final int PARTS = CriticalPath.PARTS.size();
  private static final long LONGEST_MILLIS = 1_000;

  /** The slowest frames, whose mean is about the 99th percentile. */
  private static final double TAIL = 0.025;

  private final Map<Stage, Histogram> micros = new EnumMap<>(Stage.class);
  private final Map<Event, Long> counts = new EnumMap<>(Event.class);

  /**
   * By their milliseconds, the sums of some frames' {@link CriticalPath}s, and then their count.
   */
  private final NavigableMap<Long, long[]> paths = new TreeMap<>();

  synchronized void ended(CriticalPath path) {
    long[] parts = Arrays.copyOf(path.parts(), PARTS + 1);
    long millis = Math.min(Arrays.stream(parts).sum() / 1000, LONGEST_MILLIS);
    parts[PARTS] = 1;
    addPaths(millis, parts, 1);
  }

  private void addPaths(long millis, long[] sums, int sign) {
    long[] own = paths.computeIfAbsent(millis, _ -> new long[PARTS + 1]);
    Arrays.setAll(own, i -> own[i] + sign * sums[i]);
  }

  /** Adds the mean path of the frames in that part of all, which are the slowest. */
  private void putPath(Map<String, Double> figures, String name, double part) {
    double wanted = part * paths.values().stream().mapToLong(sums -> sums[PARTS]).sum();
    long[] sum = new long[PARTS + 1];
    for (long[] sums : paths.descendingMap().values()) {
      if (sum[PARTS] < wanted) {
        Arrays.setAll(sum, i -> sum[i] + sums[i]);
      }
    }
    for (int i = 0; i < PARTS && sum[PARTS] > 0; i++) {
      figures.put(name + "-" + CriticalPath.PARTS.get(i) + "-ms", sum[i] / 1e3 / sum[PARTS]);
    }
  }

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
    paths.forEach((millis, sums) -> sum.addPaths(millis, sums, 1));
  }

  /** What has been added since {@code earlier} was equal to this, as it then is again. */
  public FanOutTimes since(FanOutTimes earlier) {
    var added = new FanOutTimes();
    addTo(added);
    earlier.micros.forEach((stage, old) -> added.of(stage).subtract(old));
    earlier.counts.forEach((event, old) -> added.count(event, -old));
    earlier.paths.forEach((millis, old) -> added.addPaths(millis, old, -1));
    added.addTo(earlier);
    return added;
  }

  synchronized double millis(Stage stage, double percentile) {
    return of(stage).getValueAtPercentile(percentile) / 1e3;
  }

  /**
   * By name, each event's rate over that time, each stage's median and 99th percentile, and the
   * mean critical path of all frames and of the slowest.
   */
  public synchronized Map<String, Double> figures(double seconds) {
    var figures = new LinkedHashMap<String, Double>();
    counts.forEach((event, count) -> figures.put(label(event) + "/s", count / seconds));
    for (Stage stage : Stage.values()) {
      if (of(stage).getTotalCount() > 0) {
        figures.put(label(stage) + "-p50-ms", millis(stage, 50));
        figures.put(label(stage) + "-p99-ms", millis(stage, 99));
      }
    }
    putPath(figures, "mean", 1);
    putPath(figures, "tail", TAIL);
    return figures;
  }

  private Histogram of(Stage stage) {
    return micros.computeIfAbsent(stage, _ -> new Histogram(2));
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
