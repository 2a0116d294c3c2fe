package io.evenkeel.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Fields;
import io.evenkeel.replication.Fields.Upsert;
import io.evenkeel.rest.Invalid;
import io.evenkeel.runtime.ApiException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The body of an {@code _update}.
 *
 * @param changes merged into the listing: objects field by field, anything else by replacing it
 * @param upsert the listing to create if there is none
 * @param shown what of the updated listing to return, if anything
 */
record Update(
    ObjectNode changes,
    @Nullable ObjectNode upsert,
    boolean detectsNoop,
    @Nullable SourceFilter shown,
    Condition condition) {
  private static final Set<String> FIELDS =
      Set.of(
          "doc",
          "upsert",
          "doc_as_upsert",
          "detect_noop",
          "_source",
          "scripted_upsert",
          "if_seq_no",
          "if_primary_term");

  static Update parse(ObjectNode body, @Nullable SourceFilter shownByDefault) {
    Invalid.refuseUnknownFields("[UpdateRequest]", body, FIELDS);
    ObjectNode changes = object(body, "doc");
    if (changes == null) {
      throw Invalid.request("script or doc is missing");
    }
    if (body.path("if_seq_no").isNull() || body.path("if_primary_term").isNull()) {
      throw Invalid.request("if_seq_no and if_primary_term must not be null");
    }
    var flags = Json.scalars(body);
    flags.choice("scripted_upsert", "false");
    return new Update(
        changes,
        flags.flag("doc_as_upsert", false) ? changes : object(body, "upsert"),
        flags.flag("detect_noop", true),
        body.has("_source") ? SourceFilter.parse(body.get("_source")) : shownByDefault,
        Action.condition(Action.Type.UPDATE, flags));
  }

  private static @Nullable ObjectNode object(ObjectNode body, String field) {
    JsonNode value = body.get(field);
    if (value != null && !value.isObject()) {
      throw ApiException.badRequest("[UpdateRequest] [" + field + "] must be an object");
    }
    return (ObjectNode) value;
  }

  /**
   * The listing with the changes made, or null if they change nothing and that is to be noticed.
   */
  byte @Nullable [] applyTo(ObjectNode listing) {
    return merge(listing, changes) || !detectsNoop ? toBytes(listing) : null;
  }

  Fields fields() {
    Fields fields = Fields.of(changes);
    return upsert == null
        ? fields
        : fields.upserting(changes.equals(upsert) ? Upsert.THE_SAME : Upsert.ANOTHER);
  }

  /** The same for a listing that exists, but that it leaves those fields as they are. */
  Update without(Fields fields) {
    ObjectNode rest = fields.removedFrom(changes);
    return new Update(rest, changes.equals(upsert) ? rest : upsert, detectsNoop, shown, condition);
  }

  byte @Nullable [] upsertSource() {
    return upsert == null ? null : toBytes(upsert);
  }

  private static boolean merge(ObjectNode target, ObjectNode changes) {
    boolean changed = false;
    for (Map.Entry<String, JsonNode> change : changes.properties()) {
      if (target.get(change.getKey()) instanceof ObjectNode inner
          && change.getValue() instanceof ObjectNode innerChanges) {
        changed |= merge(inner, innerChanges);
      } else {
        changed |= !change.getValue().equals(target.replace(change.getKey(), change.getValue()));
      }
    }
    return changed;
  }

  static byte[] toBytes(ObjectNode listing) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = new DecimalsKept(Json.MAPPER.createGenerator(bytes))) {
      Json.MAPPER.writeTree(json, listing);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Written as a whole number, {@code 1.2345678E7} would map a new field as a long. */
  private static final class DecimalsKept extends JsonGeneratorDelegate {
    DecimalsKept(JsonGenerator json) {
      super(json, false);
    }

    @Override
    public void writeNumber(BigDecimal number) throws IOException {
      super.writeNumber(number.scale() == 0 ? number.setScale(1) : number);
    }
  }
}
