package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.StrictJson;

/**
 * All of a search but its query, which most of a site's searches have in common. It is read as a
 * search for nothing, and no part of it rests on the query, the time or the statistics.
 *
 * @param json which must not be changed
 */
record Template(ObjectNode json, SearchRequest request) {
  /** Whether nothing but the query decides the hits and their scores. */
  boolean leavesHitsToQuery() {
    return !json.has("post_filter") && !json.has("rescore") && !json.has("min_score");
  }

  ObjectNode with(JsonNode query) {
    ObjectNode whole = StrictJson.newObject();
    whole.setAll(json);
    return whole.set("query", query);
  }
}
