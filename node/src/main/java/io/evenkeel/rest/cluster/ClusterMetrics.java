package io.evenkeel.rest.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.http.Params;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Health;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.BalanceClient;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.runtime.Platform;
import io.evenkeel.vitals.VitalsClient;
import io.evenkeel.vitals.VitalsClient.Overview;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a router adds to its own metrics: the cluster's health, and each server's figures. */
public record ClusterMetrics(
    Coordination coordination,
    VitalsClient vitals,
    RemoteCoordinators coordinators,
    BalanceClient balance,
    Supplier<Map<String, Long>> heldUpJobs) {
  /** Well within the 10 s that Prometheus allows a scrape. */
  private static final Duration COUNTING = Duration.ofSeconds(4);

  /** Blocks while it asks the servers, which {@code servers=false} leaves out. */
  MetricSnapshots scrape(Params params) {
    var registry = new PrometheusRegistry();
    boolean servers = params.flag("servers", true);
    var standings = coordinators.standings();
    CompletableFuture<?> counted = servers ? addCounts(registry) : completedFuture(true);
    Checkup checkup = coordination.checkups().take();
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
    addRebuilds(registry, map);
    addCoordinators(registry, standings.join());
    Gauge heldUp =
        gauge(registry, "snapshot_jobs_held_up", "This router's jobs that cannot go on", "kind");
    heldUpJobs.get().forEach((kind, count) -> heldUp.labelValues(kind).set(count.doubleValue()));
    if (servers) {
      addServers(registry, Coordination.members(map), vitals.overview().join());
    }
    counted.join();
    return registry.scrape();
  }

  /** A figure that lacks a server's counts, or is late, is left out. */
  private CompletableFuture<?> addCounts(PrometheusRegistry registry) {
    ClusterMap map = coordination.map();
    var listings =
        balance
            .listings()
            .thenAccept(
                byServer -> {
                  Gauge each =
                      gauge(registry, "server_listings", "Listings that it serves", "server");
                  byServer.forEach((name, count) -> each.labelValues(name).set(count));
                  if (byServer.size()
                          >= Coordination.members(map).size() - Health.retired(map).size()
                      && CopyCounts.uncountedShares(map) == 0) {
                    gauge(registry, "listings", "Listings in all indexes")
                        .set(byServer.values().stream().mapToDouble(count -> count).sum());
                  }
                });
    return Platform.orElse(
            balance.balance(1).thenApply(Optional::of).exceptionally(_ -> Optional.empty()),
            Optional.empty(),
            COUNTING)
        .thenAcceptBoth(
            listings,
            (found, _) ->
                found
                    .filter(all -> all.missing().isEmpty())
                    .ifPresent(
                        all -> {
                          gauge(
                                  registry,
                                  "worst_word_ratio",
                                  "The least level tracked word's busiest server against the mean")
                              .set(all.words().isEmpty() ? 0 : all.words().getFirst().ratio());
                          gauge(registry, "moved_listings", "Listings that have moved so far")
                              .set((double) all.moved());
                        }));
  }

  private static void addRebuilds(PrometheusRegistry registry, ClusterMap map) {
    CopyCounts all = CopyCounts.of(map);
    Gauge copies = gauge(registry, "copies", "Groups' members, by their state", "state");
    copies.labelValues("in_sync").set(all.active());
    copies.labelValues("catching_up").set(all.initializing());
    copies.labelValues("down").set(all.unassigned());
    gauge(registry, "leaving_shares", "Former members' shares that are yet to be moved")
        .set(all.relocating());
    gauge(registry, "filling_servers", "Servers that are yet to get their share")
        .set((double) map.servers().stream().filter(ServerInfo::fillsNow).count());
  }

  private static void addCoordinators(
      PrometheusRegistry registry, List<CoordinatorCalls.Standing> all) {
    Gauge votes =
        gauge(registry, "coordinator_votes", "1 if it votes and hears a leader", "coordinator");
    Gauge leads = gauge(registry, "coordinator_leads", "1 for the leader", "coordinator");
    for (CoordinatorCalls.Standing each : all) {
      votes.labelValues(each.name()).set(each.working() ? 1 : 0);
      leads.labelValues(each.name()).set(each.detail().equals("leads") ? 1 : 0);
    }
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

  private static Gauge gauge(
      PrometheusRegistry registry, String name, String help, String... labels) {
    return Gauge.builder()
        .name("evenkeel_" + name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }
}
