package io.evenkeel.map;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;

/**
 * Joins the fields that two forks of a map have added to one definition. Its {@code added} gives
 * the mapping version that brought each field, and only a new edition takes a field away.
 */
final class AddedFields {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private AddedFields() {}

  /**
   * The first definition, with the other's fields. It is unchanged if either has been redefined.
   */
  static String join(String definition, String other) {
    JsonNode own = read(definition);
    JsonNode theirs = read(other);
    if (!own.isObject()
        || own.has("next")
        || !own.path("edition").equals(theirs.path("edition"))
        || !own.at("/settings/analysis").equals(theirs.at("/settings/analysis"))) {
      return definition;
    }
    var lacking =
        theirs
            .path("added")
            .propertyStream()
            .filter(
                field ->
                    field.getValue().asInt()
                        < own.path("added").path(field.getKey()).asInt(Integer.MAX_VALUE))
            .toList();
    if (lacking.isEmpty()) {
      return definition;
    }
    lacking.forEach(field -> own.withObjectProperty("added").set(field.getKey(), field.getValue()));
    addFields(own.path("mappings"), theirs.path("mappings"));
    return own.toString();
  }

  /** A field that the two have given different types stays as it is. */
  private static void addFields(JsonNode mapping, JsonNode other) {
    if (!mapping.path("type").asText("object").equals(other.path("type").asText("object"))) {
      return;
    }
    for (String kind : List.of("properties", "fields")) {
      other
          .path(kind)
          .forEachEntry(
              (name, field) -> {
                JsonNode known = mapping.withObjectProperty(kind).putIfAbsent(name, field);
                if (known != null) {
                  addFields(known, field);
                }
              });
    }
  }

  static JsonNode read(String definition) {
    try {
      return JSON.readTree(definition);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance(); // An unreadable definition fails only its own index.
    }
  }
}
