package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.map.Health;
import io.evenkeel.map.Intent;
import io.evenkeel.map.Wish;
import io.evenkeel.rest.Checkups.Checkup;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Shards;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.DynamicFields;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** The endpoints that create, change, refresh and delete indexes. */
public final class Admin {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  static final String META = "_meta";

  private final Indexes indexes;
  private final Coordination coordination;
  private final Refresher refresher;

  public Admin(Indexes indexes, Coordination coordination, Refresher refresher) {
    this.indexes = indexes;
    this.coordination = coordination;
    this.refresher = refresher;
  }

  public List<Route> routes() {
    return List.of(
        change("create_index", this::create)
            .on("PUT", "/{index}")
            .params("wait_for_active_shards", "restored", "dry_run")
            .body(Limits.JSON_BODY_BYTES),
        change("delete_index", this::delete)
            .on("DELETE", "/{index}")
            .params(IndexExpression.PARAMETERS),
        change("put_mapping", this::putMapping)
            .on("PUT POST", "/{index}/_mapping", "/{index}/_mappings")
            .params("write_index_only", "merge_meta")
            .params(IndexExpression.PARAMETERS)
            .body(Limits.JSON_BODY_BYTES),
        Route.blocking("simulate_dynamic_templates", Role.ADMIN, Admin::simulateTemplates)
            .on("POST", "/_evenkeel/dynamic_templates/_simulate")
            .body(Limits.JSON_BODY_BYTES),
        change("put_settings", this::putSettings)
            .on("PUT", "/_settings", "/{index}/_settings")
            .params("flat_settings", "preserve_existing")
            .params(IndexExpression.PARAMETERS)
            .body(Limits.JSON_BODY_BYTES),
        Route.blocking("refresh", Role.WRITE, this::refresh)
            .on("GET POST", "/_refresh", "/{index}/_refresh")
            .params(IndexExpression.PARAMETERS));
  }

  static Route change(String name, Function<RestRequest, RestResponse> handler) {
    return Route.blocking(name, Role.ADMIN, handler)
        .params("timeout")
        .params(Coordination.TIMEOUT_PARAMETERS);
  }

  private RestResponse create(RestRequest request) {
    Params params = request.params();
    String name = params.require("index");
    Duration timeout = params.duration("timeout", DEFAULT_TIMEOUT);
    Health.Status wanted = wantedHealth(params);
    boolean restored = params.flag("restored", false);
    request.payForTree();
    if (params.flag("dry_run", false)) {
      return RestResponse.ok(
          Json.object().set(name, shown(indexes.define(name, request.body(), restored))));
    }
    indexes.create(name, request, restored);
    Predicate<Checkup> enough = checkup -> hasCopies(checkup.health(), wanted);
    Predicate<Checkup> decided = enough.or(Admin::waitsForRoom);
    // The wait asks no server while the map is red, and so would not learn of the disks.
    Checkup first = coordination.checkups().take();
    boolean ready =
        enough.test(decided.test(first) ? first : coordination.checkups().await(decided, timeout));
    return RestResponse.ok(acknowledged().put("shards_acknowledged", ready).put("index", name));
  }

  private static RestResponse simulateTemplates(RestRequest request) {
    request.payForTree();
    var body =
        new Options(StrictJson.body(request.body(), "parse_exception"), "body", "parse_exception");
    return RestResponse.ok(
        Json.object().set("fields", DynamicFields.simulate(body, Limits.JSON_BODY_BYTES)));
  }

  /** Health can be yellow with every copy in sync, as for a server that has been replaced. */
  private static boolean hasCopies(Health health, Health.Status wanted) {
    return health.status().atLeast(wanted)
        || (health.status() == Health.Status.YELLOW && health.wholeGroups() == health.groups());
  }

  private static boolean waitsForRoom(Checkup checkup) {
    return checkup.health().status() == Health.Status.RED && checkup.hasFullDisk();
  }

  private static ObjectNode shown(Definition definition) {
    ObjectNode shown = Json.object().set("aliases", definition.aliases());
    shown.set("mappings", definition.schema().mappings());
    shown.putObject("settings").set("index", definition.schema().settings());
    return shown;
  }

