package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * {@code GET /_cluster/health}. A node is a server, and a shard is one member's copy of a group.
 */
public final class ClusterHealth {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern NODES = Pattern.compile("(>=|<=|>|<|)(\\d{1,9})");

  private final Coordination coordination;
  private final Indexes indexes;

  public ClusterHealth(Coordination coordination, Indexes indexes) {
    this.indexes = indexes;
    this.coordination = coordination;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("health", Role.READ, this::health)
            .on("GET", "/_cluster/health", "/_cluster/health/{index}")
            .params(
                "wait_for_status",
                "wait_for_nodes",
                "wait_for_no_relocating_shards",
                "wait_for_no_initializing_shards",
                "wait_for_active_shards",
                "wait_for_events", // No change waits in a queue.
                "expand_wildcards",
                "timeout",
                "ignore_disks",
                "local",
                "level")
            .params(Coordination.TIMEOUT_PARAMETERS));
  }

  private RestResponse health(RestRequest request) {
    Params params = request.params();
    params.choice("level", "cluster");
    Predicate<Checkup> awaited = awaited(params);
    Duration timeout = params.duration("timeout", DEFAULT_TIMEOUT);
    Checkup checkup =
        coordination.checkups().await(awaited, timeout.minusMillis(request.elapsedMillis()));
    boolean met = awaited.test(checkup);
    ObjectNode body = describe(checkup, !met);
    if (!hasIndex(checkup.map(), params)) {
      body.put("status", Health.Status.RED.toString());
    }
    return RestResponse.json(met ? 200 : 408, body);
  }

  private Predicate<Checkup> awaited(Params params) {
    var status =
        Health.Status.valueOf(
            params.choice("wait_for_status", "red", "yellow", "green").toUpperCase(Locale.ROOT));
    boolean noneRelocating = params.flag("wait_for_no_relocating_shards", false);
    boolean noneInitializing = params.flag("wait_for_no_initializing_shards", false);
    boolean allActive = params.get("wait_for_active_shards", "").equals("all");
    int active = allActive ? 0 : params.count("wait_for_active_shards", 0, Integer.MAX_VALUE);
    Predicate<ClusterMap> ofMap =
        nodesCondition(params.get("wait_for_nodes", ">=0"))
            .and(map -> hasIndex(map, params))
            .and(map -> active == 0 || CopyCounts.of(map).active() >= active)
            .and(map -> !allActive || CopyCounts.of(map).activePercent() == 100)
            .and(map -> !noneRelocating || CopyCounts.of(map).relocating() == 0)
            .and(map -> !noneInitializing || CopyCounts.of(map).initializing() == 0);
    boolean ignoreDisks = params.flag("ignore_disks", false);
    return checkup ->
        (ignoreDisks ? checkup.butForDisks() : checkup.health().status()).atLeast(status)
            && ofMap.test(checkup.map());
  }

  private boolean hasIndex(ClusterMap map, Params params) {
    return params.names("index").stream()
        .allMatch(
            name ->
                name.contains("*")
                    || name.equals("_all")
                    || !indexes.catalogOf(map).resolve(name).isEmpty());
  }

  private static Predicate<ClusterMap> nodesCondition(String expression) {
    Matcher parts = NODES.matcher(expression);
    if (!parts.matches()) {
      throw ApiException.badRequest(
          "[wait_for_nodes] must be like [3] or [>=3] but was [" + expression + "]");
    }
    int wanted = Integer.parseInt(parts.group(2));
    return switch (parts.group(1)) {
      case ">=" -> map -> ServerRow.liveCount(map) >= wanted;
      case "<=" -> map -> ServerRow.liveCount(map) <= wanted;
      case ">" -> map -> ServerRow.liveCount(map) > wanted;
      case "<" -> map -> ServerRow.liveCount(map) < wanted;
      default -> map -> ServerRow.liveCount(map) == wanted;
    };
  }

  private ObjectNode describe(Checkup checkup, boolean timedOut) {
    ClusterMap map = checkup.map();
    Health health = checkup.health();
    CopyCounts copies = CopyCounts.of(map);

    ObjectNode body =
        Json.object()
            .put("cluster_name", RootEndpoint.CLUSTER_NAME)
            .put("status", health.status().toString())
            .put("timed_out", timedOut)
            .put("number_of_nodes", ServerRow.liveCount(map))
            .put("number_of_data_nodes", ServerRow.liveCount(map))
            .put("discovered_master", coordination.isCoordinated())
            .put("discovered_cluster_manager", coordination.isCoordinated())
            .put("active_primary_shards", health.groups() - health.unreadableGroups())
            .put("active_shards", copies.active())
            .put("relocating_shards", copies.relocating())
            .put("initializing_shards", copies.initializing())
            .put("unassigned_shards", copies.unassigned())
            .put("delayed_unassigned_shards", 0)
            .put("number_of_pending_tasks", 0)
            .put("number_of_in_flight_fetch", 0)
            .put("task_max_waiting_in_queue_millis", 0)
            .put("active_shards_percent_as_number", copies.activePercent());
    Balances.putProblems(body, checkup, coordination);
    return body;
  }
}
