package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.CoordinatorCalls.Standing;
import io.evenkeel.map.Health;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.BalanceClient;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Traffic;
import io.evenkeel.vitals.Sample;
import io.evenkeel.vitals.VitalsClient;
import io.evenkeel.vitals.VitalsClient.Overview;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** {@code GET /_evenkeel/status}, for the {@code status} command and the status page. */
public record Status(
    String routerName,
    Coordination coordination,
    RemoteCoordinators coordinators,
    BalanceClient balance,
    VitalsClient vitals,
    NodeReleases releases,
    Traffic searches,
    Traffic writes) {
  public List<Route> routes() {
    return List.of(
        Route.blocking("status", Role.READ, _ -> RestResponse.ok(status()))
            .on("GET", "/_evenkeel/status"),
        // Only for the admin, because it shows what other users searched for.
        Route.blocking("slow_log", Role.ADMIN, _ -> slowLog()).on("GET", "/_evenkeel/slow"));
  }

  private RestResponse slowLog() {
    return RestResponse.ok(Json.object().putPOJO("searches", vitals.slowSearches().join()));
  }

  private ObjectNode status() {
    var standings = coordinators.standings();
    var found = releases.find(coordination.map());
    var asked = vitals.overview();
    long uncounted = CopyCounts.uncountedShares(coordination.map());
    Map<String, Integer> listings = balance.listings().join();
    Overview overview = asked.join();
    Checkup checkup = coordination.checkups().take();
    ClusterMap map = checkup.map();
    Health health = checkup.health();
    List<String> indexes = map.indexes().stream().map(IndexInfo::name).sorted().toList();
    ObjectNode status =
        Json.object()
            .put("cluster", coordination.cluster().clusterId())
            .put("router", routerName)
            .put("map_version", map.version())
            .put("feature_level", map.featureLevel())
            .put("health", health.status().toString())
            .put(
                "placement",
                coordination
                    .cluster()
                    .placement()
                    .name()
                    .toLowerCase(Locale.ROOT)
                    .replace('_', '-'))
            .put("uncounted_shares", uncounted)
            .put("index", indexes.isEmpty() ? null : String.join(",", indexes));
    Balances.putProblems(status, checkup, coordination);
    status
        .putObject("groups")
        .put("total", health.groups())
        .put("whole", health.wholeGroups())
        .put("unwritable", health.unwritableGroups())
        .put("unreadable", health.unreadableGroups());
    NodeReleases.Found running = found.join();
    status
        .putArray("servers")
        .addAll(
            ServerRow.all(map).stream()
                .map(
                    row ->
                        describe(row, listings.get(row.server().name()), overview)
                            .put(
                                "release",
                                running
                                    .servers()
                                    .getOrDefault(row.server().id(), Optional.empty())
                                    .orElse(null)))
                .toList());
    putCoordinators(status.putArray("coordinators"), standings.join(), running);
    putRouters(status.putArray("routers"), running);
    putTraffic(status, "searches", "search", searches);
    putTraffic(status, "writes", "write", writes);
    ArrayNode history = status.putArray("history");
    for (Sample sample : overview.history()) {
      ObjectNode step = history.addObject();
      step.put("seconds_ago", rounded(sample.secondsAgo())).put("routers", sample.routers());
      putLoad(step.putObject("searches"), sample.searches());
      putLoad(step.putObject("writes"), sample.writes());
    }
    return status;
  }

  private static void putCoordinators(
      ArrayNode json, List<Standing> standings, NodeReleases.Found running) {
    for (int i = 0; i < standings.size(); i++) {
      ObjectNode standing = Json.MAPPER.valueToTree(standings.get(i));
      json.add(standing.put("release", running.coordinators().get(i).orElse(null)));
    }
  }

  private static void putRouters(ArrayNode json, NodeReleases.Found running) {
    var byAddress = new TreeMap<String, Optional<String>>();
    running.routers().forEach((address, release) -> byAddress.put(address.toString(), release));
    byAddress.forEach(
        (address, release) ->
            json.addObject().put("address", address).put("release", release.orElse(null)));
  }

  private static void putLoad(ObjectNode json, Sample.Load load) {
    json.put("per_s", rounded(load.perSecond()))
        .put("failed_per_s", rounded(load.failedPerSecond()))
        .put("p50_ms", load.p50Millis())
        .put("p99_ms", load.p99Millis());
  }

  private static double rounded(double value) {
    return Math.rint(value * 100) / 100;
  }

  private static ObjectNode describe(ServerRow row, @Nullable Integer listings, Overview overview) {
    ServerInfo server = row.server();
    ObjectNode json =
        Json.object()
            .put("name", server.name())
            .put("machine", server.machine())
            .put("zone", server.zone())
            .put("state", row.state())
            .put("filling", server.fillsNow())
            .put("returning", server.isReturning())
            .put("covered", row.covered())
            .put("retired", row.retired())
            .put("address", server.address().toString())
            .put("groups", row.groups())
            .put("in_sync_groups", row.inSyncGroups())
            .put("leads", row.leads())
            .put("listings", listings);
    for (ServerFigure figure : ServerFigure.ALL) {
      Number value = figure.of(overview, server);
      json.putPOJO(figure.name(), value instanceof Double real ? (Object) rounded(real) : value);
    }
    return json;
  }

  private static void putTraffic(
      ObjectNode status, String plural, String singular, Traffic traffic) {
    status
        .put(plural + "_total", traffic.total())
        .put(plural + "_failed", traffic.failures())
        .put(singular + "_p50_ms", traffic.recentMillis(50))
        .put(singular + "_p99_ms", traffic.recentMillis(99));
  }
}
