package io.evenkeel.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.http.Errors;
import io.evenkeel.http.JsonBody;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.rest.Limits;
import io.evenkeel.rest.Traffic;
import io.evenkeel.runtime.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** {@code _search}, {@code _count} and {@code _msearch}. */
public final class Searches {
  /** So that one {@code _msearch} does not look like an overload. */
  private static final int SEARCHES_AT_ONCE = 64;

  private final Searcher searcher;
  private final Traffic traffic;

  public Searches(Searcher searcher, Traffic traffic) {
    this.searcher = searcher;
    this.traffic = traffic;
  }

  public List<Route> routes() {
    return List.of(
        Route.of("search", Role.READ, this::search)
            .on("GET POST", "/_search", "/{index}/_search")
            .params(Searcher.PARAMETERS)
            .params(Answer.Style.PARAMETERS)
            .params(SearchParser.PARAMETERS)
            .params(SearchParser.QUERY_PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES),
        Route.of("count", Role.READ, this::count)
            .on("GET POST", "/_count", "/{index}/_count")
            .params(Searcher.PARAMETERS)
            .params(SearchParser.QUERY_PARAMETERS)
            .body(SearchParser.MAX_BODY_BYTES),
        Route.blocking("msearch", Role.READ, this::multiSearch)
            .on("GET POST", "/_msearch", "/{index}/_msearch")
            .params(Searcher.PARAMETERS)
            .params(Answer.Style.PARAMETERS)
            .params("max_concurrent_searches")
            .body(Limits.MULTI_SEARCH_BYTES));
  }

  private CompletableFuture<RestResponse> search(RestRequest request) {
    Params params = request.params();
    Answer.Style style = Answer.Style.of(params);
    return run(request, params, parser -> parser.search(request.body(), params.values()))
        .thenApply(
            answer ->
                RestResponse.object(
                    200, json -> answer.writeSearch(json, request.elapsedMillis(), style)));
  }

  private CompletableFuture<RestResponse> count(RestRequest request) {
    Params params = request.params();
    return run(request, params, parser -> parser.count(request.body(), params.values()))
        .thenApply(answer -> RestResponse.object(200, answer::writeCount));
  }

  private RestResponse multiSearch(RestRequest request) {
    Answer.Style style = Answer.Style.of(request.params());
    int atOnce =
        Math.clamp(
            request.params().number("max_concurrent_searches", SEARCHES_AT_ONCE),
            1,
            SEARCHES_AT_ONCE);
    List<JsonBody> items =
        MultiSearch.parse(request).stream()
            .gather(Gatherers.windowFixed(atOnce))
            .flatMap(
                window ->
                    Futures.all(window.stream().map(item -> runItem(request, item, style)).toList())
                        .join()
                        .stream())
            .toList();
    return RestResponse.object(
        200,
        json -> {
          json.writeNumberField("took", request.elapsedMillis());
          json.writeArrayFieldStart("responses");
          for (JsonBody item : items) {
            item.writeTo(json);
          }
          json.writeEndArray();
        });
  }

  private CompletableFuture<JsonBody> runItem(
      RestRequest request, MultiSearch.Item item, Answer.Style style) {
    return run(request, item.params(), parser -> parser.search(item.body().toArray(), Map.of()))
        .<JsonBody>thenApply(
            answer -> {
              long tookMillis = request.elapsedMillis();
              return json -> writeItem(json, answer, tookMillis, style);
            })
        .exceptionally(failure -> json -> Errors.write(json, Errors.explain(failure)));
  }

  private static void writeItem(
      JsonGenerator json, Answer answer, long tookMillis, Answer.Style style) throws IOException {
    json.writeStartObject();
    answer.writeSearch(json, tookMillis, style);
    json.writeNumberField("status", 200);
    json.writeEndObject();
  }

  private CompletableFuture<Answer> run(
      RestRequest request, Params params, Function<SearchParser, SearchRequest> parse) {
    return Futures.attempt(() -> searcher.search(params, parse, request.home()))
        .whenComplete(
            (answer, _) -> {
              int complete = answer != null && answer.isComplete() ? 1 : 0;
              traffic.record(complete, 1 - complete, request.startNanos());
            });
  }
}
