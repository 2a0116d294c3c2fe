package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.GeoPoint;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.lucene.util.UnicodeUtil;

/** Takes a listing's values in the form in which they are indexed. */
interface ValueSink {
  /** Only checks values. */
  ValueSink DISCARD = new ValueSink() {};

  default void text(String field, FieldType.Text type, String text) {}

  default void term(String field, FieldType.Exact type, String term) {}

  default void number(String field, long stored) {}

  default void point(String field, GeoPoint point) {}

  default void vector(String field, float[] values) {}

  /** A keyword of the index's own making, which is no placement word. */
  default void hiddenTerm(String field, String term) {}

  /** What takes the values of one more nested object. Unless overridden, they count as its own. */
  default ValueSink child(String path, JsonNode source) {
    return this;
  }

  /** Whether it takes the values that {@code copy_to} gives a field. */
  default boolean takesCopies() {
    return true;
  }

  /** Reads one value of a field, or throws {@link IllegalArgumentException}. */
  default void read(Mapped.Leaf field, JsonNode value) {
    if (value.isContainerNode() && !field.type().isCompound()) {
      throw new IllegalArgumentException("expected a single value, but found an object");
    }
    String path = field.path();
    switch (field.type()) {
      case FieldType.Text type -> {
        if (field.searchable()) {
          text(path, type, Surrogates.mended(value.asText()));
        }
      }
      case FieldType.Keyword type when value.asText().length() > type.ignoreAbove() -> {}
      case FieldType.Exact type -> {
        if (field.searchable()) {
          String term = type.term(value.asText());
          Tokens.checkLength(UnicodeUtil.calcUTF16toUTF8Length(term, 0, term.length()));
          term(path, type, term);
        }
      }
      case FieldType.Numeric type -> readNumber(field, type, value);
      case FieldType.Date type -> number(path, type.format().parse(value.asText()));
      case FieldType.Geo _ -> point(path, GeoPoint.parse(value, field.ignoreMalformed()));
      case FieldType.Feature type -> number(path, type.stored(value));
      case FieldType.Vector type -> vector(path, type.read(value));
      case FieldType.Range type -> type.read(path, value, this);
      case FieldType.Completion type -> Suggestion.read(path, type, value, this);
    }
  }

  private void readNumber(Mapped.Leaf field, FieldType.Numeric type, JsonNode given) {
    JsonNode value = type.coerce() && "".equals(given.textValue()) ? field.nullValue() : given;
    if (value == null || (type.coerce() && "".equals(value.textValue()))) {
      return;
    }
    BigDecimal number = type.read(value);
    if (!type.coerce() && (value.isTextual() || !type.kind().holdsExactly(number))) {
      throw new IllegalArgumentException("it needs converting, and [coerce] is off");
    }
    number(field.path(), type.kind().stored(number, RoundingMode.DOWN));
  }
}
