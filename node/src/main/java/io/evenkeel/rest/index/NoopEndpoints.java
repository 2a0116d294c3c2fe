package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Coordination;
import io.evenkeel.tasks.Task;
import io.evenkeel.tasks.TaskWork;
import io.evenkeel.tasks.Tasks;
import java.util.List;

/**
 * OpenSearch's endpoints for upkeep that have nothing to do here: acknowledged writes are on disk,
 * servers merge by themselves, no cache is stale and no index is closed. Clients send them between
 * emptying an index and filling it again, so a refusal would leave it empty.
 */
public record NoopEndpoints(Indexes indexes, Coordination coordination, Tasks tasks) {
  /** A force merge for a client that asks for a task. It ends at once. */
  private record Merge(String description, String response) implements TaskWork {
    @Override
    public String action() {
      return "indices:admin/forcemerge";
    }

    @Override
    public String progress() {
      return "{}";
    }

    @Override
    public String run(Task task) {
      return response;
    }
  }

  public List<Route> routes() {
    return List.of(
        route("flush")
            .on("GET POST", "/_flush", "/{index}/_flush")
            .params("force", "wait_if_ongoing"),
        route("forcemerge")
            .on("POST", "/_forcemerge", "/{index}/_forcemerge")
            .params("flush", "max_num_segments", "only_expunge_deletes", "primary_only")
            .params("wait_for_completion"),
        route("clear_cache")
            .on("POST", "/_cache/clear", "/{index}/_cache/clear")
            .params("fielddata", "fields", "file", "index", "query", "request"),
        Admin.change("open_index", this::open)
            .on("POST", "/{index}/_open")
            .params("wait_for_active_shards")
            .params(IndexExpression.PARAMETERS));
  }

  private Route route(String name) {
    return Route.blocking(name, Role.WRITE, this::done).params(IndexExpression.PARAMETERS);
  }

  private RestResponse done(RestRequest request) {
    List<OpenIndex> selected = select(request);
    int servers = selected.isEmpty() ? 0 : Coordination.members(coordination.map()).size();
    ObjectNode body = Json.object();
    body.putObject("_shards").put("total", servers).put("successful", servers).put("failed", 0);
    if (request.params().flag("wait_for_completion", true)) {
      return RestResponse.ok(body);
    }
    var merge =
        new Merge(
            "Force-merge indices " + OpenIndex.names(selected),
            Json.object().set("response", body).toString());
    return RestResponse.ok(Json.object().put("task", tasks.start(merge, request.permit()).id()));
  }

  private RestResponse open(RestRequest request) {
    var _ = select(request);
    return RestResponse.ok(
        Json.object().put("acknowledged", true).put("shards_acknowledged", true));
  }

  /** Throws a 404 if the request names an index that is not there. */
  private List<OpenIndex> select(RestRequest request) {
    return indexes.select(IndexExpression.of(request.params())).join();
  }
}
