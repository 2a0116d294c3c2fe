package io.evenkeel.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.BalanceClient;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.search.Searcher;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Release;
import io.evenkeel.vitals.Resources;
import io.evenkeel.vitals.Vitals;
import io.evenkeel.vitals.VitalsClient;
import java.util.List;
import java.util.Map;

/**
 * {@code _nodes}, {@code _nodes/stats} and {@code _stats}, with those of OpenSearch's figures that
 * are known here. The nodes are the servers and the router that answers.
 */
public record NodeStats(
    Router self, Searcher searcher, VitalsClient vitals, BalanceClient balance) {
  /** This router. {@code http} is where clients reach it. */
  public record Router(
      String name, Address address, Address http, Traffic searches, Traffic writes) {}

  public List<Route> routes() {
    return List.of(
        // Sniffing clients ask for /_nodes/_all/http. They would learn of this router alone.
        Route.blocking("nodes", Role.READ, _ -> RestResponse.ok(nodes()))
            .on("GET", "/_nodes", "/_nodes/_all")
            .params("timeout", "flat_settings"),
        Route.blocking("node_stats", Role.READ, request -> RestResponse.ok(stats(request.params())))
            .on(
                "GET",
                "/_nodes/stats",
                "/_nodes/stats/{metric}",
                "/_nodes/_all/stats",
                "/_nodes/_all/stats/{metric}")
            .params("timeout"),
        Route.blocking(
                "index_stats", Role.READ, request -> RestResponse.ok(indexStats(request.params())))
            .on("GET", "/_stats", "/_stats/{metric}", "/{index}/_stats", "/{index}/_stats/{metric}")
            .params("level")
            .params(IndexExpression.PARAMETERS));
  }

  private ObjectNode nodes() {
    List<ServerInfo> servers = Coordination.members(searcher.coordination().map());
    ObjectNode nodes = Json.object();
    router(nodes)
        .putObject("http")
        .put("publish_address", self.http.toString())
        .put("max_content_length_in_bytes", Limits.BULK_BYTES)
        .putArray("bound_address")
        .add(self.http.toString());
    servers.stream().filter(ServerInfo::live).forEach(server -> server(nodes, server));
    nodes.forEach(
        node ->
            ((ObjectNode) node)
                .put("version", RootEndpoint.API_VERSION)
                .put("build_type", RootEndpoint.BUILD_TYPE)
                .put("build_hash", Release.NAME));
    return answer(nodes, servers.size() + 1);
  }

  private ObjectNode stats(Params params) {
    var asked = vitals.overview();
    Map<String, Integer> listings = balance.listings().join();
    List<ServerInfo> servers = Coordination.members(searcher.coordination().map());
    ObjectNode nodes = Json.object();
    Runtime runtime = Runtime.getRuntime();
    ObjectNode router = router(nodes);
    putHeap(router, runtime.totalMemory() - runtime.freeMemory(), runtime.maxMemory());
    ObjectNode search = router.withObject("/indices/search");
    for (String phase : List.of("query", "fetch", "scroll", "suggest")) {
      putUncounted(search, phase);
    }
    search.put("query_total", self.searches.total());
    ObjectNode indexing = router.withObject("/indices/indexing");
    putUncounted(indexing, "index");
    putUncounted(indexing, "delete");
    indexing
        .put("noop_update_total", 0)
        .put("is_throttled", false)
        .put("throttle_time_in_millis", 0)
        .put("index_total", self.writes.total())
        .put("index_failed", self.writes.failures());
    for (ServerInfo server : servers) {
      Vitals own = asked.join().vitals().get(server.id());
      if (own != null) {
        ObjectNode node = server(nodes, server);
        Resources used = own.resources();
        putHeap(node, used.heapUsedBytes(), used.heapMaxBytes());
        node.withObject("/fs/total")
            .put("total_in_bytes", used.disk().sizeBytes())
            .put("free_in_bytes", used.disk().freeBytes())
            .put("available_in_bytes", used.disk().freeBytes());
        if (listings.containsKey(server.name())) {
          node.withObject("/indices/docs").put("count", listings.get(server.name()));
        }
      }
    }
    List<String> unwanted =
        List.of("jvm", "fs", "indices").stream().filter(part -> !isWanted(part, params)).toList();
    long nowMillis = searcher.clock().millis();
    nodes.forEach(node -> ((ObjectNode) node).put("timestamp", nowMillis).remove(unwanted));
    return answer(nodes, servers.size() + 1);
  }

  /** The Java client cannot read an object that lacks any of its figures. */
  private static void putUncounted(ObjectNode figures, String kind) {
    figures.put(kind + "_total", 0).put(kind + "_time_in_millis", 0).put(kind + "_current", 0);
  }

  private static boolean isWanted(String metric, Params params) {
    List<String> named = params.names("metric");
    return named.isEmpty() || named.contains("_all") || named.contains(metric);
  }

  private static void putHeap(ObjectNode node, long usedBytes, long mostBytes) {
    node.withObject("/jvm/mem")
        .put("heap_used_in_bytes", usedBytes)
        .put("heap_used_percent", 100 * usedBytes / Math.max(1, mostBytes))
        .put("heap_max_in_bytes", mostBytes);
  }

  private ObjectNode router(ObjectNode nodes) {
    return node(nodes, self.name, self.address);
  }

  private static ObjectNode server(ObjectNode nodes, ServerInfo server) {
    ObjectNode node = node(nodes, server.name(), server.address());
    node.withArrayProperty("roles").add("data");
    node.putObject("attributes").put("machine", server.machine()).put("zone", server.zone());
    return node;
  }

  private static ObjectNode node(ObjectNode nodes, String name, Address address) {
    ObjectNode node =
        nodes
            .putObject(name)
            .put("name", name)
            .put("transport_address", address.toString())
            .put("host", address.host())
            .put("ip", address.host());
    node.putArray("roles");
    return node;
  }

  private static ObjectNode answer(ObjectNode nodes, int total) {
    ObjectNode answer = Json.object();
    answer
        .putObject("_nodes")
        .put("total", total)
        .put("successful", nodes.size())
        .put("failed", total - nodes.size());
    return answer.put("cluster_name", RootEndpoint.CLUSTER_NAME).set("nodes", nodes);
  }

  private ObjectNode indexStats(Params params) {
    boolean listsIndexes = params.choice("level", "indices", "cluster").equals("indices");
    List<OpenIndex> selected = searcher.indexes().selectLatest(IndexExpression.of(params));
    ClusterMap map = searcher.coordination().map();
    int copies = searcher.indexes().replicas() + 1;
    int shards = selected.isEmpty() ? 0 : Coordination.members(map).size();
    ObjectNode answer = Json.object();
    answer.putObject("_shards").put("total", shards).put("successful", shards).put("failed", 0);
    ObjectNode all = answer.putObject("_all");
    ObjectNode each = listsIndexes ? answer.putObject("indices") : Json.object();
    long sum = 0;
    for (OpenIndex index : selected) {
      long count = searcher.count(index.withFilter(null)).join();
      putCounts(each.putObject(index.name()).put("uuid", index.uuid()), count, copies, params);
      sum += count;
    }
    putCounts(all, sum, copies, params);
    return answer;
  }

  private static void putCounts(ObjectNode stats, long listings, int copies, Params params) {
    ObjectNode primaries = stats.putObject("primaries");
    ObjectNode total = stats.putObject("total");
    if (isWanted("docs", params)) {
      primaries.putObject("docs").put("count", listings);
      total.putObject("docs").put("count", listings * copies);
    }
  }
}
