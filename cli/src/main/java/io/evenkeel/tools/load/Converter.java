package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.FieldNames;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Respells text in number, date and boolean fields as the cluster expects it. A value that it
 * cannot read is left alone, for the cluster to accept or refuse, unless the cluster would misread
 * it.
 */
record Converter(Map<String, Field> fields, DateOrder dateOrder, Rules rules) {
  /**
   * An id from content is a hash of the respelled row, so what is respelled for ids never changes.
   * A new way of reading values belongs to {@code STORED} alone.
   */
  enum Rules {
    /** For the listing that is sent. */
    STORED,
    /** For ids: as releases 2e4dda70 to 7b49efde stored a row. */
    IDS,
    /** For {@link FormerIds}: as release ed300521 stored it. */
    FORMER_IDS
  }

  static final Set<String> WHOLE_NUMBERS = Set.of("long", "integer", "short", "byte");
  private static final Set<String> FRACTIONS =
      Set.of("double", "float", "half_float", "scaled_float");
  private static final Set<String> OTHERS = Set.of("date", "boolean", "geo_point", "object");
  private static final Set<String> TAKE_OBJECTS =
      Set.of("", "object", "nested", FieldSurvey.UNINDEXED);
  private static final Pattern UNGROUPED = Pattern.compile("[-+.\\deE]+");

  /**
   * How one field is read.
   *
   * @param codes whether its digits are postcodes or the like, whatever its type
   * @param geohashes whether text that reads as a geohash is meant as one
   */
  record Field(
      String type,
      DecimalMark mark,
      @Nullable MixedFormat format,
      boolean codes,
      boolean geohashes) {
    Field with(DecimalMark other) {
      return new Field(type, other, format, codes, geohashes);
    }
  }

  /** A value that the cluster would take, as something that it is unlikely to mean. */
  static final class Misread extends Exception {
    private static final long serialVersionUID = 1;

    Misread(String reason) {
      super(reason, null, false, false);
    }
  }

  static boolean converts(String type) {
    return isNumber(type) || OTHERS.contains(type);
  }

  static boolean isNumber(String type) {
    return WHOLE_NUMBERS.contains(type) || FRACTIONS.contains(type);
  }

  Converter former() {
    var former = new HashMap<String, Field>();
    fields.forEach(
        (path, field) -> {
          String type = field.type().equals(FieldSurvey.UNINDEXED) ? "object" : field.type();
          former.put(path, new Field(type, field.mark(), field.format(), false, true));
        });
    return new Converter(former, dateOrder, Rules.FORMER_IDS);
  }

  /** Respells the listing for its id, and returns it. */
  ObjectNode forId(ObjectNode listing) {
    try {
      convert(listing);
    } catch (Misread e) {
      throw new IllegalStateException("only a stored value can be misread", e);
    }
    return listing;
  }

  void convert(ObjectNode listing) throws Misread {
    if (!fields.isEmpty()) {
      convertFields("", listing);
    }
  }

