package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Invalid;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** {@code _field_caps} and {@code _resolve/index}, by which dashboards find fields and indexes. */
public record Discovery(Indexes indexes) {
  private static final int MOST_PATTERNS = 1024;
  private static final int MOST_BODY_BYTES = 64 << 10;

  /** What a field is in one index. */
  private record Capability(String index, String type, boolean searchable, boolean aggregatable) {}

  public List<Route> routes() {
    return List.of(
        Route.blocking("field_caps", Role.READ, this::fieldCaps)
            .on("GET POST", "/_field_caps", "/{index}/_field_caps")
            .params("fields", "include_unmapped")
            .params(IndexExpression.PARAMETERS)
            .body(MOST_BODY_BYTES),
        Route.blocking("resolve_index", Role.READ, this::resolve)
            .on("GET", "/_resolve/index/{index}")
            .params("expand_wildcards"));
  }

  private RestResponse fieldCaps(RestRequest request) {
    Params params = request.params();
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("[field_caps]", body, Set.of("fields"));
    List<String> patterns =
        body.has("fields")
            ? StrictJson.oneOrMany(body.get("fields")).stream().map(JsonNode::asText).toList()
            : params.list("fields");
    if (patterns.isEmpty() || patterns.size() > MOST_PATTERNS) {
      throw ApiException.badRequest(
          "[fields] takes from 1 to " + MOST_PATTERNS + " names or patterns");
    }
    List<Glob> globs = patterns.stream().map(Glob::new).toList();
    var judged = new HashMap<String, Boolean>();
    Predicate<String> wanted =
        path ->
            judged.computeIfAbsent(path, _ -> globs.stream().anyMatch(glob -> glob.matches(path)));
    List<OpenIndex> selected = indexes.selectLatest(IndexExpression.of(params));
    var found = new TreeMap<String, List<Capability>>();
    selected.forEach(
        index ->
            capabilities(index, wanted)
                .forEach(
                    (path, each) -> found.computeIfAbsent(path, _ -> new ArrayList<>()).add(each)));

    List<String> names = OpenIndex.names(selected);
    ObjectNode answer = Json.object();
    names.forEach(answer.putArray("indices")::add);
    ObjectNode fields = answer.putObject("fields");
    boolean showsUnmapped = params.flag("include_unmapped", false);
    found.forEach(
        (path, all) -> {
          if (showsUnmapped) {
            var lacking = new TreeSet<>(names);
            all.forEach(each -> lacking.remove(each.index));
            lacking.forEach(name -> all.add(new Capability(name, "unmapped", false, false)));
          }
          describe(all, fields.putObject(path));
        });
    return RestResponse.ok(answer);
  }

  private static Map<String, Capability> capabilities(OpenIndex index, Predicate<String> wanted) {
    var found = new HashMap<String, Capability>();
    Schema schema = index.schema();
    for (Mapped.Leaf field : schema.leaves()) {
      String path = field.path();
      if (!wanted.test(path)) {
        continue;
      }
      found.put(
          path,
          new Capability(index.name(), field.type().name(), field.searchable(), field.sortable()));
      for (int dot = path.indexOf('.'); dot > 0; dot = path.indexOf('.', dot + 1)) {
        String parent = path.substring(0, dot);
        if (schema.field(parent) == null) {
          String type = schema.nestedAbove(parent).contains(parent) ? "nested" : "object";
          found.put(parent, new Capability(index.name(), type, false, false));
        }
      }
    }
    for (String name : List.of("_id", "_index")) {
      if (wanted.test(name)) {
        found.put(name, new Capability(index.name(), name, true, name.equals("_index")));
      }
    }
    return found;
  }

  /** Indexes are named only where they disagree. */
  private static void describe(List<Capability> all, ObjectNode field) {
    List<String> types = all.stream().map(Capability::type).distinct().toList();
    for (String type : types) {
      List<Capability> own = all.stream().filter(each -> each.type.equals(type)).toList();
      ObjectNode shown = field.putObject(type).put("type", type);
      if (types.size() > 1) {
        own.forEach(each -> shown.withArrayProperty("indices").add(each.index));
      }
      describe(own, "searchable", Capability::searchable, shown);
      describe(own, "aggregatable", Capability::aggregatable, shown);
    }
  }

  private static void describe(
      List<Capability> all, String name, Predicate<Capability> has, ObjectNode shown) {
    shown.put(name, all.stream().allMatch(has));
    if (all.stream().anyMatch(has)) {
      all.stream()
          .filter(has.negate())
          .forEach(each -> shown.withArrayProperty("non_" + name + "_indices").add(each.index));
    }
  }

  private RestResponse resolve(RestRequest request) {
    List<String> patterns = IndexExpression.of(request.params()).parts();
    Catalog catalog = indexes.latest().join();
    catalog.requireAllowed(patterns);
    ObjectNode answer = Json.object();
    ArrayNode concrete = answer.putArray("indices");
    ArrayNode aliases = answer.putArray("aliases");
    answer.putArray("data_streams");
    for (String name : new TreeSet<>(catalog.names())) {
      if (!Aliases.isWanted(name, patterns)) {
        continue;
      }
      OpenIndex index = catalog.index(name);
      ObjectNode shown = (index == null ? aliases : concrete).addObject().put("name", name);
      if (index == null) {
        OpenIndex.names(catalog.resolve(name)).forEach(shown.putArray("indices")::add);
      } else {
        index.schema().aliasNames().forEach(alias -> shown.withArrayProperty("aliases").add(alias));
        shown.putArray("attributes").add("open");
      }
    }
    return RestResponse.ok(answer);
  }
}
