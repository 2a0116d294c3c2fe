package io.evenkeel.load;

import com.carrotsearch.hppc.LongIntHashMap;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.wire.Hashes;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each row its id. No id depends on the row's place in the file, so loading the file again,
 * or tomorrow's copy of it, replaces the listings and does not double them.
 */
final class Ids {
  /** The names of fields that hold a listing's own id, the likeliest first. */
  private static final List<String> USUAL_NAMES =
      List.of(
          "id",
          "uuid",
          "guid",
          "listingid",
          "postingid",
          "jobpostingid",
          "jobid",
          "jobkey",
          "vacancyid",
          "requisitionid",
          "referencenumber");

  private final @Nullable String field;
  private final boolean named;

  /** How often each id that the user did not ask for has been given, by its hash. */
  private final LongIntHashMap uses = new LongIntHashMap();

  private Ids(@Nullable String field, boolean named) {
    this.field = field;
    this.named = named;
  }

  /** Every row must have this field. Of rows with the same value, the last wins. */
  static Ids from(String field) {
    return new Ids(field, true);
  }

  /** From a field with a usual name if there is one, and otherwise from the content. */
  static Ids guessed(Collection<String> fields) {
    for (String usual : USUAL_NAMES) {
      for (String field : fields) {
        if (Words.of(field).collect(Collectors.joining()).equals(usual) && !field.contains(".")) {
          return new Ids(field, false);
        }
      }
    }
    return new Ids(null, false);
  }

  @Nullable String guessedField() {
    return named ? null : field;
  }

  /** Where a row's id is looked for. */
  String source() {
    return named && field != null ? field : "_id";
  }

  /** What the row itself says, if anything. Call it before the row's values are respelled. */
  @Nullable JsonNode stated(Row.Listing row) {
    if (field == null || (!named && row.id() != null)) {
      return row.id();
    }
    return find(row.fields(), field);
  }

  /** Returns null if the row should have an id, and has none. Call it in the file's order. */
  @Nullable String assign(Row.Listing row, @Nullable JsonNode stated, byte[] source) {
    String id = stated != null && isId(stated) ? stated.asText() : null;
    if (named || row.id() != null) {
      return id;
    }
    if (id != null && id.endsWith(".0")) { // As pandas writes whole numbers once one is missing.
      id = id.substring(0, id.length() - 2);
    }
    return distinct(id != null ? id : Long.toHexString(Hashes.of(source, 0, source.length)));
  }

  /** A guess must cost no row, so the second with an id gets {@code ID~2}. */
  private String distinct(String id) {
    int use = uses.addTo(Hashes.of(id), 1);
    return use == 1 ? id : distinct(id + "~" + use);
  }

  private static JsonNode find(ObjectNode fields, String path) {
    if (fields.has(path)) {
      return fields.get(path);
    }
    JsonNode value = fields;
    for (String name : path.split("\\.", -1)) {
      value = value.path(name);
    }
    return value;
  }

  private static boolean isId(JsonNode value) {
    return value.isNumber() || (value.isTextual() && !value.textValue().isEmpty());
  }
}
