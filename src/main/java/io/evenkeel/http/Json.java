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

  /** An object's strings, numbers and booleans, as text. */
  public static Params scalars(JsonNode object) {
    var values = new HashMap<String, String>();
    object.forEachEntry(
        (name, value) -> {
          if (value.isValueNode() && !value.isNull()) {
            values.put(name, value.asText());
          }
        });
    return new Params(values);
  }

  /** Parses one object, or throws a 400. Blank input is an empty object. */
  public static ObjectNode parseObject(byte[] bytes) {
    return StrictJson.body(bytes, "json_parse_exception");
  }
}
