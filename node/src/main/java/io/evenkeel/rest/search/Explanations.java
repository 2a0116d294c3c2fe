package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.index.LoneListing;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.explain.Explainer;
import io.evenkeel.query.explain.NodeText;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.RawJson;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.search.Explanation;

/** {@code _explain} and {@code _validate/query}. Every method blocks. */
public record Explanations(Searcher searcher) {
  public List<Route> routes() {
    return List.of(
        Route.blocking("explain", Role.READ, this::explain)
            .on("GET POST", "/{index}/_explain/{id}")
            .params("routing", "preference")
            .params(SearchParser.QUERY_PARAMETERS)
            .params(SourceFilter.PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES),
        Route.blocking("validate_query", Role.READ, this::validate)
            .on("GET POST", "/_validate/query", "/{index}/_validate/query")
            .params("explain", "rewrite", "all_shards")
            .params(SearchParser.QUERY_PARAMETERS)
            .params(IndexExpression.PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES));
  }

  /** The listing is found by a search, so it is the version that searches rank. */
  private RestResponse explain(RestRequest request) {
    Params params = request.params();
    String id = params.require("id");
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("[_explain]", body, Set.of("query"));
    if (!body.has("query") && !params.has("q")) {
      throw Invalid.request("query is missing");
    } else if (body.has("query") && params.has("q")) {
      throw Invalid.request("give either the parameter [q] or a [query] in the body");
    }
    if (Searcher.onlyServers(params, searcher.coordination().map()) != null) {
      throw ApiException.badRequest("[_only_nodes] is not supported in [_explain]");
    }
    searcher.indexes().catchUp();
    String name = params.require("index");
    var _ = searcher.indexes().named(name).join(); // It refuses a name of several indexes.
    byte[] explaining =
        Surrogates.escaped(body.put("explain", true).put("size", 0).toString()).getBytes(UTF_8);
    SearchResponse answer =
        searcher
            .paidBy(request)
            .search(
                new Params(Map.of("index", name)),
                parser -> parser.search(explaining, params.values()).finding(id),
                request.workers())
            .join();
    SearchResult result = requireNonNull(answer.result());
    List<SearchResult.Shown> found = result.page();
    if (!answer.isComplete()) {
      throw Searcher.incomplete(result);
    }
    return RestResponse.object(
        found.isEmpty() ? 404 : 200,
        json -> {
          json.writeStringField("_index", answer.index());
          json.writeStringField("_id", id);
          if (found.isEmpty()) {
            json.writeBooleanField("matched", false);
          } else {
            write(json, result.request(), found.getFirst().listing(), params);
          }
        });
  }

  private static void write(
      JsonGenerator json, SearchRequest search, Listing listing, Params params) throws IOException {
    byte[] source = requireNonNull(listing.source());
    Schema schema = requireNonNull(search.extras()).schema();
    Explainer explainer = requireNonNull(requireNonNull(search.shown().details()).explainer());
    Explanation why =
        LoneListing.explain(
            explainer, listing.id(), schema.analyse(source, listing.mappingVersion()));
    json.writeBooleanField("matched", why.isMatch());
    json.writeFieldName("explanation");
    Explainer.write(why, json);
    if (search.source().enabled() && SourceFilter.PARAMETERS.stream().anyMatch(params::has)) {
      json.writeObjectFieldStart("get");
      json.writeNumberField("_seq_no", listing.seqNo());
      json.writeNumberField("_primary_term", listing.term());
      json.writeBooleanField("found", true);
      RawJson.writeField(json, "_source", search.source().apply(source));
      json.writeEndObject();
    }
  }

  private RestResponse validate(RestRequest request) {
    Params params = request.params();
    boolean rewrites = params.flag("rewrite", false);
    boolean explains = params.flag("explain", false) || rewrites;
    params.flag("all_shards", false); // Each index acts as one shard.
    request.memory().add((long) SearchEndpoints.PARSED_BYTES_PER_BYTE * request.body().length);
    List<OpenIndex> selected = searcher.indexes().selectLatest(IndexExpression.of(params));
    ObjectNode answer = Json.object();
    answer
        .putObject("_shards")
        .put("total", selected.size())
        .put("successful", selected.size())
        .put("failed", 0);
    answer.put("valid", true);
    for (OpenIndex index : selected) {
      ObjectNode verdict =
          explains ? answer.withArrayProperty("explanations").addObject() : Json.object();
      verdict.put("index", index.name());
      try {
        Node query = query(request, index, explains);
        verdict.put("valid", true).put("explanation", new NodeText(index.schema()).of(query));
      } catch (ApiException e) {
        if (e.status() != 400) {
          throw e;
        } else if (e.type().equals("parsing_exception")) { // It would fail in any index.
          ObjectNode malformed = Json.object().put("valid", false);
          return RestResponse.ok(explains ? malformed.put("error", e.reason()) : malformed);
        }
        answer.put("valid", false);
        verdict.put("valid", false).put("error", e.reason());
      }
    }
    return RestResponse.ok(answer);
  }

  /** If it is to be shown, its preliminary searches are run first. */
  private Node query(RestRequest request, OpenIndex index, boolean shown) {
    Function<SearchParser, SearchRequest> parse =
        parser -> parser.query(request.body(), request.params().values());
    long nowMillis = searcher.clock().millis();
    SearchRequest parsed = parse.apply(searcher.parser(index, new NoStatistics(), nowMillis));
    if (!shown || !parsed.awaitsPreliminary()) {
      return parsed.plan().query();
    }
    SearchResult result =
        searcher
            .paidBy(request)
            .search(
                index,
                nowMillis,
                null,
                null,
                parse,
                searcher.service().nowNanos(),
                request.workers())
            .join();
    if (!result.missing().isEmpty()) {
      throw Searcher.incomplete(result);
    }
    return result.request().plan().query();
  }
}
