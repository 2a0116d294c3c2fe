package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Errors;
import io.evenkeel.http.Json;
import io.evenkeel.http.Params;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.pinned.Views;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Circumstances.Purpose;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Extract;
import io.evenkeel.statistics.Statistics;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Scrolls, as {@code search_after} in a {@link PinnedView}, with the search, its terms' weights and
 * the cursor packed into the id. Ties are in order of id, which does not follow the groups. Every
 * method blocks.
 */
public record Scrolls(Searcher searcher) {
  private static final String PATH = "/_search/scroll";

  public List<Route> routes() {
    var repeats = new RepeatedPages();
    return List.of(
        Route.blocking("scroll", Role.READ, request -> next(request, repeats))
            .on("GET POST", PATH, PATH + "/{scroll_id}")
            .params("scroll", "scroll_id")
            .params(SearchResponse.Style.PARAMETERS)
            .body(ScrollId.MAX_BYTES),
        Route.blocking("clear_scroll", Role.READ, this::clear)
            .on("DELETE", PATH, PATH + "/{scroll_id}")
            .params("scroll_id")
            // Some clients send the id of every page, and such a scroll is left to expire.
            .body(ScrollId.MAX_BYTES, "{\"scroll_id\":\"_none\"}"));
  }

  /** Answers a {@code _search} that has the {@code scroll} parameter. */
  RestResponse first(RestRequest request) {
    Params params = request.params();
    Duration keepAlive = keepAlive(params, "scroll");
    if (Searcher.onlyServers(params, searcher.coordination().map()) != null) {
      throw ApiException.badRequest(
          "[_only_nodes] is not supported in a scroll, since listings move");
    }
    if (params.flag("request_cache", false)) {
      throw Invalid.request("[request_cache] cannot be used in a scroll context");
    }
    List<OpenIndex> selected = searcher.indexes().selectLatest(IndexExpression.of(params));
    if (selected.isEmpty()) {
      SearchResponse.Style style = SearchResponse.Style.of(params);
      return RestResponse.object(
          200, json -> SearchResponse.NO_INDEX.writeSearch(json, request.elapsedMillis(), style));
    }
    if (selected.size() > 1) {
      throw ApiException.badRequest(
          "a scroll of several indexes is not supported: " + OpenIndex.names(selected));
    }
    OpenIndex index = selected.getFirst();
    var parameters = new HashMap<>(params.values());
    parameters.keySet().retainAll(SearchParser.PARAMETERS);
    ObjectNode body = request.json();
    var matches =
        new MatchPages(
                searcher.paidBy(request),
                Purpose.SCROLL,
                index,
                searcher.clock().millis(),
                body,
                parameters)
            .expanded();
    List<SortField> sort = SearchEndpoints.reserved(request, check(matches)).sortFields();
    if (sort.stream().noneMatch(field -> field.key() instanceof SortKey.Id)) {
      breakTiesById(body, parameters, sort.isEmpty());
    }
    keepUnmappedSorts(body, index.schema());
    String later = Surrogates.escaped(withoutFacets(body).toString());
    var id =
        new ScrollId(
            index.name(),
            index.id(),
            index.schema().edition(),
            CursorWeights.reading(index.schema()),
            index.info().mappingVersion(),
            matches.meaningIn(index),
            weights(matches),
            matches.nowMillis(),
            later,
            parameters,
            matches.aliasesAskedFor(),
            matches.expansions(),
            index.filter() == null ? null : index.filter().toString(),
            sort.size(),
            0,
            null);
    var cursor =
        new PinnedCursor(
            matches,
            id.statistics(),
            ids(),
            Json.object(),
            keepAlive,
            new ViewUser(request.caller()),
            request.permit());
    SearchResult page = cursor.first();
    return answer(request, id.next(page.merged().total(), cursor.place()), page);
  }

  static Duration keepAlive(Params params, String name) {
    Duration asked = params.duration(name, Duration.ZERO);
    if (asked.compareTo(Views.LONGEST_KEEP_ALIVE) > 0) {
      throw ApiException.badRequest(
          "Keep alive for request (%s) is too large. It must be at most (1d), and counts from each page"
              .formatted(params.get(name, "")));
    }
    return asked;
  }

