package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.Intent;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The endpoints that change and show the indexes' other names. */
public record Aliases(Indexes indexes, Coordination coordination, DocumentClient documents) {
  private static final int MOST_ACTIONS = 1_000;

  public List<Route> routes() {
    return List.of(
        Admin.change("update_aliases", this::update)
            .on("POST", "/_aliases")
            .params("restored")
            .body(Limits.JSON_BODY_BYTES),
        Admin.change("put_alias", this::put)
            .on(
                "PUT POST",
                "/{index}/_alias/{name}",
                "/{index}/_aliases/{name}",
                "/_alias/{name}",
                "/_aliases/{name}")
            .on("PUT", "/{index}/_alias", "/{index}/_aliases", "/_alias")
            .body(Limits.JSON_BODY_BYTES),
        Admin.change("delete_alias", this::delete)
            .on("DELETE", "/{index}/_alias/{name}", "/{index}/_aliases/{name}"),
        Inspection.common(
                Route.blocking("get_alias", Role.READ, request -> get(request.params(), false)))
            .on(
                "GET",
                "/_alias",
                "/_aliases",
                "/_alias/{name}",
                "/{index}/_alias",
                "/{index}/_alias/{name}"),
        Inspection.common(
                Route.blocking("alias_exists", Role.READ, request -> get(request.params(), true)))
            .on("HEAD", "/_alias/{name}", "/{index}/_alias/{name}"));
  }

  /** The aliases that match the patterns. A later one that starts with a minus takes some out. */
  public static ObjectNode matching(OpenIndex index, List<String> patterns) {
    ObjectNode aliases = index.schema().aliases();
    aliases
        .properties()
        .removeIf(alias -> !patterns.isEmpty() && !isWanted(alias.getKey(), patterns));
    return aliases;
  }

  static boolean isWanted(String alias, List<String> patterns) {
    for (String pattern : patterns.reversed()) {
      boolean excludes = pattern.startsWith("-");
      if (pattern.equals("_all") || new Glob(pattern.substring(excludes ? 1 : 0)).matches(alias)) {
        return !excludes;
      }
    }
    return false;
  }

  private RestResponse update(RestRequest request) {
    ObjectNode body = request.requiredJson();
    Invalid.refuseUnknownFields("[aliases]", body, Set.of("actions"));
    JsonNode actions = body.path("actions");
    if (!actions.isArray() || actions.isEmpty() || actions.size() > MOST_ACTIONS) {
      throw ApiException.badRequest(
          "[actions] must be an array of 1 to " + MOST_ACTIONS + " actions");
    }
    return apply(request, actions.valueStream().map(Aliases::parse).toList());
  }

  private static AliasChange parse(JsonNode action) {
    if (!action.isObject() || action.size() != 1) {
      throw ApiException.badRequest("each of [actions] must be an object with one operation");
    }
    return AliasChange.parse(action.fieldNames().next(), action.elements().next());
  }

  private RestResponse put(RestRequest request) {
    Params params = request.params();
    ObjectNode action = request.json();
    if (!action.has("index")) {
      params.names("index").forEach(action.withArrayProperty("indices")::add);
    } else if (action.get("index").isTextual()) {
      Stream.of(action.remove("index").asText().split(",", -1))
          .forEach(action.withArrayProperty("indices")::add);
    }
    if (!action.has("alias") && params.has("name")) {
      action.put("alias", params.get("name"));
    }
    return apply(request, List.of(AliasChange.parse("add", action)));
  }

  private RestResponse delete(RestRequest request) {
    Params params = request.params();
    return apply(
        request,
        List.of(new AliasChange(false, params.names("index"), params.names("name"), null, null)));
  }

  private RestResponse apply(RestRequest request, List<AliasChange> actions) {
    boolean restored = request.params().flag("restored", false);
    indexes.change(
        new Intent(request.arrived(), Wishes.toChangeAliases(actions)),
        request,
        documents,
        change -> {
          if (restored) {
            change.restoresAliases();
          }
          plan(actions, change);
        });
    return RestResponse.ok(Json.object().put("acknowledged", coordination.spread()));
  }

  /** Indexes go first, so that an alias can take the name of one. */
  private static void plan(List<AliasChange> actions, CatalogChange change) {
    boolean any = false;
    for (AliasChange action :
        actions.stream().sorted(Comparator.comparing(each -> !each.removesIndexes())).toList()) {
      boolean found = false;
      boolean lacking = false;
      for (OpenIndex index : IndexExpression.concrete(action.indexes()).select(change.before())) {
        if (action.removesIndexes()) {
          change.delete(index);
        }
        lacking |=
            Boolean.TRUE.equals(action.mustExist())
                && !missing(action.aliases(), index.schema().aliases()).isEmpty();
        found |=
            action.removesIndexes()
                || action.applyTo(
                    action.options() == null && change.deletes(index)
                        ? index.schema().aliases()
                        : change.aliasesOf(index),
                    alias -> !index.schema().aliasOptions(alias).isMissingNode());
      }
      if (lacking || (!found && Boolean.TRUE.equals(action.mustExist()))) {
        throw action.notFound();
      }
      any |= found || action.mustExist() != null;
    }
    if (!any) {
      throw actions.getFirst().notFound();
    }
  }

  private RestResponse get(Params params, boolean exists) {
    List<String> patterns = params.names("name");
    indexes.catalog().requireAllowed(patterns);
    ObjectNode found = Json.object();
    ObjectNode byIndex = Json.object();
    for (OpenIndex index : Inspection.select(indexes, params)) {
      ObjectNode own = matching(index, patterns);
      found.setAll(own);
      if (patterns.isEmpty() || !own.isEmpty()) {
        byIndex.putObject(index.name()).set("aliases", own);
      }
    }
    List<String> missing = missing(patterns, found);
    ObjectNode body = Json.object();
    if (!missing.isEmpty()) {
      String noun = missing.size() == 1 ? "alias" : "aliases";
      body.put("error", "%s [%s] missing".formatted(noun, String.join(",", missing)))
          .put("status", 404);
    }
    body.setAll(byIndex);
    return RestResponse.json(!missing.isEmpty() || (exists && found.isEmpty()) ? 404 : 200, body);
  }

  /**
   * The plain names that were asked for and not found. A minus excludes only from the first
   * wildcard on.
   */
  private static List<String> missing(List<String> patterns, ObjectNode found) {
    var missing = new TreeSet<String>();
    boolean afterWildcard = false;
    for (String pattern : patterns) {
      afterWildcard |= pattern.equals("_all") || pattern.contains("*");
      if (afterWildcard && pattern.startsWith("-")) {
        missing.removeIf(new Glob(pattern.substring(1))::matches);
      } else if (!pattern.equals("_all") && !pattern.contains("*") && !found.has(pattern)) {
        missing.add(pattern);
      }
    }
    return List.copyOf(missing);
  }
}
