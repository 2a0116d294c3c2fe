package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.schema.json.Glob;
import java.util.List;

/** The index's settings in the shapes that OpenSearch shows them in. */
final class Settings {
  private Settings() {}

  /** Those whose dotted name matches a pattern, or all if there is none. */
  static ObjectNode of(OpenIndex index, int replicas, List<String> patterns, boolean flat) {
    ObjectNode own = Json.object().put("number_of_shards", "1");
    own.setAll((ObjectNode) index.schema().settings());
    own.put("number_of_replicas", Integer.toString(replicas))
        .put("provided_name", index.name())
        .put("creation_date", Long.toString(index.info().createdMillis()))
        .put("uuid", index.uuid());
    ObjectNode all = flatten(Json.object().set("index", own));
    if (!patterns.isEmpty() && !patterns.contains("_all")) {
      all.properties()
          .removeIf(
              setting ->
                  patterns.stream()
                      .noneMatch(pattern -> new Glob(pattern).matches(setting.getKey())));
    }
    return flat ? all : nest(all);
  }

  /** One field per setting, with a dotted name. */
  static ObjectNode flatten(JsonNode settings) {
    ObjectNode flat = Json.object();
    settings.forEachEntry(
        (name, value) -> {
          if (value.isObject()) {
            flatten(value).forEachEntry((inner, leaf) -> flat.set(name + "." + inner, leaf));
          } else {
            flat.set(name, value);
          }
        });
    return flat;
  }

  private static ObjectNode nest(ObjectNode flat) {
    ObjectNode root = Json.object();
    flat.forEachEntry(
        (name, value) -> {
          List<String> path = List.of(name.split("\\.", name.startsWith("index.knn.") ? 2 : -1));
          ObjectNode parent = root;
          for (String step : path.subList(0, path.size() - 1)) {
            parent = parent.withObjectProperty(step);
          }
          parent.set(path.getLast(), value);
        });
    return root;
  }
}
