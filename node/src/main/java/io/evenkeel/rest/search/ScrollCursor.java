package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.http.Json;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.result.Hit;
import io.evenkeel.search.SearchResult;
import java.util.List;

/** Chooses the hits of a scroll's next page. Confined to one request's thread, which it blocks. */
sealed interface ScrollCursor permits PinnedCursor, UnpinnedCursor {
  SearchResult first();

  /** Only the last page is short. */
  SearchResult next();

  /** All that the next request needs of it, as JSON. */
  String place();

  /** A hit's sort values, as {@code search_after} takes them. */
  static ArrayNode after(Hit hit, SearchResult from) {
    List<SortField> fields = from.request().sortFields();
    ArrayNode values = Json.object().arrayNode();
    for (int i = 0; i < fields.size(); i++) {
      values.add(fields.get(i).writer().apply(hit.sort().get(i)));
    }
    return values;
  }
}