  private void convertFields(String prefix, ObjectNode object) throws Misread {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String name = rules == Rules.FORMER_IDS ? field.getKey() : FieldNames.of(field.getKey());
      field.setValue(convert(prefix + name, field.getValue()));
    }
  }

  private JsonNode convert(String path, JsonNode value) throws Misread {
    Field field = fields.get(path);
    String type = field == null ? "" : field.type();
    if (value instanceof ObjectNode object) {
      if (object.isEmpty() && !TAKE_OBJECTS.contains(type) && rules != Rules.FORMER_IDS) {
        return NullNode.instance;
      }
      convertFields(path + ".", object);
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, convert(path, array.get(i)));
      }
    } else if (field != null && field.format() != null && field.format().misreads(value.asText())) {
      throw new Misread(
          "%s in %s would be read as milliseconds; write it in the field's format"
              .formatted(Quote.of(value.asText()), Quote.of(path)));
    } else if (value.isNumber() && type.equals("date")) {
      // The cluster reads any number as milliseconds.
      NumericDate kind = kindOf(path, value.decimalValue());
      if (kind != null && kind != NumericDate.MILLISECONDS) {
        return TextNode.valueOf(kind.toIso(value.decimalValue()));
      }
    } else if (value.isTextual() && field != null && converts(type)) {
      if (value.textValue().length()
          <= (rules == Rules.STORED && type.equals("date") ? DateOrder.LONGEST : Values.SHORT)) {
        return value instanceof Cell cell
            ? respell(path, field, cell)
            : respell(path, field, value.textValue().strip());
      }
    }
    // A range with no bounds would match every value.
    boolean hasParts =
        type.equals("geo_point") || (rules == Rules.STORED && type.endsWith("_range"));
    return hasParts && Values.isNowhere(value) ? NullNode.instance : value;
  }

  /** In a field of numbers, a cell that shows its number as a code gives the number. */
  private JsonNode respell(String path, Field field, Cell shown) throws Misread {
    boolean dressed = isNumber(field.type()) && field.mark().parse(shown.textValue()) == null;
    Cell cell = dressed && shown.former().isNumeric() ? shown.former() : shown;
    String text =
        rules == Rules.STORED && field.type().equals("date") ? cell.asDate() : cell.textValue();
    return respell(path, cell.isNumeric() ? field.with(DecimalMark.POINT) : field, text);
  }

  private JsonNode respell(String path, Field field, String text) throws Misread {
    if (Values.isPlaceholder(text)) {
      return NullNode.instance;
    }
    if (field.type().equals("geo_point") && !field.geohashes() && Values.readsAsGeohash(text)) {
      throw new Misread(
          "%s in %s would be read as a geohash; write it as \"lat,lon\", or as {\"geohash\": ...} if it is one"
              .formatted(Quote.of(text), Quote.of(path)));
    }
    Object value =
        switch (field.type()) {
          case "date" -> date(path, text);
          case "boolean" -> Values.asBoolean(text);
          default -> isNumber(field.type()) ? number(field, text) : null;
        };
    return switch (value) {
      case BigDecimal number -> DecimalNode.valueOf(number);
      case Boolean truth -> BooleanNode.valueOf(truth);
      case String date -> TextNode.valueOf(date);
      case null, default -> TextNode.valueOf(text);
    };
  }

  /** Returns null for a code such as 01067, which the cluster reads alike and stores as it is. */
  private static @Nullable BigDecimal number(Field field, String text) {
    BigDecimal number = field.mark().parse(text);
    boolean kept =
        field.codes()
            && number != null
            && !number.toString().equals(text)
            && UNGROUPED.matcher(text).matches()
            && (field.mark() == DecimalMark.POINT || !text.contains("."));
    return kept ? null : number;
  }

  private String date(String path, String text) throws Misread {
    BiFunction<DateOrder, String, @Nullable String> reader =
        rules == Rules.STORED ? DateOrder::toIso : DateOrder::plainToIso;
    String iso = reader.apply(dateOrder, text);
    if (iso == null) { // Only the other order can read it, so it is not ambiguous.
      iso = reader.apply(dateOrder.other(), text);
    }
    if (iso != null) {
      return iso;
    }
    BigDecimal number = DecimalMark.parseEither(text);
    NumericDate kind = number == null ? null : kindOf(path, number);
    return number == null || kind == null ? text : kind.toIso(number);
  }

  private @Nullable NumericDate kindOf(String path, BigDecimal number) throws Misread {
    NumericDate kind = NumericDate.of(number);
    if (kind == null && rules == Rules.STORED && !NumericDate.needsNoReading(number)) {
      throw new Misread(
          "%s in %s is no likely date; write it in ISO 8601, or give the field a format with --definition"
              .formatted(Quote.of(number.toString()), Quote.of(path)));
    }
    return kind;
  }
}
