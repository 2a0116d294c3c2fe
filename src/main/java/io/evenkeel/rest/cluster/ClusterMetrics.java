package io.evenkeel.rest.cluster;

import io.evenkeel.http.Params;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rest.Coordination;
import io.evenkeel.vitals.VitalsClient;
import io.evenkeel.vitals.VitalsClient.Overview;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;

/** What a router adds to its own metrics: the cluster's health, and each server's figures. */
public record ClusterMetrics(Coordination coordination, VitalsClient vitals) {
  /** Blocks while it asks the servers, which {@code servers=false} leaves out. */
  MetricSnapshots scrape(Params params) {
    var registry = new PrometheusRegistry();
    Coordination.Checkup checkup = coordination.checkup();
    ClusterMap map = checkup.map();
    Health health = checkup.health();
    Gauge status = gauge(registry, "health", "1 for the cluster's present health", "status");
    for (Health.Status each : Health.Status.values()) {
      status.labelValues(each.toString()).set(each == health.status() ? 1 : 0);
    }
    Gauge groups = gauge(registry, "groups", "Groups, by what they can do", "state");
    groups.labelValues("all").set(health.groups());
    groups.labelValues("whole").set(health.wholeGroups());
    groups.labelValues("unwritable").set(health.unwritableGroups());
    groups.labelValues("unreadable").set(health.unreadableGroups());
    if (params.flag("servers", true)) {
      addServers(registry, Coordination.members(map), vitals.overview().join());
    }
    return registry.scrape();
  }

  private static void addServers(
      PrometheusRegistry registry, List<ServerInfo> servers, Overview overview) {
    Gauge up = gauge(registry, "server_up", "1 if it gave its figures in time", "server");
    for (ServerInfo server : servers) {
      up.labelValues(server.name()).set(overview.vitals().containsKey(server.id()) ? 1 : 0);
    }
    for (ServerFigure figure : ServerFigure.ALL) {
      Gauge gauge = gauge(registry, "server_" + figure.name(), figure.help(), "server");
      for (ServerInfo server : servers) {
        Number value = figure.of(overview, server);
        if (value != null) {
          gauge.labelValues(server.name()).set(value.doubleValue());
        }
      }
    }
  }

  private static Gauge gauge(PrometheusRegistry registry, String name, String help, String label) {
    return Gauge.builder()
        .name("evenkeel_" + name)
        .help(help)
        .labelNames(label)
        .withoutExemplars()
        .register(registry);
  }
}
