package io.evenkeel.http;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import org.jspecify.annotations.Nullable;

/** Counts and times requests by route, in the process's Prometheus registry. Thread-safe. */
final class RequestMetrics {
  private static final Counter REQUESTS =
      Counter.builder()
          .name("evenkeel_http_requests_total")
          .help("Requests answered, by route and HTTP status")
          .labelNames("route", "status")
          .withoutExemplars()
          .register();

  private static final Histogram SECONDS =
      Histogram.builder()
          .name("evenkeel_http_request_seconds")
          .help("Time from a request's first line to its response, by route")
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
          .withoutExemplars()
          .register();

  private record Series(
      String route, int status, CounterDataPoint requests, DistributionDataPoint seconds) {}

  /** Most requests end as the last one did. Threads race for it harmlessly. */
  private static @Nullable Series last;

  private RequestMetrics() {}

  static void record(String route, int status, long elapsedNanos) {
    Series series = last;
    if (series == null || series.status != status || !series.route.equals(route)) {
      series =
          new Series(
              route,
              status,
              REQUESTS.labelValues(route, Integer.toString(status)),
              SECONDS.labelValues(route));
      last = series;
    }
    series.requests.inc();
    series.seconds.observe(elapsedNanos / 1e9);
  }
}