  private Views views() {
    return searcher.service().views();
  }

  /** The same matches. Suggesters match nothing if they have neither a query nor facets. */
  private static ObjectNode withoutFacets(ObjectNode body) {
    List<String> facets = List.of("aggs", "aggregations");
    ObjectNode later = body.deepCopy().remove(facets);
    if (!body.hasNonNull("query") && facets.stream().anyMatch(body::hasNonNull)) {
      later.putObject("query").putObject("match_all");
    }
    return later;
  }

  private static byte @Nullable [] weights(MatchPages matches) {
    Statistics weights = matches.weights();
    return weights == null ? null : Extract.of(weights, matches::parse);
  }

  private static SearchRequest check(MatchPages matches) {
    SearchRequest search = matches.check();
    String problem = null;
    if (search.size() == 0) {
      problem = "[size] cannot be [0]";
    } else if (search.from() > 0) {
      problem = "using [from] is not allowed";
    } else if (!search.shown().total()) {
      problem = "disabling [track_total_hits] is not allowed";
    } else if (matches.body().has("search_after") || matches.body().has("collapse")) {
      problem = "[search_after] and [collapse] cannot be used";
    }
    if (problem != null) {
      throw Invalid.request(problem + " in a scroll context");
    }
    return search;
  }

  private static void breakTiesById(
      ObjectNode body, Map<String, String> parameters, boolean byScore) {
    if (byScore || parameters.containsKey("sort")) {
      parameters.put("sort", (byScore ? "_score" : parameters.get("sort")) + ",_id");
    } else {
      JsonNode sort = body.get("sort");
      body.set(
          "sort", (sort instanceof ArrayNode keys ? keys : body.arrayNode().add(sort)).add("_id"));
    }
  }

  /**
   * A sort by an unmapped field goes by a name that is never mapped. A write could give the field
   * another type than {@code unmapped_type}, and the cursor would then stand for another place.
   */
  static void keepUnmappedSorts(ObjectNode body, Schema schema) {
    for (JsonNode entry : StrictJson.oneOrMany(body.path("sort"))) {
      if (entry instanceof ObjectNode keys) {
        Map<String, JsonNode> renamed = new LinkedHashMap<>();
        keys.forEachEntry(
            (name, options) -> {
              boolean unmapped = options.has("unmapped_type") && schema.field(name) == null;
              renamed.put(unmapped ? LuceneLayout.ABSENT + "." + name : name, options);
            });
        keys.removeAll().setAll(renamed);
      }
    }
  }

  private RestResponse next(RestRequest request, RepeatedPages repeats) {
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("[scroll]", body, Set.of("scroll", "scroll_id"));
    var values = new HashMap<>(request.params().values());
    values.putAll(Json.scalars(body).values());
    Duration keepAlive =
        values.containsKey("scroll") ? keepAlive(new Params(values), "scroll") : null;
    String text = values.get("scroll_id");
    if (text == null) {
      throw Invalid.request("scrollId is missing");
    }
    ScrollId id = ids().read(text);
    if (id.body().isEmpty()) {
      throw ScrollId.unreadable(); // It is that of a point in time.
    }
    request.memory().add((long) SearchEndpoints.PARSED_BYTES_PER_BYTE * id.body().length());
    var matches =
        new MatchPages(
            searcher.paidBy(request),
            Purpose.SCROLL,
            filteredIndexOf(id),
            id.nowMillis(),
            parse(id.body()),
            id.parameters(),
            id.aliases(),
            id.expansions());
    SearchEndpoints.reserved(request, matches.check());
    ObjectNode place = placeOf(id);
    if (PinnedCursor.viewOf(place).isEmpty()) {
      throw CursorWeights.lost("this scroll began under a release that pinned no view for it");
    }
    var cursor =
        new PinnedCursor(
            matches,
            id.statistics(),
            ids(),
            place,
            keepAlive,
            new ViewUser(request.caller()),
            request.permit());
    SearchResult page = cursor.next();
    OpenIndex index = requireSameOrder(id, matches.check());
    if (index.info().mappingVersion() != id.mappingVersion()
        && matches.meaningIn(index) != id.meaning()) {
      throw meaningChanged(id);
    }
    if (!page.page().isEmpty() && request.permit().state() != Permit.State.ENDED) {
      repeats.count(text);
    }
    return answer(request, id.next(id.total(), cursor.place()), page);
  }

