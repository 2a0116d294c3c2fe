package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.wire.Hashes;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each row its id. No id depends on the row's place in the file, so loading the file again
 * replaces the listings and does not double them.
 */
final class Ids {
  /** Where a row has its id apart from its fields. */
  static final String OWN = "_id";

  /** An id, and whether it comes from a field that was only guessed: see {@link Namesakes}. */
  record Id(String text, boolean guessed) {}

  /** How pandas writes whole numbers once one is missing. */
  private static final Pattern WHOLE_FLOAT = Pattern.compile("(-?\\d+)\\.0");

  private static final Pattern FROM_CONTENT = Pattern.compile("[0-9a-f]{12,16}(~\\d+)?");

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

  private enum Choice {
    NAMED,
    GUESSED,
    CONTENT
  }

  private final @Nullable String field;
  private final Choice choice;
  private final TakenIds ofContent = new TakenIds();
  private Map<String, String> respelled = Map.of();

  private Ids(@Nullable String field, Choice choice) {
    this.field = field;
    this.choice = choice;
  }

  /** Every row must have this field. Of rows with the same value, the last wins. */
  static Ids from(String field) {
    return new Ids(field, Choice.NAMED);
  }

  /** Every row must have an {@code _id}. */
  static Ids own() {
    return new Ids(null, Choice.NAMED);
  }

  /** From the content, whatever id a row has. */
  static Ids ofContent() {
    return new Ids(null, Choice.CONTENT);
  }

  /** From a field that the user did not vouch for, or from the content if its name is empty. */
  static Ids guessed(String field) {
    return new Ids(field.isEmpty() ? null : field, Choice.GUESSED);
  }

  /** Takes the result of {@link RespelledIds#find}, and returns itself. */
  Ids keeping(Map<String, String> formerSpellings) {
    respelled = formerSpellings;
    return this;
  }

  static @Nullable String likeliest(Collection<String> fields) {
    return USUAL_NAMES.stream()
        .flatMap(usual -> fields.stream().filter(field -> isSpellingOf(usual, field)))
        .findFirst()
        .orElse(null);
  }

  static boolean isUsualName(String field) {
    return USUAL_NAMES.stream().anyMatch(usual -> isSpellingOf(usual, field));
  }

  private static boolean isSpellingOf(String usual, String field) {
    return NameWords.of(field).collect(Collectors.joining()).equals(usual) && !field.contains(".");
  }

  @Nullable String guessedField() {
    return choice == Choice.GUESSED ? field : null;
  }

  /** Whether {@link #fromContent} could have made it. One in a million of those is shorter. */
  static boolean mayBeFromContent(String id) {
    return FROM_CONTENT.matcher(id).matches();
  }

  /** Where a row's id is looked for. */
  String source() {
    return choice == Choice.NAMED && field != null ? field : OWN;
  }

  /** What the row itself says, if anything. Call it before the row's values are respelled. */
  @Nullable Id stated(FileRow.Listing row) {
    if (choice == Choice.CONTENT) {
      return null;
    }
    if (field == null || (choice == Choice.GUESSED && row.id() != null)) {
      String own = text(row.id());
      boolean vouchedFor = choice == Choice.NAMED || row.stored() != null;
      return own == null || (!vouchedFor && Values.isPlaceholder(own.strip()))
          ? null
          : new Id(own, false);
    }
    String id = text(find(row.fields(), field));
    if (id == null || Values.isPlaceholder(id.strip())) {
      return null;
    }
    Matcher whole = WHOLE_FLOAT.matcher(id);
    return new Id(
        whole.matches() ? whole.group(1) : respelled.getOrDefault(id, id),
        choice == Choice.GUESSED);
  }

  /** The id that a field of a row or a listing gives, if any. */
  static @Nullable String in(JsonNode fields, String field) {
    Id id =
        fields instanceof ObjectNode object
            ? from(field).stated(new FileRow.Listing(0, object, null))
            : null;
    return id == null ? null : id.text();
  }

  /** Whether the row is refused if it states no id. */
  boolean mustBeStatedBy(FileRow.Listing row) {
    return choice == Choice.NAMED || (choice == Choice.GUESSED && row.id() != null);
  }

  /** Call it in the file's order, with a row that is respelled for its id. */
  String fromContent(ObjectNode fields) {
    return fromContent(ClientJson.bytes(byValue(fields)));
  }

  /** Call it in the file's order. */
  String fromContent(byte[] content) {
    return ofContent.takeFirst(Long.toHexString(Hashes.of(content, 0, content.length)));
  }

  static @Nullable String text(@Nullable JsonNode id) {
    return id != null && isId(id) ? byValue(id).asText() : null;
  }

  /** A copy with each decimal in one spelling, so that 1e3 and 1E+3 give the same id. */
  private static JsonNode byValue(JsonNode value) {
    return switch (value) {
      case ObjectNode object -> {
        ObjectNode copy = object.objectNode();
        object.forEachEntry((name, inner) -> copy.set(name, byValue(inner)));
        yield copy;
      }
      case ArrayNode array ->
          array.arrayNode().addAll(array.valueStream().map(Ids::byValue).toList());
      case DecimalNode number ->
          DecimalNode.valueOf(
              new BigDecimal(number.decimalValue().unscaledValue(), number.decimalValue().scale()));
      default -> value;
    };
  }

  private static JsonNode find(ObjectNode fields, String path) {
    if (fields.has(path)) {
      return fields.get(path);
    }
    JsonNode value = fields;
    for (String name : path.split("\\.", -1)) {
      value = value.has(name) ? value.get(name) : underKeyFor(name, value);
    }
    return value;
  }

  private static JsonNode underKeyFor(String name, JsonNode object) {
    return object
        .propertyStream()
        .filter(field -> FieldNames.of(field.getKey()).equals(name))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(object.path(name));
  }

  private static boolean isId(JsonNode value) {
    return value.isNumber() || (value.isTextual() && !value.textValue().isEmpty());
  }
}
