package io.evenkeel.rest.cluster;

import io.evenkeel.http.Params;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Health;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.index.Aliases;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.search.Searcher;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Function;

/** The {@code _cat} tables. They leave out OpenSearch's columns that mean nothing here. */
public record Cat(Coordination coordination, Searcher searcher) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneOffset.UTC);

  public List<Route> routes() {
    return List.of(
        Route.immediate(
                "cat",
                Role.READ,
                _ ->
                    RestResponse.text(
                        200,
                        "/_cat/aliases\n/_cat/count\n/_cat/health\n/_cat/indices\n/_cat/nodes\n/_cat/repositories\n/_cat/shards\n/_cat/snapshots/{repository}\n"))
            .on("GET", "/_cat"),
        table("cat_aliases", this::aliases).on("GET", "/_cat/aliases", "/_cat/aliases/{name}"),
        table("cat_health", _ -> health()).on("GET", "/_cat/health"),
        table("cat_nodes", _ -> nodes()).on("GET", "/_cat/nodes"),
        table("cat_count", this::count).on("GET", "/_cat/count", "/_cat/count/{index}"),
        table("cat_indices", this::indices).on("GET", "/_cat/indices", "/_cat/indices/{index}"),
        table("cat_shards", this::shards).on("GET", "/_cat/shards", "/_cat/shards/{index}"));
  }

  public static Route table(String name, Function<Params, Table> table) {
    return Route.blocking(
            name, Role.READ, request -> table.apply(request.params()).render(request.params()))
        .params(Table.PARAMETERS)
        .params("bytes", "time", "local") // No column is a size or a duration.
        .params(Coordination.TIMEOUT_PARAMETERS);
  }

  private Table health() {
    Checkup checkup = coordination.checkups().take();
    ClusterMap map = checkup.map();
    Health health = checkup.health();
    CopyCounts copies = CopyCounts.of(map);
    Instant now = searcher.clock().instant();
    long servers = ServerRow.liveCount(map);
    return new Table(
            "epoch",
            "timestamp",
            "cluster",
            "status",
            "node.total",
            "node.data",
            "discovered_cluster_manager",
            "shards",
            "pri",
            "relo",
            "init",
            "unassign",
            "pending_tasks",
            "max_task_wait_time",
            "active_shards_percent")
        .add(
            now.getEpochSecond(),
            TIME.format(now),
            RootEndpoint.CLUSTER_NAME,
            health.status(),
            servers,
            servers,
            coordination.isCoordinated(),
            copies.active(),
            health.groups() - health.unreadableGroups(),
            copies.relocating(),
            copies.initializing(),
            copies.unassigned(),
            0,
            "-",
            Math.round(copies.activePercent() * 10) / 10.0 + "%");
  }

  private Table nodes() {
    var table =
        new Table("ip", "port", "name", "machine", "zone", "state", "groups", "in_sync", "leads");
    for (ServerRow row : ServerRow.all(coordination.map())) {
      ServerInfo server = row.server();
      table.add(
          server.address().host(),
          server.address().port(),
          server.name(),
          server.machine(),
          server.zone(),
          row.state(),
          row.groups(),
          row.inSyncGroups(),
          row.leads());
    }
    return table;
  }

  private Table aliases(Params params) {
    var table =
        new Table("alias", "index", "filter", "routing.index", "routing.search", "is_write_index");
    searcher.indexes().catchUp();
    select(params)
        .forEach(
            index ->
                Aliases.matching(index, params.names("name"))
                    .forEachEntry(
                        (alias, options) ->
                            table.add(
                                alias,
                                index.name(),
                                options.has("filter") ? "*" : "-",
                                "-",
                                "-",
                                options.path("is_write_index").asText("-"))));
    return table;
  }

  private Table count(Params params) {
    Instant now = searcher.clock().instant();
    long count =
        searcher.indexes().selectLatest(IndexExpression.of(params)).stream()
            .mapToLong(index -> searcher.count(index).join())
            .sum();
    return new Table("epoch", "timestamp", "count")
        .add(now.getEpochSecond(), TIME.format(now), count);
  }

  private Table indices(Params params) {
    var table = new Table("health", "status", "index", "uuid", "pri", "rep", "docs.count");
    Checkup checkup = coordination.checkups().take();
    ClusterMap map = checkup.map();
    select(params)
        .forEach(
            index ->
                table.add(
                    checkup.health().status(),
                    "open",
                    index.name(),
                    index.uuid(),
                    map.groups().size(),
                    searcher.indexes().replicas(),
                    index.schema().problem() != null
                        ? ""
                        : searcher
                            .count(index.withFilter(null))
                            .handle((count, _) -> count == null ? "" : count)
                            .join()));
    return table;
  }

  private Table shards(Params params) {
    var table = new Table("index", "shard", "prirep", "state", "ip", "node");
    select(params).forEach(index -> addShards(table, index.name(), coordination.map()));
    return table;
  }

  private static void addShards(Table table, String index, ClusterMap map) {
    for (Group group : map.groups()) {
      for (int member : group.members()) {
        ServerInfo server = map.server(member);
        String state =
            map.serves(member, group) ? "STARTED" : server.live() ? "INITIALIZING" : "UNASSIGNED";
        table.add(
            index,
            group.id(),
            member == group.leader() ? "p" : "r",
            state,
            server.address().host(),
            server.name());
      }
    }
  }

  private List<OpenIndex> select(Params params) {
    return searcher.indexes().select(IndexExpression.of(params).withUnreadable()).join();
  }
}