  private static Health.Status wantedHealth(Params params) {
    if (params.get("wait_for_active_shards", "").equals("all")) {
      return Health.Status.GREEN;
    }
    return switch (params.count("wait_for_active_shards", 1, Integer.MAX_VALUE)) {
      case 0 -> Health.Status.RED;
      case 1 -> Health.Status.YELLOW;
      default -> Health.Status.GREEN;
    };
  }

  private RestResponse delete(RestRequest request) {
    IndexExpression doomed = IndexExpression.of(request.params()).withoutAliases().withUnrestored();
    indexes.change(
        new Intent(request.arrived(), Wishes.toDelete(doomed.parts())),
        request,
        refresher.documents(),
        change -> doomed.select(change.before()).forEach(change::delete));
    return RestResponse.ok(acknowledged());
  }

  private RestResponse putMapping(RestRequest request) {
    request.params().choice("write_index_only", "false");
    ObjectNode mappings = request.requiredJson();
    boolean merges = request.params().flag("merge_meta", false) && mappings.has(META);
    List<OpenIndex> selected = selectLatest(request);
    if (selected.isEmpty()) {
      throw ApiException.noSuchIndex(request.params().get("index", "_all"));
    }
    redefine(
        selected,
        index ->
            Editions.withMappings(
                index.schema(),
                merges ? withMetaOf(index, mappings) : mappings,
                index.info().mappingVersion() + 1),
        name -> merges ? Wishes.toMergeMeta(name, mappings) : Wishes.toMap(name, mappings),
        request);
    return RestResponse.ok(acknowledged());
  }

  private static JsonNode withMetaOf(OpenIndex index, ObjectNode mappings) {
    JsonNode meta = Templates.overlaid(index.schema().mappings().path(META), mappings.get(META));
    return Json.object().<ObjectNode>setAll(mappings).set(META, meta);
  }

  /** Load scripts turn refreshes and replicas off and on again. Only such settings are taken. */
  private RestResponse putSettings(RestRequest request) {
    request.params().choice("preserve_existing", "false");
    ObjectNode body = request.requiredJson();
    JsonNode settings = body.size() == 1 && body.has("settings") ? body.get("settings") : body;
    if (settings.isEmpty()) {
      throw Invalid.request("no settings to update");
    }
    redefine(
        selectLatest(request),
        index -> index.schema().changed().withSettings(settings),
        name -> Wishes.toSet(name, settings),
        request);
    return RestResponse.ok(acknowledged());
  }

  private RestResponse refresh(RestRequest request) {
    List<OpenIndex> selected =
        indexes.select(IndexExpression.of(request.params()).withUnreadable()).join();
    Shards shards =
        selected.isEmpty()
            ? Shards.NONE
            : refresher.all(selected.stream().map(OpenIndex::name).toList()).join();
    return RestResponse.object(
        200, json -> shards.write(json, String.join(",", OpenIndex.names(selected)), false));
  }

  private List<OpenIndex> selectLatest(RestRequest request) {
    var expression = IndexExpression.of(request.params());
    List<OpenIndex> selected = indexes.selectLatest(expression);
    indexes.requireAliasesAsOnArrival(expression.parts(), selected, request);
    return selected;
  }

  /** A change that one of them refuses is made to none. */
  private void redefine(
      List<OpenIndex> selected,
      Function<OpenIndex, String> change,
      Function<String, List<Wish>> wishes,
      RestRequest request) {
    selected.forEach(
        index -> {
          var _ = change.apply(index);
        });
    var intent =
        new Intent(
            request.arrived(),
            OpenIndex.names(selected).stream().map(wishes).flatMap(List::stream).toList());
    selected.forEach(index -> indexes.redefine(index, change, intent, request.permit()));
  }

  /** As in OpenSearch, false means that the change is made but some server may not know yet. */
  private ObjectNode acknowledged() {
    return Json.object().put("acknowledged", coordination.spread());
  }
}
