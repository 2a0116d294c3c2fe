package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.query.SearchParser;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.document.Writes;
import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A {@code _delete_by_query} or {@code _update_by_query} as the client stated it.
 *
 * @param deletes false if it writes each match again, which indexes it under the current mapping
 * @param search the body of the search for its pages, which are in order of id
 * @param perSecond the most listings to write in a second, or -1 for no limit
 */
record ByQueryRequest(
    boolean deletes,
    String indexes,
    ObjectNode search,
    Map<String, String> queryParameters,
    boolean proceedsOnConflict,
    int maxDocs,
    double perSecond,
    boolean refresh) {
  static final List<String> PARAMETERS =
      List.of(
          "conflicts",
          "max_docs",
          "scroll_size",
          "scroll",
          "slices",
          "requests_per_second",
          "refresh",
          "timeout",
          "wait_for_active_shards",
          "wait_for_completion");

  private static final int DEFAULT_PAGE = 1_000;

  static ByQueryRequest parse(boolean deletes, RestRequest request) {
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields(
        deletes ? "[_delete_by_query]" : "[_update_by_query]",
        body,
        Set.of("query", "conflicts", "max_docs"));
    var values = new HashMap<>(Json.scalars(body).values());
    values.putAll(request.params().values());
    var params = new Params(values);
    if (deletes && !body.has("query") && !params.has("q")) {
      throw Invalid.request("query is missing");
    }
    Writes.checkIdleParameters(params);
    params.duration("scroll", Duration.ZERO); // Nothing is held between pages.
    params.choice("slices", "1", "auto"); // Each page is written to all servers at once anyway.
    int maxDocs = params.count("max_docs", Integer.MAX_VALUE, Integer.MAX_VALUE);
    int pageSize = Math.max(1, params.count("scroll_size", DEFAULT_PAGE, SearchParser.MAX_WINDOW));
    ObjectNode search =
        body.retain("query")
            .put("_source", false)
            .put("sort", "_id")
            .put("size", Math.min(pageSize, maxDocs));
    var queryParameters = new HashMap<>(values);
    queryParameters.keySet().retainAll(SearchParser.QUERY_PARAMETERS);
    return new ByQueryRequest(
        deletes,
        params.require("index"),
        search,
        queryParameters,
        params.choice("conflicts", "abort", "proceed").equals("proceed"),
        maxDocs,
        perSecond(params.get("requests_per_second", "-1")),
        params.flag("refresh", false));
  }

  private static double perSecond(String text) {
    if (!text.matches("-1(\\.0*)?|(?=.*[1-9])\\d{0,12}\\.?\\d{0,6}")) {
      throw ApiException.badRequest(
          "[requests_per_second] must be a float greater than 0. Use -1 to disable throttling.");
    }
    return Double.parseDouble(text);
  }
}
