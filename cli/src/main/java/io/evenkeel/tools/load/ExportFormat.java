package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An export is JSON Lines: the index, then one {@code {"_id", "_version", "_source"}} for each
 * listing and one {@code {"_id", "_version", "_deleted"}} for each deleted id, then their counts,
 * which show that the file is whole. Format 1 has no deleted ids, and only the index's definition.
 */
final class ExportFormat {
  static final String DELETED = "_deleted";

  private static final int VERSION = 2;
  private static final String START = "evenkeel_export";
  private static final String END = "evenkeel_export_listings";
  private static final Set<String> OF_DELETED = Set.of("_id", "_version", "version_type", DELETED);
  private static final Set<String> OF_HIT =
      Set.of(
          "version_type",
          "found",
          "sort",
          "fields",
          "highlight",
          "inner_hits",
          "matched_queries",
          "ignored_field_values");

  /**
   * The index that was exported.
   *
   * @param sharers for each of its aliases, the names of the other indexes that it covered
   */
  record Index(String name, JsonNode definition, JsonNode sharers) {
    private static Index read(JsonNode line) {
      return new Index(line.path("index").asText(), line.path("definition"), line.path("sharers"));
    }

    private ObjectNode addTo(ObjectNode line) {
      line.put("index", name).set("definition", definition);
      return line.set("sharers", sharers);
    }
  }

  private ExportFormat() {}

  static ObjectNode start(Index index) {
    return index.addTo(ClientJson.object().put(START, VERSION));
  }

  /** Takes the index too if it has changed, since the later listings may need its definition. */
  static ObjectNode end(long listings, long deleted, @Nullable Index changed) {
    ObjectNode end = ClientJson.object().put(END, listings).put("deleted", deleted);
    return changed == null ? end : changed.addTo(end);
  }

  /** Whether the object holds a listing or a definition as a cluster spelled it. */
  static boolean isLiteral(ObjectNode json) {
    return json.has("_source") || json.has(START) || json.has(END);
  }

  /**
   * Reads a line of an export or a search hit. Returns null for any other object.
   *
   * @param text the object as the file spells it
   */
  static @Nullable FileRow read(long line, ObjectNode json, Supplier<String> text) {
    FileRow.Version version = version(json);
    if (json.has("_id") && json.get("_source") instanceof ObjectNode source) {
      for (Map.Entry<String, JsonNode> field : json.properties()) {
        if (!field.getKey().startsWith("_") && !OF_HIT.contains(field.getKey())) {
          return new FileRow.Unreadable(
              line, "it has " + Quote.of(field.getKey()) + " beside a _source, which no hit has");
        }
      }
      return version == null && isExternal(json)
          ? new FileRow.Unreadable(line, "its external _version is not a whole number")
          : new FileRow.Listing(
              line,
              source,
              json.get("_id"),
              version,
              Verbatim.member(text.get(), "_source"),
              origin(json),
              null);
    }
    if (version != null
        && json.path(DELETED).booleanValue()
        && json.propertyStream().allMatch(field -> OF_DELETED.contains(field.getKey()))) {
      return new FileRow.Deleted(line, json.path("_id").asText(), version);
    }
    if (json.has(START)) {
      int format = json.get(START).asInt();
      if (format < 1 || format > VERSION) {
        throw new CommandException(
            "This export is not in format 1 or " + VERSION + ", the ones that this release reads.");
      }
      return new FileRow.ExportStart(line, Index.read(json));
    }
    return json.has(END)
        ? new FileRow.ExportEnd(
            line,
            json.get(END).asLong() + json.path("deleted").asLong(),
            json.has("definition") ? Index.read(json) : null)
        : null;
  }

  /** No index has a slash in its name. */
  private static String origin(JsonNode hit) {
    return hit.path("_index").asText()
        + (hit.has("_routing") ? "/" + hit.get("_routing").asText() : "");
  }

  private static FileRow.@Nullable Version version(JsonNode json) {
    JsonNode number = json.path("_version");
    return number.isIntegralNumber() && number.canConvertToLong()
        ? new FileRow.Version(number.longValue(), isExternal(json))
        : null;
  }

  private static boolean isExternal(JsonNode json) {
    return json.path("version_type").asText().equals("external");
  }
}
