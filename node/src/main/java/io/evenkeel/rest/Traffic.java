package io.evenkeel.rest;

import io.evenkeel.runtime.Platform;
import io.evenkeel.vitals.Tally;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** How many searches or writes this router has answered, and how long the recent ones took. */
public final class Traffic {
  private static final Counter OPERATIONS =
      Counter.builder()
          .name("evenkeel_router_operations_total")
          .help("Searches and written listings. A partial answer or a refusal counts as failed")
          .labelNames("kind", "outcome")
          .withoutExemplars()
          .register();

  private static final long MAX_MICROS = 600_000_000;

  private final CounterDataPoint succeeded;
  private final CounterDataPoint failed;
  private final Recorder micros = new Recorder(MAX_MICROS, 2);
  private volatile Histogram recent = new Histogram(2);
  private long talliedTotal;
  private long talliedFailures;

  public Traffic(String kind) {
    succeeded = OPERATIONS.labelValues(kind, "ok");
    failed = OPERATIONS.labelValues(kind, "failed");
  }

  /** Notes one request, which began at that {@link Platform#nanoTime}. */
  public void record(int successes, int failures, long startNanos) {
    succeeded.inc(successes);
    failed.inc(failures);
    micros.recordValue(Math.min(MAX_MICROS, (Platform.nanoTime() - startNanos) / 1000));
  }

  /** Ends the window that {@link #recentMillis} reports on, and starts the next. For one thread. */
  public Tally closeWindow() {
    Histogram closed = micros.getIntervalHistogram();
    var tally = Tally.of(total() - talliedTotal, failures() - talliedFailures, closed);
    talliedTotal += tally.all();
    talliedFailures += tally.failed();
    recent = closed;
    return tally;
  }

  public long total() {
    return succeeded.getLongValue() + failed.getLongValue();
  }

  public long failures() {
    return failed.getLongValue();
  }

  /** A percentile of the last closed window; 0 if it was empty. */
  public double recentMillis(double percentile) {
    return recent.getValueAtPercentile(percentile) / 1000.0;
  }
}
