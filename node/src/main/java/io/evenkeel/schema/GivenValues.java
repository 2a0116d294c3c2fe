package io.evenkeel.schema;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A listing's values as its source has them, by field, and in order. It analyses no text. */
public final class GivenValues implements ValueSink {
  private final Map<String, List<JsonNode>> byField = new HashMap<>();

  /** The nested object whose own values are wanted, empty for the listing, or null for all. */
  private final @Nullable String holder;

  private GivenValues(@Nullable String holder) {
    this.holder = holder;
  }

  /** Those that stand under each field's name, in nested objects too. */
  public static Map<String, List<JsonNode>> inSource(Schema schema, byte[] source) {
    return schema
        .sources()
        .read(source, Integer.MAX_VALUE, false, () -> new GivenValues(null))
        .byField;
  }

  /** Those that were indexed for the listing, or for its nested objects at a path, with copies. */
  public static Map<String, List<JsonNode>> indexed(
      Schema schema, byte[] source, int mappingVersion, String path) {
    return schema
        .sources()
        .read(source, mappingVersion, false, () -> new GivenValues(path))
        .byField;
  }

  @Override
  public boolean takesCopies() {
    return holder != null;
  }

  @Override
  public ValueSink child(String path, JsonNode source) {
    return holder == null || (holder + ".").startsWith(path + ".") ? this : DISCARD;
  }

  /** Leaves out a value that its field ignores. */
  @Override
  public void read(Mapped.Leaf field, JsonNode given) {
    DISCARD.read(field, given);
    JsonNode value =
        field.type() instanceof FieldType.Numeric && "".equals(given.textValue())
            ? field.nullValue()
            : given;
    if (value != null
        && !(field.type() instanceof FieldType.Keyword type
            && value.asText().length() > type.ignoreAbove())) {
      byField.computeIfAbsent(field.path(), _ -> new ArrayList<>()).add(value);
    }
  }
}
