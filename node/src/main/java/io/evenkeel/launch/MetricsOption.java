package io.evenkeel.launch;

import io.evenkeel.config.NodeConfig;
import io.evenkeel.http.Departure;
import io.evenkeel.http.HttpServer;
import io.evenkeel.http.HttpSettings;
import io.evenkeel.rest.cluster.Monitoring;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Prometheus metrics and health checks from a node that otherwise serves no HTTP: a picocli mixin.
 */
final class MetricsOption {
  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description =
          "Serve /metrics and health checks there, with the routers' certificate and credentials.")
  private @Nullable Integer port;

  private volatile BooleanSupplier ready = () -> false;

  void readyWhen(BooleanSupplier test) {
    ready = test;
  }

  /** Serves until the process ends. */
  void serve(NodeConfig node, SettingsFolder settings) throws IOException {
    if (port != null) {
      Monitoring.watchProcess(node.data());
      var http = new HttpSettings(node.bindHost(), port, settings.httpSecurity());
      HttpServer.start(
              http,
              Stream.concat(
                      Stream.of(Monitoring.metricsRoute()),
                      Monitoring.probes(() -> ready.getAsBoolean()).stream())
                  .toList(),
              Thread::startVirtualThread,
              MemoryBudget.ofHeap(),
              new Departure(Clock.SYSTEM))
          .stopPolling();
    }
  }
}
