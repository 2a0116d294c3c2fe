package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.Map;
import java.util.regex.Pattern;

/** Checks an index's settings and gives them one form: nested, without the {@code index} level. */
public final class IndexSettings {
  /** Settings that only size or tune OpenSearch. They are kept, and change nothing. */
  private static final Pattern INERT =
      Pattern.compile(
          "number_of_(shards|replicas|routing_shards)|auto_expand_replicas|refresh_interval"
              + "|knn|knn\\.(algo_param|advanced|derived_source)\\.[^.]+"
              + "|max_ngram_diff|max_shingle_diff|codec|priority|replication\\.type"
              + "|(translog|merge|merge_on_flush|store|soft_deletes|unassigned|routing\\.allocation"
              + "|(search|indexing)\\.slowlog|search\\.idle|(requests|queries)\\.cache)\\..+");

  /** Settings that are taken only with the value that always holds here, or to reset them. */
  private static final Map<String, String> FIXED =
      Map.of(
          "blocks.read", "false",
          "blocks.write", "false",
          "blocks.metadata", "false",
          "blocks.read_only", "false",
          "blocks.read_only_allow_delete", "false",
          "hidden", "false");

  /** A higher one is taken, since templates ask for room that they seldom use. It is not given. */
  private static final String FIELD_LIMIT = "mapping.total_fields.limit";

  private static final String NESTED_LIMIT = "mapping.nested_objects.limit";
  private static final String WINDOW = "max_result_window";
  private static final String PIPELINE = "search.default_pipeline";

  private IndexSettings() {}

  /** Respells what only earlier releases took: a synonym filter's {@code "lenient": "False"}. */
  static void respell(JsonNode settings) {
    for (JsonNode filter : settings.path("analysis").path("filter")) {
      JsonNode lenient = filter.path("lenient");
      if (lenient.isTextual() && lenient.asText().equalsIgnoreCase("false")) {
        ((ObjectNode) filter).put("lenient", "false");
      }
    }
  }

  /** How many nested objects a listing may have. */
  static int mostNestedObjects(JsonNode settings) {
    JsonNode given = settings.path("mapping").path("nested_objects");
    return new Options(
            given.isObject() ? given : StrictJson.newObject(),
            NESTED_LIMIT,
            "illegal_argument_exception")
        .integer("limit", 10_000, 0, 100_000);
  }

  /** The most that a search's {@code from + size} may be. */
  static int resultWindow(JsonNode settings) {
    return new Options(
            settings.isObject() ? settings : StrictJson.newObject(),
            "settings",
            "illegal_argument_exception")
        .integer(WINDOW, 10_000, 1, Integer.MAX_VALUE);
  }

  /** Takes the changes, and each analyzer, filter or other part of analysis among them whole. */
  static void replace(ObjectNode settings, JsonNode changes) {
    normalize(changes)
        .path("analysis")
        .forEachEntry(
            (kind, parts) -> {
              if (settings.path("analysis").get(kind) instanceof ObjectNode existing) {
                parts.fieldNames().forEachRemaining(existing::remove);
              }
            });
    add(settings, "", changes, false);
  }

  public static ObjectNode normalize(JsonNode settings) {
    if (!settings.isObject()) {
      throw ApiException.badRequest("[settings] must be an object");
    }
    ObjectNode normalized = StrictJson.newObject();
    add(normalized, "", settings, false);
    return normalized;
  }

  /** Lays settings over normalized ones, and returns those. A null stays, to reset a setting. */
  public static ObjectNode overlay(ObjectNode lower, JsonNode upper) {
    add(lower, "", upper, true);
    return lower;
  }

  static void update(ObjectNode settings, JsonNode changes) {
    if (normalize(changes).has("analysis")) {
      throw ApiException.badRequest(
          "[index.analysis] cannot change once the index exists, except by [_redefine]");
    }
    add(settings, "", changes, false);
  }

  private static void add(ObjectNode target, String key, JsonNode value, boolean keepsNulls) {
    if (value.isObject()) {
      value
          .properties()
          .forEach(e -> add(target, Mapped.join(key, e.getKey()), e.getValue(), keepsNulls));
      return;
    }
    String name = key.startsWith("index.") ? key.substring("index.".length()) : key;
    // "knn" has a value of its own, so the settings that start with it cannot lie inside it.
    String[] steps = name.split("\\.", name.startsWith("knn.") ? 1 : 5);
    if (steps.length == 5
        || !(name.startsWith("analysis.")
            || name.equals(NESTED_LIMIT)
            || (name.equals(FIELD_LIMIT)
                && (value.isNull() || value.asInt() >= MappingMerge.MAX_FIELDS))
            || name.equals(WINDOW)
            || (name.equals(PIPELINE) && value.isValueNode())
            || (value.isNull() ? FIXED.containsKey(name) : value.asText().equals(FIXED.get(name)))
            || INERT.matcher(name).matches())) {
      throw ApiException.badRequest("unsupported setting [index." + name + "]");
    }
    ObjectNode parent = target;
    for (int i = 0; i < steps.length - 1; i++) {
      if (parent.hasNonNull(steps[i]) && !parent.get(steps[i]).isObject()) {
        throw ApiException.badRequest("setting [index." + name + "] lies inside another setting");
      }
      parent = parent.withObjectProperty(steps[i]);
    }
    if (value.isNull() && !keepsNulls) {
      parent.remove(steps[steps.length - 1]);
    } else {
      parent.set(
          steps[steps.length - 1],
          value.isArray() || value.isNull() ? value : TextNode.valueOf(value.asText()));
    }
  }
}
