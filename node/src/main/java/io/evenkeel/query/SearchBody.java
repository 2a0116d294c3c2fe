package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the JSON of a search, with what its URL parameters stand for put in. */
final class SearchBody {
  /** URL parameters that stand for the body's field of the same name. */
  static final Set<String> PLAIN_PARAMETERS =
      Set.of(
          "from",
          "size",
          "timeout",
          "track_total_hits",
          "track_scores",
          "version",
          "seq_no_primary_term",
          "explain",
          "search_pipeline");

  /** The same for lists, whose entries have commas between them. */
  static final Set<String> LIST_PARAMETERS = Set.of("stored_fields", "docvalue_fields");

  /** As in OpenSearch, these count as absent if they have no value. */
  private static final Set<String> FLAGS = Set.of("version", "seq_no_primary_term", "explain");

  private SearchBody() {}

  static ObjectNode ofSearch(byte[] body, Map<String, String> parameters) {
    ObjectNode json = withQuery(read(body), parameters);
    parameters.forEach(
        (name, value) -> {
          if (name.equals("track_scores") && value.isEmpty()) {
            json.put(name, true);
          } else if (PLAIN_PARAMETERS.contains(name)) {
            if (!value.isEmpty() || !FLAGS.contains(name)) {
              json.put(name, value);
            }
          } else if (name.equals("stored_fields")) {
            Stream.of(value.split(",", -1)).forEach(json.putArray(name)::add);
          } else if (name.equals("docvalue_fields")) {
            Stream.of(value.split(",", -1)).forEach(asArray(json, name)::add);
          } else if (name.equals("sort")) {
            asArray(json, name).addAll(sortParameter(value));
          }
        });
    return json;
  }

  /** Makes an array of what the body has under a name, to add to. */
  private static ArrayNode asArray(ObjectNode json, String name) {
    JsonNode given = json.get(name);
    ArrayNode all = json.putArray(name);
    return given == null || given.isNull() ? all : all.addAll(StrictJson.oneOrMany(given));
  }

  private static ArrayNode sortParameter(String text) {
    ArrayNode sort = StrictJson.MAPPER.createArrayNode();
    for (String entry : text.split(",", -1)) {
      int colon = entry.lastIndexOf(':');
      if (colon < 0) {
        sort.add(entry);
      } else {
        sort.addObject().put(entry.substring(0, colon), entry.substring(colon + 1));
      }
    }
    return sort;
  }

  /** Of the parameters, it heeds only those that make a query. */
  static ObjectNode ofQuery(byte[] body, Map<String, String> parameters) {
    ObjectNode json = read(body);
    if (json.has("query") && parameters.containsKey("q")) {
      throw ApiException.badRequest("give either the parameter [q] or a [query] in the body");
    }
    return withQuery(json, parameters);
  }

  private static ObjectNode read(byte[] body) {
    if (body.length > SearchParser.MAX_BODY_BYTES) {
      throw ApiException.badRequest(
          "a search body is limited to " + SearchParser.MAX_BODY_BYTES + " bytes");
    }
    ObjectNode json = StrictJson.body(body, "parsing_exception");
    if (json.path("query").isNull()) {
      throw new ApiException(400, "parsing_exception", "[query] is null");
    }
    return json;
  }

  private static ObjectNode withQuery(ObjectNode json, Map<String, String> parameters) {
    if (!Collections.disjoint(SearchParser.QUERY_PARAMETERS, parameters.keySet())) {
      json.putObject("query")
          .putObject("query_string")
          .put("query", parameters.get("q"))
          .put("default_field", parameters.get("df"))
          .put("default_operator", parameters.get("default_operator"))
          .put("lenient", parameters.get("lenient"));
    }
    return json;
  }
}
