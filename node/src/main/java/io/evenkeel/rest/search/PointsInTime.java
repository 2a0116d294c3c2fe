package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.rest.Invalid;
import io.evenkeel.rest.Shards;
import io.evenkeel.rest.index.Fence;
import io.evenkeel.rest.index.IndexExpression;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Points in time: a {@link PinnedView} that any number of searches can name. Its id is a {@link
 * ScrollId} without a search, whose place has the view and the statistics' version. Every method
 * blocks.
 */
public record PointsInTime(Searcher searcher) {
  private static final String PATH = "/_search/point_in_time";
  private static final String KEEP_ALIVE = "keep_alive";
  private static final String STATISTICS = "statistics";
  private static final String TOKEN = "token";
  private static final String ALIASES = "aliases";

  /** Its searches have no order, so the longest time that any of them asks for holds. */
  private static final long TURN = 1;

  public List<Route> routes() {
    return List.of(
        Route.blocking("create_pit", Role.READ, this::create)
            .on("POST", "/{index}" + PATH)
            .params(KEEP_ALIVE, "allow_partial_pit_creation", "preference", "routing")
            .params(IndexExpression.PARAMETERS)
            .body(64 << 10), // The high-level client repeats the parameters there.
        Route.blocking("delete_pit", Role.READ, this::delete).on("DELETE", PATH).body(64 << 10),
        Route.blocking("delete_all_pits", Role.READ, this::deleteAll).on("DELETE", PATH + "/_all"));
  }

  /** Such a search names no index, so no other pays for this look. */
  static boolean isNamedIn(RestRequest request) {
    return !request.params().has("index")
        && new String(request.body(), UTF_8).contains("\"pit\"")
        && request.json().has("pit");
  }

  private RestResponse create(RestRequest request) {
    Params params = request.params();
    params.flag("allow_partial_pit_creation", true); // It is never partial.
    if (!params.has(KEEP_ALIVE)) {
      throw Invalid.request("keep alive not specified");
    }
    long keepMillis = Scrolls.keepAlive(params, KEEP_ALIVE).toMillis();
    refuseSomeServers(params);
    List<OpenIndex> selected = searcher.indexes().selectLatest(IndexExpression.of(params));
    if (selected.size() != 1) {
      throw ApiException.badRequest(
          "a point in time is of exactly one index, and not of " + OpenIndex.names(selected));
    }
    OpenIndex index = selected.getFirst();
    int statistics = searcher.service().weights().newest(index.info()).join().version();
    ObjectNode place = Json.object().put("keep", keepMillis).put(STATISTICS, statistics);
    place.put(ALIASES, hashOf(index.schema().aliasNames()));
    PinnedCursor.noteHistory(searcher.coordination().map(), place);
    scrolls().ids().notes().token().join().ifPresent(token -> place.put(TOKEN, token));
    PinnedView view =
        views()
            .open(
                index.info(),
                request.caller().user(),
                true,
                _ -> true,
                _ -> OptionalLong.of(keepMillis),
                request.permit())
            .view();
    PinnedCursor.write(view, scrolls().ids(), place);
    long nowMillis = searcher.clock().millis();
    var id = ScrollId.ofPointInTime(index, nowMillis, place.toString());
    String text = scrolls().ids().spell(id);
    int servers = searcher.coordination().map().servers().size();
    return RestResponse.object(
        200,
        json -> {
          json.writeStringField("pit_id", text);
          Shards.searched(servers, List.of()).write(json, index.name(), true);
          json.writeNumberField("creation_time", nowMillis);
        });
  }

  private void refuseSomeServers(Params params) {
    if (Searcher.onlyServers(params, searcher.coordination().map()) != null) {
      throw ApiException.badRequest(
          "[_only_nodes] is not supported in a point in time, since listings move");
    }
  }

  /** Answers a {@code _search} whose body has a {@code pit}. */
  RestResponse search(RestRequest request) {
    refuseSomeServers(request.params());
    ObjectNode body = request.json();
    var options = new Options(body.remove("pit"), "pit", "parsing_exception");
    String text = options.text("id");
    Duration asked =
        Scrolls.keepAlive(
            new Params(Map.of(KEEP_ALIVE, options.text(KEEP_ALIVE, "0s"))), KEEP_ALIVE);
    options.finish();
    if (body.hasNonNull("collapse")) {
      throw Invalid.request("[collapse] cannot be used in a point in time");
    }
    ScrollId id = scrolls().ids().read(text);
    ObjectNode place = placeOf(id);
    OpenIndex index = scrolls().filteredIndexOf(id);
    Scrolls.keepUnmappedSorts(body, atStart(index, id).schema());
    var parameters = new HashMap<>(request.params().values());
    parameters.keySet().retainAll(SearchParser.PARAMETERS);
    var notes =
        new PageNotes(
            scrolls().ids().notes(),
            place.has(TOKEN) ? OptionalLong.of(place.get(TOKEN).asLong()) : OptionalLong.empty(),
            PinnedCursor.viewOf(place).orElseThrow(),
            id.nowMillis());
    MatchPages matches =
        new FirstExpansions(notes, request.caller().user())
            .applyTo(
                new MatchPages(
                        searcher.paidBy(request),
                        Purpose.SCROLL,
                        index,
                        id.nowMillis(),
                        body,
                        parameters)
                    .expanded());
    SearchRequest search = SearchEndpoints.reserved(request, matches.check());
    Statistics weights =
        new StartWeights(searcher.service().weights(), place.path(STATISTICS).asInt())
            .of(matches, () -> identity(matches, id));
    long keepMillis =
        Math.clamp(
            place.path("keep").asLong(), asked.toMillis(), Views.LONGEST_KEEP_ALIVE.toMillis());
    PinnedCursor.requireSameHistory(searcher.coordination().map(), place);
    PinnedCursor.requireSameReading(matches, place);
    PinnedView view =
        new ViewUser(request.caller())
            .using(PinnedCursor.read(place, scrolls().ids(), TURN, keepMillis));
    Supplier<SearchResult> filled = () -> page(matches, weights, view, false, request.permit());
    boolean byFrom =
        (body.hasNonNull("from") || parameters.containsKey("from"))
            && search.plan().after().isEmpty();
    SearchResult page =
        byFrom
            ? new PagesByFrom(
                    notes,
                    identity(matches, id),
                    () -> page(matches, weights, view, true, request.permit()),
                    filled)
                .page()
            : filled.get();
    Fence fence = index.fence();
    if (search.from() > 0 && fence != null && fence.hasMovedSince(id.nowMillis())) {
      throw PagesByFrom.refusal("this user's filter has a [now], which has moved on");
    }
    requireSameMeaning(matches, scrolls().requireSameOrder(id, search), id);
    requireSameAliases(matches, place);
    var answer = new SearchResponse(index.name(), page);
    SearchResponse.Style style = SearchResponse.Style.of(request.params());
    request.memory().add(answer.sourceBytes());
    return RestResponse.object(
        200,
        json -> {
          json.writeStringField("pit_id", text);
          answer.writeSearch(json, request.elapsedMillis(), style);
        });
  }

