package io.evenkeel.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.StrictJson;
import java.util.HashMap;

/** The JSON of requests and responses. */
public final class Json {
  public static final JsonMapper MAPPER = StrictJson.MAPPER;

  private Json() {}

  /** A new empty object. */
  public static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  /**
   * An object's fields as text, but for nulls. An array or object is a placeholder, so that whoever
   * reads it as a number, a flag or a choice refuses it.
   */
  public static Params scalars(JsonNode object) {
    var values = new HashMap<String, String>();
    object.forEachEntry(
        (name, value) -> {
          if (!value.isNull()) {
            values.put(
                name, value.isValueNode() ? value.asText() : value.isArray() ? "[...]" : "{...}");
          }
        });
    return new Params(values);
  }

  /** Parses one object, or throws a 400. Blank input is an empty object. */
  public static ObjectNode parseObject(byte[] bytes) {
    return StrictJson.body(bytes, "json_parse_exception");
  }
}
