package io.evenkeel.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.replication.Condition;
import io.evenkeel.rest.Invalid;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.SourceMerge;
import io.evenkeel.schema.json.StrictJson;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The body of an {@code _update}.
 *
 * @param changes merged into the listing: objects field by field, anything else by replacing it
 * @param script edits the listing instead
 * @param scriptsUpsert whether the script edits the upsert too
 * @param upsert the listing to create if there is none
 * @param shown what of the updated listing to return, if anything
 */
record Update(
    ObjectNode changes,
    @Nullable UpdateScript script,
    boolean scriptsUpsert,
    @Nullable ObjectNode upsert,
    boolean detectsNoop,
    @Nullable SourceFilter shown,
    Condition condition) {
  private static final Set<String> FIELDS =
      Set.of(
          "doc",
          "script",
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
    boolean scripted = body.has("script");
    if (scripted == (changes != null)) {
      throw Invalid.request(
          scripted ? "can't provide both script and doc" : "script or doc is missing");
    }
    if (body.path("if_seq_no").isNull() || body.path("if_primary_term").isNull()) {
      throw Invalid.request("if_seq_no and if_primary_term must not be null");
    }
    var flags = Json.scalars(body);
    if (scripted && flags.flag("doc_as_upsert", false)) {
      throw Invalid.request("doc must be specified if doc_as_upsert is enabled");
    } else if (!scripted) {
      flags.choice("scripted_upsert", "false");
    }
    return new Update(
        changes == null ? Json.object() : changes,
        scripted ? new UpdateScript(ScriptText.of(body.get("script"))) : null,
        flags.flag("scripted_upsert", false),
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
  byte @Nullable [] applyTo(ObjectNode listing, Schema schema) {
    return SourceMerge.merge(listing, changes, schema) || !detectsNoop
        ? StrictJson.bytes(listing)
        : null;
  }

  byte @Nullable [] upsertSource() {
    return upsert == null ? null : StrictJson.bytes(upsert);
  }
}
