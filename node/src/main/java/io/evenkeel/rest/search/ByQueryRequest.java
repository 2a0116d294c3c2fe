package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.parse.NullOptions;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.document.Destination;
import io.evenkeel.rest.document.WriteEndpoints;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.runtime.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code _delete_by_query}, {@code _update_by_query} or {@code _reindex} as the client stated it.
 *
 * @param destination where a reindex writes; otherwise null
 * @param script what an update does to each match, if anything
 * @param search the body of the search for its pages, which are in order of id
 * @param perSecond the most listings to write in a second, or -1 for no limit
 */
record ByQueryRequest(
    Kind kind,
    IndexExpression indexes,
    @Nullable Destination destination,
    @Nullable UpdateScript script,
    ObjectNode search,
    Map<String, String> queryParameters,
    boolean proceedsOnConflict,
    int maxDocs,
    double perSecond,
    boolean refresh) {
  /** What is done with each match. */
  enum Kind {
    DELETE("_delete_by_query", "delete/byquery"),
    /** Writes it again, perhaps through a script, which indexes it under the current mapping. */
    UPDATE("_update_by_query", "update/byquery"),
    REINDEX("_reindex", "reindex");

    final String endpoint;
    final String action;

    Kind(String endpoint, String action) {
      this.endpoint = endpoint;
      this.action = "indices:data/write/" + action;
    }
  }

  static final List<String> PARAMETERS =
      List.of(
          "conflicts",
          "max_docs",
          "scroll_size",
          "scroll",
          "slices",
          "requests_per_second",
          "request_cache",
          "search_type",
          "search_timeout",
          "stats",
          "pipeline",
          "routing",
          "refresh",
          "timeout",
          "wait_for_active_shards",
          "wait_for_completion");

  private static final int DEFAULT_PAGE = 1_000;

  static ByQueryRequest parse(Kind kind, RestRequest request) {
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields(
        "[" + kind.endpoint + "]",
        body,
        kind == Kind.REINDEX
            ? Set.of("source", "dest", "conflicts", "max_docs")
            : Set.of("query", "conflicts", "max_docs", "size", "_source", "script"));
    if (kind == Kind.DELETE && body.has("script")) {
      throw Invalid.request("a delete by query takes no [script]");
    }
    if (body.path("max_docs").isNull()) {
      throw Invalid.request("[max_docs] is null");
    }
    if ((kind != Kind.UPDATE || body.has("script")) && request.params().has("routing")) {
      throw Invalid.request("[routing] is not supported, since it would not limit what is written");
    }
    Params inBody = Json.scalars(body);
    refuseTwoLimits(inBody, request.params());
    var values = new HashMap<>(inBody.values());
    values.putAll(request.params().values());
    if (kind == Kind.UPDATE && !SourceFilter.parse(body.get("_source")).equals(SourceFilter.ALL)) {
      throw Invalid.request("[_source] is not supported in this context");
    } else if (kind != Kind.REINDEX) {
      if (kind == Kind.DELETE && !body.has("query") && !values.containsKey("q")) {
        throw Invalid.request("query is missing");
      }
      if (body.has("query") && values.containsKey("q")) {
        throw Invalid.request("give [q] or [query], since one would be ignored");
      }
      return parse(kind, IndexExpression.of(request.params()), null, body, values);
    }
    ObjectNode source = body.get("source") instanceof ObjectNode given ? given : Json.object();
    Invalid.refuseUnknownFields("[source]", source, Set.of("index", "query", "size", "_source"));
    JsonNode named = source.path("index");
    List<String> indexes =
        (named.isArray() ? named.valueStream() : Stream.of(named))
            .filter(name -> !name.isMissingNode())
            .flatMap(ByQueryRequest::sourceNames)
            .toList();
    if (indexes.isEmpty()) {
      throw Invalid.request("use _all if you really want to copy from all existing indexes");
    }
    return parse(
        kind,
        IndexExpression.of(indexes),
        Destination.parse(body.path("dest"), SourceFilter.parse(source.get("_source"))),
        source,
        values);
  }

  private static ByQueryRequest parse(
      Kind kind,
      IndexExpression indexes,
      @Nullable Destination destination,
      ObjectNode body,
      Map<String, String> values) {
    String nullClause = NullOptions.first(body.path("query"));
    if (nullClause != null) {
      throw Invalid.request("[" + nullClause + "] is null or empty");
    }
    if (body.hasNonNull("size")) {
      values.putIfAbsent("scroll_size", body.get("size").asText()); // It is a page's, not a limit.
    }
    var params = new Params(values);
    WriteEndpoints.checkIdleParameters(params);
    params.duration("scroll", Duration.ZERO); // Nothing is held between pages.
    params.choice("search_type", "query_then_fetch", "dfs_query_then_fetch");
    // Each page is written to all servers at once, however many slices are asked for.
    if (!params.get("slices", "auto").equals("auto") && params.number("slices", 1) < 1) {
      throw ApiException.badRequest("[slices] must be a positive integer or the string \"auto\"");
    }
    int maxDocs = params.count("max_docs", Integer.MAX_VALUE, Integer.MAX_VALUE);
    int pageSize = params.count("scroll_size", DEFAULT_PAGE, SearchParser.MAX_WINDOW);
    if (pageSize == 0 || Json.scalars(body).count("size", 1, SearchParser.MAX_WINDOW) == 0) {
      throw Invalid.request(
          "[size] and [scroll_size] cannot be [0]. Use [_count] to see how many listings match");
    }
    UpdateScript script =
        body.has("script") ? new UpdateScript(ScriptText.of(body.get("script"))) : null;
    ObjectNode search =
        body.retain("query")
            .put("_source", false)
            .put("sort", "_id")
            .put("size", Math.min(pageSize, maxDocs));
    var queryParameters = new HashMap<>(values);
    queryParameters.keySet().retainAll(SearchParser.QUERY_PARAMETERS);
    return new ByQueryRequest(
        kind,
        indexes,
        destination,
        script,
        search,
        queryParameters,
        params.choice("conflicts", "abort", "proceed").equals("proceed"),
        maxDocs,
        perSecond(params.get("requests_per_second", "-1")),
        params.flag("refresh", false));
  }

  private static Stream<String> sourceNames(JsonNode names) {
    if (!names.isTextual()) {
      throw Invalid.request("[source.index] takes only names, as strings");
    }
    return Stream.of(names.asText().split(",", -1));
  }

  private static void refuseTwoLimits(Params body, Params url) {
    int stated = body.count("max_docs", Integer.MAX_VALUE, Integer.MAX_VALUE);
    int used = url.count("max_docs", stated, Integer.MAX_VALUE);
    if (body.has("max_docs") && used != stated) {
      throw ApiException.badRequest(
          "[max_docs] set to two different values [" + stated + "] and [" + used + "]");
    }
  }

  /** Whether it can change what it matches, and so must keep its order with other writes. */
  boolean changesMatches() {
    return kind == Kind.DELETE || script != null;
  }

  String description() {
    return destination == null
        ? kind.endpoint.substring(1).replace('_', '-') + " " + indexes.parts()
        : "reindex from %s to [%s]".formatted(indexes.parts(), destination.index());
  }

  private static double perSecond(String text) {
    if (!text.matches("-1(\\.0*)?|(?=[0.]*[1-9])\\d{0,12}\\.?\\d{0,17}([eE][-+]?\\d{1,2})?")) {
      throw ApiException.badRequest(
          "[requests_per_second] must be a float greater than 0. Use -1 to disable throttling.");
    }
    return Double.parseDouble(text);
  }
}