  /**
   * Under another edition or other synonyms, other listings match, with other scores and sort
   * values. Returns the index as it is now.
   */
  OpenIndex requireSameOrder(ScrollId id, SearchRequest search) {
    OpenIndex index = indexOf(id);
    Schema schema = index.schema();
    if ((schema.edition() != id.edition() && !isOfAllById(search))
        || (CursorWeights.reading(schema) != id.reading() && CursorWeights.decideOrder(search))) {
      throw ended(id, "redefined");
    }
    return index;
  }

  OpenIndex filteredIndexOf(ScrollId id) {
    return indexOf(id).withFilter(id.filter() == null ? null : parse(id.filter()));
  }

  /** No definition has a say in such a search. */
  private static boolean isOfAllById(SearchRequest search) {
    Plan plan = search.plan();
    return plan.sort().size() == 1
        && plan.sort().getFirst() instanceof SortKey.Id
        && plan.postFilter() == null
        && Nodes.unscored(plan.query()) instanceof Node.All;
  }

  static ObjectNode placeOf(ScrollId id) {
    return id.after() == null ? Json.object() : parse(id.after());
  }

  private OpenIndex indexOf(ScrollId id) {
    try {
      return searcher.indexes().withId(id.index(), id.indexId());
    } catch (RuntimeException e) {
      ApiException error = Errors.explain(e);
      throw error.status() == 404 ? ended(id, searcher.indexes().howGone()) : error;
    }
  }

  static ApiException meaningChanged(ScrollId id) {
    return ended(id, "given a field or an analyzer that changes what the search means");
  }

  private static ApiException ended(ScrollId id, String how) {
    return CursorWeights.lost(
        "the index [" + id.index() + "] of this scroll or point in time has been " + how);
  }

  ScrollIds ids() {
    return new ScrollIds(searcher.service().weights().notes());
  }

  private RestResponse answer(RestRequest request, ScrollId id, SearchResult page) {
    SearchResponse.Style style = SearchResponse.Style.of(request.params());
    String nextId = ids().spell(id);
    var answer =
        new SearchResponse(
            id.index(), page, new SearchResponse.Scrolled(id.total(), id.shownSorts()), List.of());
    request.memory().add(answer.sourceBytes());
    return RestResponse.object(
        200,
        json -> {
          json.writeStringField("_scroll_id", nextId);
          answer.writeSearch(json, request.elapsedMillis(), style);
        });
  }

  private RestResponse clear(RestRequest request) {
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("[clear_scroll]", body, Set.of("scroll_id"));
    JsonNode given = body.path("scroll_id");
    List<String> ids =
        given.isArray()
            ? given.valueStream().map(JsonNode::asText).toList()
            : given.isTextual() ? List.of(given.asText()) : request.params().list("scroll_id");
    if (ids.isEmpty()) {
      throw Invalid.request("no scroll ids specified");
    }
    var user = new ViewUser(request.caller());
    List<Long> own =
        ids.stream()
            .flatMapToLong(Scrolls::viewIn)
            .filter(user::controls)
            .distinct()
            .boxed()
            .toList();
    int freed = own.isEmpty() ? 0 : views().close(own, false);
    freed += ids.contains("_all") ? user.closeAll(views(), false) : 0;
    return RestResponse.ok(Json.object().put("succeeded", true).put("num_freed", freed));
  }

  /** An id that names no view has nothing to free. */
  private static LongStream viewIn(String text) {
    try {
      return PinnedCursor.viewOf(placeOf(ScrollIds.place(text))).stream();
    } catch (ApiException _) {
      return LongStream.empty();
    }
  }

  private static ObjectNode parse(String json) {
    return Json.parseObject(json.getBytes(UTF_8));
  }
}
