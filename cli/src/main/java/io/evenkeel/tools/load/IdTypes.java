package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The type that each field had when it first went into an id from content, kept in the index's
 * {@code _meta}. Rows are always hashed by these, so a later change of a type changes no id.
 */
final class IdTypes {
  private static final String KEY = "evenkeel_id_types";

  private IdTypes() {}

  static Map<String, String> of(JsonNode definition) {
    var types = new LinkedHashMap<String, String>();
    definition
        .at("/mappings/_meta/" + KEY)
        .forEachEntry((path, type) -> types.put(path, type.asText()));
    return types;
  }

  /** Takes them out of a copy of the mappings' own keys, since they define nothing. */
  static void removeFrom(ObjectNode mappings) {
    if (mappings.get("_meta") instanceof ObjectNode meta) {
      ObjectNode rest = meta.deepCopy().without(KEY);
      if (rest.isEmpty()) {
        mappings.remove("_meta");
      } else {
        mappings.set("_meta", rest);
      }
    }
  }

  /**
   * Adds the fields that the index has no record of. Only the admin can, and without the record a
   * change of type makes a later load ask, so a refusal is only noted.
   */
  static void record(TargetIndex target, Map<String, String> types) {
    Definitions.Found index = types.isEmpty() ? null : target.find();
    if (index == null || of(index.definition()).keySet().containsAll(types.keySet())) {
      return;
    }
    ObjectNode mappings = ClientJson.object();
    ObjectNode meta = mappings.putObject("_meta");
    index.definition().at("/mappings/_meta").forEachEntry(meta::set);
    ObjectNode all = meta.putObject(KEY);
    types.forEach(all::put);
    of(index.definition()).forEach(all::put);
    Response reply =
        new Retry().send(target.client(), Request.put(target.path() + "/_mapping", mappings));
    if (!reply.ok()) {
      System.out.printf(
          "Note: the ids will not outlast a change of type, since the types could not be recorded (%s).%n",
          reply.reason());
    }
  }
}
