package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import java.io.IOException;
import java.util.HashMap;

/** Reads request JSON strictly, and keeps decimals digit for digit. */
public final class Json {
  private static final int MAX_NESTING = 200;

  /** Thread-safe. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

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
    return parseObject(bytes, 0, bytes.length);
  }

  /** Parses one object from a range of bytes, or throws a 400. Blank input is an empty object. */
  public static ObjectNode parseObject(byte[] bytes, int offset, int length) {
    JsonNode node;
    try {
      node = MAPPER.readTree(bytes, offset, length);
    } catch (JsonProcessingException e) {
      throw new ApiException(400, "json_parse_exception", e.getOriginalMessage());
    } catch (IOException | NumberFormatException e) {
      throw new ApiException(400, "json_parse_exception", String.valueOf(e.getMessage()));
    }
    if (node instanceof ObjectNode object) {
      return object;
    }
    if (node.isMissingNode()) {
      return object();
    }
    throw new ApiException(
        400, "parsing_exception", "expected a JSON object but found [" + node.getNodeType() + "]");
  }
}
