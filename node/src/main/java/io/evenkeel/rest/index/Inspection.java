package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Coordination;
import java.util.List;
import java.util.function.BiFunction;

/** The endpoints that show indexes' mappings and settings. */
public final class Inspection {
  private static final List<String> SETTINGS_PARAMETERS =
      List.of("flat_settings", "include_defaults");

  private final Indexes indexes;

  public Inspection(Indexes indexes) {
    this.indexes = indexes;
  }

  public List<Route> routes() {
    return List.of(
        route("get_index", this::whole).on("GET", "/{index}").params(SETTINGS_PARAMETERS),
        common(Route.blocking("index_exists", Role.READ, this::exists))
            .on("HEAD", "/{index}")
            .params(SETTINGS_PARAMETERS),
        common(Route.blocking("index_state", Role.READ, this::state))
            .on("GET", "/_cluster/state/metadata", "/_cluster/state/metadata/{index}"),
        route("get_mapping", (index, _) -> mappings(index))
            .on("GET", "/_mapping", "/_mappings", "/{index}/_mapping", "/{index}/_mappings"),
        route("get_settings", this::settings)
            .on(
                "GET",
                "/_settings",
                "/_settings/{name}",
                "/{index}/_settings",
                "/{index}/_settings/{name}")
            .params(SETTINGS_PARAMETERS));
  }

  private Route route(String name, BiFunction<OpenIndex, Params, ObjectNode> describe) {
    return common(
        Route.blocking(
            name,
            Role.READ,
            request -> {
              ObjectNode byName = Json.object();
              List<String> named = request.params().names("index");
              // An index that has no definition to show is an error only if it is asked for by
              // name.
              select(indexes, request.params()).stream()
                  .filter(
                      index -> named.contains(index.name()) || !UnreadableIndexes.includes(index))
                  .forEach(
                      index ->
                          byName.set(
                              index.name(),
                              describe.apply(UnreadableIndexes.refuse(index), request.params())));
              return RestResponse.ok(byName);
            }));
  }

  static Route common(Route route) {
    return route
        .params("local")
        .params(IndexExpression.PARAMETERS)
        .params(Coordination.TIMEOUT_PARAMETERS);
  }

  static List<OpenIndex> select(Indexes indexes, Params params) {
    return select(indexes, params, IndexExpression.of(params));
  }

  private static List<OpenIndex> select(Indexes indexes, Params params, IndexExpression which) {
    if (!params.flag("local", false)) {
      indexes.catchUp();
    }
    return indexes.select(which.withUnrestored()).join();
  }

  private RestResponse exists(RestRequest request) {
    return RestResponse.text(select(indexes, request.params()).isEmpty() ? 404 : 200, "");
  }

  /** The indexes' part of OpenSearch's cluster state, where clients look for a closed index. */
  private RestResponse state(RestRequest request) {
    Params params = request.params();
    ObjectNode state = Json.object();
    ObjectNode byName = state.putObject("metadata").putObject("indices");
    for (OpenIndex index : select(indexes, params, IndexExpression.of(params, true))) {
      ObjectNode each = byName.putObject(index.name()).put("state", "open");
      each.setAll(settings(index, params));
      each.putObject("mappings").set("_doc", index.schema().mappings());
      index.schema().aliasNames().forEach(each.putArray("aliases")::add);
    }
    return RestResponse.ok(state);
  }

  private ObjectNode whole(OpenIndex index, Params params) {
    ObjectNode whole = Json.object().set("aliases", index.schema().aliases());
    whole.setAll(mappings(index));
    whole.setAll(settings(index, params));
    return whole;
  }

  private static ObjectNode mappings(OpenIndex index) {
    var mappings = (ObjectNode) index.schema().mappings();
    Fence fence = index.fence();
    if (fence != null && !fence.hidden().isEmpty()) {
      // They may name hidden fields, mapped or not.
      mappings.remove(List.of("dynamic_templates", "_source", "_meta"));
    }
    return Json.object().set("mappings", mappings);
  }

  private ObjectNode settings(OpenIndex index, Params params) {
    boolean flat = params.flag("flat_settings", false);
    ObjectNode shown = Json.object();
    shown.set("settings", Settings.of(index, indexes.replicas(), params.names("name"), flat));
    return params.flag("include_defaults", false) ? shown.set("defaults", Json.object()) : shown;
  }
}
