package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts between an index's nested mappings and a flat list of dotted paths. */
public final class Mappings {
  private Mappings() {}

  /** Each field's own mapping by its path, objects included. */
  public static Map<String, JsonNode> fieldsOf(JsonNode mappings) {
    var fields = new LinkedHashMap<String, JsonNode>();
    for (Map.Entry<String, JsonNode> field : mappings.path("properties").properties()) {
      fields.put(field.getKey(), field.getValue());
      fieldsOf(field.getValue())
          .forEach((path, mapping) -> fields.put(field.getKey() + "." + path, mapping));
    }
    return fields;
  }

  /** Takes each field's own mapping by its path, an object's before those of the fields in it. */
  static ObjectNode of(Map<String, ObjectNode> fields) {
    ObjectNode mappings = ClientJson.object();
    mappings.putObject("properties");
    fields.forEach(
        (path, own) -> {
          ObjectNode field = mappings;
          for (String name : path.split("\\.", -1)) {
            field = field.withObjectProperty("properties").withObjectProperty(name);
          }
          field.setAll(own.deepCopy());
        });
    return mappings;
  }

  static ObjectNode ofType(String type) {
    ObjectNode field = ClientJson.object();
    if (type.equals(FieldSurvey.SHORT_TEXT)) {
      field.put("type", "text");
      ObjectNode keyword = field.putObject("fields").putObject("keyword");
      keyword.put("type", "keyword").put("ignore_above", FieldSurvey.KEYWORD_LIMIT);
    } else if (type.equals(FieldSurvey.UNINDEXED)) {
      field.put("type", "object").put("enabled", false);
    } else {
      field.put("type", type);
    }
    return field;
  }
}
