package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import org.jspecify.annotations.Nullable;

/**
 * An export is JSON Lines: the index's definition, then one {@code {"_id", "_source"}} for each
 * listing, then their count, which shows that the file is whole.
 */
final class ExportFormat {
  private static final int VERSION = 1;
  private static final String START = "evenkeel_export";
  private static final String END = "evenkeel_export_listings";

  private ExportFormat() {}

  static ObjectNode start(JsonNode definition) {
    return Json.object().put(START, VERSION).set("definition", definition);
  }

  /** Takes the definition too if it has changed, since the later listings may need it. */
  static ObjectNode end(long listings, @Nullable JsonNode changedDefinition) {
    ObjectNode end = Json.object().put(END, listings);
    return changedDefinition == null ? end : end.set("definition", changedDefinition);
  }

  /** Reads a line of an export or a search hit. Returns null for any other object. */
  static @Nullable Row read(long line, ObjectNode json) {
    if (json.has("_id") && json.get("_source") instanceof ObjectNode source) {
      boolean external = json.path("version_type").asText().equals("external");
      Long version = external ? json.path("_version").asLong() : null;
      return new Row.Listing(line, source, json.get("_id"), version);
    }
    if (json.has(START)) {
      if (json.get(START).asInt() != VERSION) {
        throw new CommandException(
            "This export is not in format " + VERSION + ", the only one that this release reads.");
      }
      return new Row.ExportStart(line, json.path("definition"));
    }
    return json.has(END)
        ? new Row.ExportEnd(line, json.get(END).asLong(), json.get("definition"))
        : null;
  }
}
