package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that a field which is stated again means what it did. It cannot change within an edition,
 * because its listings must index the same way whenever they are indexed again.
 */
record RestatedField(String path, Analyzers analyzers) {
  void check(JsonNode existing, JsonNode update) {
    String type = MappingMerge.typeOf(existing);
    // A field inside a nested object is added without naming that object's type.
    boolean addsToNested = type.equals("nested") && !update.has("type");
    if (!addsToNested && !type.equals(MappingMerge.typeOf(update))) {
      throw ApiException.badRequest(
          "mapper [%s] cannot be changed from type [%s] to [%s], except by [_redefine]"
              .formatted(path, type, MappingMerge.typeOf(update)));
    }
    ObjectNode before = fixedOptions(existing, type);
    ObjectNode after =
        MappingMerge.isObject(existing)
            ? before.deepCopy().setAll(fixedOptions(update, type))
            : fixedOptions(update, type);
    if (before.equals(after) || meaning(before).equals(meaning(after))) {
      return;
    }
    // The two differ, so one of the steps from the first to the second must.
    ObjectNode partway = before.deepCopy();
    for (String key :
        Stream.concat(before.propertyStream(), after.propertyStream())
            .map(Map.Entry::getKey)
            .toList()) {
      var _ = after.has(key) ? partway.replace(key, after.get(key)) : partway.remove(key);
      if (!meaning(before).equals(meaning(partway))) {
        throw ApiException.badRequest(
            "Cannot update parameter [%s] of mapper [%s] from [%s] to [%s], except by [_redefine]"
                .formatted(key, path, shown(before.path(key)), shown(after.path(key))));
      }
    }
  }

  private static ObjectNode fixedOptions(JsonNode mapping, String type) {
    ObjectNode options = StrictJson.newObject();
    mapping.forEachEntry(options::set);
    return options
        .put("type", type)
        .remove(MappingMerge.CHANGEABLE)
        .remove(List.of("properties", "fields"));
  }

  private record Meaning(Mapped parsed, JsonNode nullValue) {}

  private Meaning meaning(ObjectNode options) {
    Mapped parsed =
        new MappingParser(analyzers, StrictJson.newObject())
            .entry(path, options.deepCopy().without("null_value"), Mapped.Dynamic.TRUE);
    return new Meaning(parsed, nullValue(parsed, options.path("null_value")));
  }

  private static JsonNode nullValue(Mapped field, JsonNode given) {
    if (given.isNull() || given.isMissingNode()) {
      return StrictJson.MAPPER.nullNode();
    } else if (field instanceof Mapped.Leaf leaf && leaf.type() instanceof FieldType.Numeric type) {
      try {
        return DecimalNode.valueOf(type.read(given).stripTrailingZeros());
      } catch (IllegalArgumentException _) {
        return given;
      }
    }
    return given.isValueNode() ? TextNode.valueOf(given.asText()) : given;
  }

  private static String shown(JsonNode value) {
    return value.isMissingNode()
        ? "default"
        : value.isValueNode() ? value.asText() : value.toString();
  }
}