  /** The search has been parsed, so a 400 is of the mapping at the start. */
  private static long identity(MatchPages matches, ScrollId id) {
    try {
      return matches.identity(atStart(matches.index(), id));
    } catch (ApiException e) {
      throw e.status() == 400 ? Scrolls.meaningChanged(id) : e;
    }
  }

  private static OpenIndex atStart(OpenIndex index, ScrollId id) {
    return index.info().mappingVersion() == id.mappingVersion()
        ? index
        : new OpenIndex(
            index.info(), index.schema().asOf(id.mappingVersion()), index.filter(), index.fence());
  }

  private static long hashOf(Iterable<String> aliases) {
    return Hashes.of(String.join(",", MatchPages.sortedAliases(aliases)));
  }

  private static void requireSameAliases(MatchPages matches, ObjectNode place) {
    long now = hashOf(matches.aliases());
    if (place.path(ALIASES).asLong(now) != now && matches.asksForAliases()) {
      throw CursorWeights.lost(
          "this search asks for [_index], and the index's aliases have changed since the point in time began");
    }
  }

  /**
   * Throws a 404 if a field that was mapped since the start changes the matches or their order, or
   * if other analyzers may. Those of the start are no longer known.
   */
  private static void requireSameMeaning(MatchPages matches, OpenIndex now, ScrollId id) {
    if (CursorWeights.reading(now.schema()) != id.reading() && matches.mayAnalyse()) {
      throw Scrolls.meaningChanged(id);
    }
    try {
      if (now.info().mappingVersion() == id.mappingVersion()
          || matches.meaningIn(now) == matches.meaningIn(atStart(now, id))) {
        return;
      }
    } catch (ApiException e) {
      if (e.status() != 400) { // The search has just run, so a 400 is another meaning too.
        throw e;
      }
    }
    throw Scrolls.meaningChanged(id);
  }

  private SearchResult page(
      MatchPages matches,
      @Nullable Statistics weights,
      PinnedView view,
      boolean byPosition,
      Permit client) {
    return views()
        .search(
            () -> matches.page(null, weights, each -> PinnedCursor.in(view, each, byPosition)),
            client);
  }

  private static ObjectNode placeOf(ScrollId id) {
    ObjectNode place = Scrolls.placeOf(id);
    if (!place.has(STATISTICS) || PinnedCursor.viewOf(place).isEmpty()) {
      throw ApiException.badRequest("that is the id of a scroll, and not of a point in time");
    }
    return place;
  }

  private RestResponse delete(RestRequest request) {
    ObjectNode body = request.json();
    Invalid.refuseUnknownFields("[delete_pit]", body, Set.of("pit_id"));
    List<String> ids =
        body.hasNonNull("pit_id")
            ? StrictJson.oneOrMany(body.get("pit_id")).stream().map(JsonNode::asText).toList()
            : List.of();
    if (ids.isEmpty()) {
      throw Invalid.request("no pit ids specified");
    }
    var user = new ViewUser(request.caller());
    var own = new ArrayList<Long>();
    ObjectNode reply = Json.object();
    ArrayNode pits = reply.putArray("pits");
    for (String text : ids) {
      long view = PinnedCursor.viewOf(placeOf(ScrollIds.place(text))).orElseThrow();
      pits.addObject().put("successful", user.controls(view) && own.add(view)).put("pit_id", text);
    }
    views().close(own, true);
    return RestResponse.ok(reply);
  }

  /** Only clients hold ids, so the reply lists none. */
  private RestResponse deleteAll(RestRequest request) {
    new ViewUser(request.caller()).closeAll(views(), true);
    ObjectNode reply = Json.object();
    reply.putArray("pits");
    return RestResponse.ok(reply);
  }

  private Scrolls scrolls() {
    return new Scrolls(searcher);
  }

  private Views views() {
    return searcher.service().views();
  }
}
