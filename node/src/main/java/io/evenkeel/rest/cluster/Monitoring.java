package io.evenkeel.rest.cluster;

import io.evenkeel.http.Params;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.vitals.Resources;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The Prometheus metrics, and the files of the status page. */
public final class Monitoring {
  private static final Pattern FILE = Pattern.compile("[a-z0-9-]+\\.([a-z]+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  private Monitoring() {}

  public static List<Route> routes(ClusterMetrics cluster) {
    return List.of(
        metricsRoute(cluster::scrape).params("servers"),
        Route.blocking(
                "status_page",
                Role.READ,
                request -> file(request.params().get("file", "index.html")))
            .on("GET", "/_evenkeel", "/_evenkeel/{file}"));
  }

  /** The health checks of any node, which need no credentials. */
  public static List<Route> probes(BooleanSupplier ready) {
    return List.of(
        Route.probe("live", "/_evenkeel/live", () -> true),
        Route.probe("ready", "/_evenkeel/ready", ready));
  }

  /** {@code GET /metrics}, which servers and coordinators can serve too. */
  public static Route metricsRoute() {
    return metricsRoute(_ -> MetricSnapshots.of());
  }

  private static Route metricsRoute(Function<Params, MetricSnapshots> more) {
    return Route.blocking("metrics", Role.READ, request -> metrics(more.apply(request.params())))
        .on("GET", "/metrics");
  }

  /** Adds this process's heap, collector and threads to its metrics, and its data's disk. */
  public static void watchProcess(Path data) {
    JvmMetrics.builder().register();
    GaugeWithCallback.builder()
        .name("evenkeel_disk_bytes")
        .help("The disk that holds this node's data")
        .labelNames("kind")
        .callback(
            gauge -> {
              Resources now = Resources.of(data);
              gauge.call((double) now.disk().freeBytes(), "free");
              gauge.call((double) now.disk().sizeBytes(), "size");
            })
        .register();
  }

  private static RestResponse metrics(MetricSnapshots more) {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, PrometheusRegistry.defaultRegistry.scrape());
      PrometheusTextFormatWriter.create().write(text, more);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RestResponse.OfBytes(
        200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static RestResponse file(String name) {
    Matcher parts = FILE.matcher(name);
    String type = parts.matches() ? TYPES.get(parts.group(1)) : null;
    try (InputStream content =
        type == null ? null : Monitoring.class.getResourceAsStream("/console/" + name)) {
      if (content == null) {
        throw ApiException.notFound("the status page has no file [" + name + "]");
      }
      return new RestResponse.OfBytes(200, type + "; charset=UTF-8", content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
