package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nulls, empty field names and empty choices in a query. Each can match other listings
 * than were meant, which a write by query must not risk.
 */
public final class NullOptions {
  private static final Set<String> BOUNDS = Set.of("from", "to", "gt", "gte", "lt", "lte");

  /** These decide no match. */
  private static final Set<String> HARMLESS = Set.of("boost", "_name");

  private NullOptions() {}

  /**
   * The name of an option that is null or empty, if any is. Clients write a range's one open end
   * so.
   */
  public static @Nullable String first(JsonNode query) {
    return first("query", query);
  }

  private static @Nullable String first(String name, JsonNode json) {
    if (json.isNull()) {
      return HARMLESS.contains(name) ? null : name;
    } else if (json.has("")
        || (name.equals("exists") && "".equals(json.path("field").textValue()))) {
      return "field";
    } else if (name.equals("dis_max") && json.has("queries") && json.get("queries").isEmpty()) {
      return "queries";
    } else if (name.equals("wrapper") && json.path("query").isTextual()) {
      return firstWrapped(json.get("query").asText());
    } else if (json.isArray()) {
      for (JsonNode item : json) {
        String found = first(name, item);
        if (found != null) {
          return found;
        }
      }
    }
    boolean bounded = BOUNDS.stream().anyMatch(json::hasNonNull);
    for (Map.Entry<String, JsonNode> option : json.properties()) {
      String key = option.getKey();
      boolean data =
          (key.equals("doc") && (name.equals("like") || name.equals("unlike")))
              || (key.equals("params") && name.endsWith("script") && option.getValue().isObject());
      String found =
          data || (bounded && BOUNDS.contains(key) && option.getValue().isNull())
              ? null
              : first(key, option.getValue());
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static @Nullable String firstWrapped(String base64) {
    try {
      return first(QueryParser.unwrapped(base64));
    } catch (IllegalArgumentException | ApiException _) {
      return null; // It is a field of that name, or else the parser refuses it.
    }
  }
}
