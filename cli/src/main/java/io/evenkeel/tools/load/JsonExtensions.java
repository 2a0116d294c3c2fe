package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.SpelledDecimals;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;

/** Turns what Python and MongoDB add to JSON into plain values. */
final class JsonExtensions {
  private JsonExtensions() {}

  /**
   * Returns the value with each {@code NaN} and {@code Infinity} as null. Containers are changed in
   * place.
   *
   * @param unwrap also replace {@code {"$oid": "..."}} and its kin by what they hold
   */
  static JsonNode makePlain(JsonNode value, boolean unwrap) {
    if (value instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : object.properties()) {
        field.setValue(makePlain(field.getValue(), unwrap));
      }
      return unwrap && object.size() == 1 ? unwrapped(object) : object;
    }
    if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, makePlain(array.get(i), unwrap));
      }
    }
    return value instanceof DoubleNode number && number.isNaN() ? NullNode.instance : value;
  }

  private static JsonNode unwrapped(ObjectNode wrapper) {
    JsonNode inner = wrapper.elements().next();
    return switch (wrapper.fieldNames().next()) {
      case "$oid", "$uuid" -> inner;
      case "$date" ->
          inner.isNumber()
              ? TextNode.valueOf(Instant.ofEpochMilli(inner.asLong()).toString())
              : inner;
      case "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal" -> number(inner);
      default -> wrapper;
    };
  }

  private static JsonNode number(JsonNode text) {
    if (text.asText().matches("NaN|-?Infinity")) {
      return NullNode.instance;
    }
    BigDecimal number = DecimalMark.POINT.parse(text.asText());
    if (number == null) {
      return text;
    }
    boolean isJson = text.asText().matches("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");
    return DecimalNode.valueOf(isJson ? SpelledDecimals.spelled(number, text.asText()) : number);
  }
}
