package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;

/**
 * Respells text in number, date and boolean fields as the cluster expects it. A value that it
 * cannot read is left alone, for the cluster to accept or refuse.
 */
record Converter(Map<String, Field> fields, DateOrder dateOrder) {
  static final Set<String> WHOLE_NUMBERS = Set.of("long", "integer", "short", "byte");
  private static final Set<String> FRACTIONS =
      Set.of("double", "float", "half_float", "scaled_float");
  private static final Set<String> OTHERS = Set.of("date", "boolean", "geo_point", "object");

  record Field(String type, DecimalMark mark) {}

  static boolean converts(String type) {
    return isNumber(type) || OTHERS.contains(type);
  }

  static boolean isNumber(String type) {
    return WHOLE_NUMBERS.contains(type) || FRACTIONS.contains(type);
  }

  void convert(ObjectNode listing) {
    if (!fields.isEmpty()) {
      convertFields("", listing);
    }
  }

  private void convertFields(String prefix, ObjectNode object) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      field.setValue(convert(prefix + field.getKey(), field.getValue()));
    }
  }

  private JsonNode convert(String path, JsonNode value) {
    Field field = fields.get(path);
    String type = field == null ? "" : field.type();
    if (value instanceof ObjectNode object) {
      convertFields(path + ".", object);
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, convert(path, array.get(i)));
      }
    } else if (value.isNumber() && type.equals("date")) {
      // The cluster reads any number as milliseconds.
      NumericDate kind = NumericDate.of(value.decimalValue());
      if (kind != null && kind != NumericDate.MILLISECONDS) {
        return TextNode.valueOf(kind.toIso(value.decimalValue()));
      }
    } else if (value.isTextual() && field != null && converts(type)) {
      if (value.textValue().length() <= Values.SHORT) {
        return respell(field, value.textValue().strip());
      }
    }
    return type.equals("geo_point") && Values.isNowhere(value) ? NullNode.instance : value;
  }

  private JsonNode respell(Field field, String text) {
    if (Values.isPlaceholder(text)) {
      return NullNode.instance;
    }
    Object value =
        switch (field.type()) {
          case "date" -> date(text);
          case "boolean" -> Values.asBoolean(text);
          default -> isNumber(field.type()) ? field.mark().parse(text) : null;
        };
    return switch (value) {
      case BigDecimal number -> DecimalNode.valueOf(number);
      case Boolean truth -> BooleanNode.valueOf(truth);
      case String date -> TextNode.valueOf(date);
      case null, default -> TextNode.valueOf(text);
    };
  }

  private String date(String text) {
    String iso = dateOrder.toIso(text);
    if (iso == null) { // Only the other order can read it, so it is not ambiguous.
      iso = (dateOrder == DateOrder.DMY ? DateOrder.MDY : DateOrder.DMY).toIso(text);
    }
    if (iso != null) {
      return iso;
    }
    BigDecimal number = DecimalMark.parseEither(text);
    NumericDate kind = number == null ? null : NumericDate.of(number);
    return number == null || kind == null ? text : kind.toIso(number);
  }
}
