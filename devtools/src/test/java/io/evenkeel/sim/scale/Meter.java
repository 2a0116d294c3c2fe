package io.evenkeel.sim.scale;

import io.evenkeel.fanout.FanOutTimes;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.router.RouterWiring;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Takes a step's figures from the cluster: its evictions, messages, bytes and work. */
final class Meter {
  private static final Duration POLL = Duration.ofMillis(10);

  private final ScaleCluster cluster;
  private final Set<Integer> evicted = new HashSet<>();
  private final List<RouterWiring> routers;
  private final Map<String, FanOutTimes> timesSeen = new HashMap<>();
  private ClusterMap seen;
  private long firstVersion;

  Meter(ScaleCluster cluster) {
    this.cluster = cluster;
    routers = cluster.routers.stream().map(ScaleCluster.Router::wiring).toList();
    seen = cluster.map();
    restart();
    watchMap();
  }

  /** Notes the servers that leave an in-sync set although they are members and not cut off. */
  private void watchMap() {
    ClusterMap map = cluster.map();
    for (Group group : map.groupsChangedSince(seen)) {
      seen.group(seen.ranges().ancestorOf(group.id())).inSyncServers().stream()
          .filter(id -> group.members().contains(id) && !group.inSyncServers().contains(id))
          .filter(id -> !isCutOff(map.server(id).machine()))
          .forEach(evicted::add);
    }
    seen = map;
    cluster.world.after(POLL, this::watchMap);
  }

  private boolean isCutOff(String machine) {
    return cluster.serverMachines.stream()
        .anyMatch(each -> each.cutOff && each.name.equals(machine));
  }

  /** Adds its figures, and starts again. */
  void moveTo(Map<String, Double> figures, double seconds) {
    figures.put("map wrongly-evicted", (double) evicted.size());
    figures.put("map versions", (double) (seen.version() - firstVersion));
    figures.put("map groups", (double) seen.groups().size());
    figures.put(
        "map servers-with-groups",
        (double)
            seen.groups().stream()
                .flatMap(group -> group.inSyncServers().stream())
                .distinct()
                .count());
    figures.put("map whole-groups", (double) Health.of(seen, 0).wholeGroups());
    figures.put(
        "map shares-to-move",
        seen.groups().stream().mapToDouble(group -> group.leavingOwners().size()).sum());
    for (StandInIndex index : cluster.indexes) {
      figures.merge("copies written/s", index.writes / seconds, Double::sum);
      figures.merge("copies moved/s", index.moves / seconds, Double::sum);
    }
    for (String role : List.of("server", "router", "coordinator")) {
      var nodes = new Role(role, figures, seconds);
      nodes.add("messages/s", port -> port.traffic, traffic -> (double) traffic.messages);
      nodes.add("kB/s", port -> port.traffic, traffic -> traffic.bytes / 1e3);
      nodes.add("packets-sent/s", port -> port.packets, Long::doubleValue);
      nodes.add("wake-ups/s", port -> port.node.pools, pool -> (double) pool.wakeUps);
      nodes.add("cpu-ms/s", port -> port.node.pools, pool -> pool.busyNanos / 1e6);
      nodes.addThreads();
    }
    addTimes("asking", figures, seconds, each -> List.of(each.searches().times()));
    addTimes("root", figures, seconds, each -> each.relay().times(true));
    addTimes("relay", figures, seconds, each -> each.relay().times(false));
    var tunnels =
        cluster.serverMachines.stream()
            .mapToDouble(machine -> machine.tunnelNanos() / 1e6 / seconds)
            .summaryStatistics();
    figures.put("tunnel cpu-ms/s", tunnels.getAverage());
    figures.put("tunnel most-cpu-ms/s", tunnels.getMax());
    restart();
  }

  private void addTimes(
      String role,
      Map<String, Double> figures,
      double seconds,
      Function<RouterWiring, List<FanOutTimes>> times) {
    var all = new FanOutTimes();
    routers.forEach(router -> times.apply(router).forEach(each -> each.addTo(all)));
    all.since(timesSeen.computeIfAbsent(role, _ -> new FanOutTimes()))
        .figures(seconds)
        .forEach((name, value) -> figures.put(role + " " + name, value));
  }

  private void restart() {
    evicted.clear();
    for (StandInIndex index : cluster.indexes) {
      index.writes = 0;
      index.moves = 0;
    }
    firstVersion = seen.version();
    for (Port port : cluster.ports) {
      port.traffic.clear();
      port.packets.clear();
      for (Pool pool : port.node.pools.values()) {
        pool.busyNanos = 0;
        pool.wakeUps = 0;
      }
      port.node.machine.tunnel.forEach(thread -> thread.busyNanos = 0);
    }
  }

  /** The nodes of one role. */
  private final class Role {
    private final String name;
    private final Map<String, Double> figures;
    private final double seconds;
    private final List<Port> ports;

    Role(String name, Map<String, Double> figures, double seconds) {
      this.name = name;
      this.figures = figures;
      this.seconds = seconds;
      ports = cluster.ports.stream().filter(port -> port.self().host().startsWith(name)).toList();
    }

    /** Adds the busiest thread of each name, and the mean node's part of its machine's tunnel. */
    void addThreads() {
      for (Port port : ports) {
        var threads = new TreeMap<>(port.node.pools);
        threads.put(
            "tunnel",
            Collections.max(
                port.node.machine.tunnel, Comparator.comparingLong(thread -> thread.busyNanos)));
        threads.forEach(
            (thread, pool) ->
                figures.merge(
                    "busiest-" + name + "-thread-ms/s " + thread,
                    pool.busyNanos / 1e6 / seconds,
                    Math::max));
      }
      long tunnelNanos =
          ports.stream()
              .map(port -> port.node.machine)
              .distinct()
              .mapToLong(machine -> machine.tunnelNanos())
              .sum();
      figures.put(name + " tunnel-ms/s", tunnelNanos / 1e6 / seconds / ports.size());
    }

    /** Adds the mean node's rate, the busiest node's, and the mean of each type. */
    <T> void add(String unit, Function<Port, Map<String, T>> byType, Function<T, Double> amount) {
      var means = new TreeMap<String, Double>();
      for (Port port : ports) {
        double total = 0;
        for (var each : byType.apply(port).entrySet()) {
          double rate = amount.apply(each.getValue()) / seconds;
          total += rate;
          means.merge(each.getKey(), rate / ports.size(), Double::sum);
        }
        figures.merge(name + " " + unit, total / ports.size(), Double::sum);
        figures.merge(name + " most-" + unit, total, Math::max);
      }
      means.forEach((type, mean) -> figures.put(name + " " + unit + " " + type, mean));
    }
  }
}
