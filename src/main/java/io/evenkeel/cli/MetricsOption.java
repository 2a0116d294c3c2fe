package io.evenkeel.cli;

import io.evenkeel.config.NodeConfig;
import io.evenkeel.http.Departure;
import io.evenkeel.http.HttpServer;
import io.evenkeel.http.HttpSettings;
import io.evenkeel.local.SettingsFolder;
import io.evenkeel.rest.cluster.Monitoring;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.MemoryBudget;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prometheus metrics from a node that otherwise serves no HTTP: a picocli mixin. */
final class MetricsOption {
  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Serve /metrics there, with the routers' certificate and credentials.")
  private @Nullable Integer port;

  /** Serves until the process ends. */
  void serve(NodeConfig node, SettingsFolder settings) throws IOException {
    if (port != null) {
      Monitoring.watchProcess(node.data());
      var http = new HttpSettings(node.bindHost(), port, settings.httpSecurity());
      HttpServer.start(
          http,
          List.of(Monitoring.metricsRoute()),
          Thread::startVirtualThread,
          MemoryBudget.ofHeap(),
          new Departure(Clock.SYSTEM));
    }
  }
}
