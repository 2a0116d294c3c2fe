package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Rollbacks;
import io.evenkeel.pinned.Views;
import io.evenkeel.query.Extras;
import io.evenkeel.query.ScoreBasis;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.result.Hit;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a {@link PinnedView}, in which no listing changes its place.
 *
 * @param state all that the next request needs, which each page changes. It is empty at first
 * @param keepAlive null for that of the page before
 */
record PinnedCursor(
    MatchPages matches,
    @Nullable Statistics weights,
    ScrollIds keeper,
    ObjectNode state,
    @Nullable Duration keepAlive,
    ViewUser user,
    Permit client) {
  private static final String ACCEPTED = "accepted";
  private static final String LEVEL = "level";

  /** The id of the view that a place is in, if it names one. */
  static OptionalLong viewOf(JsonNode place) {
    return place.has("view") ? OptionalLong.of(place.get("view").asLong()) : OptionalLong.empty();
  }

  /** All that the next request needs of it, as JSON. */
  String place() {
    return state.toString();
  }

  SearchResult first() {
    if (map().featureLevel() < ScoreBasis.RESPELLING_LEVEL && matches.check().basis().respells()) {
      throw ApiException.blocked(
          "a router of the release before would read the last word of this scroll's search otherwise. Finish the upgrade");
    }
    noteHistory(map(), state);
    Views.Opened<SearchResult> opened =
        views()
            .open(
                matches.index().info(), user.name(), false, this::search, this::passFirst, client);
    write(opened.view(), keeper, state);
    return opened.first();
  }

  /** Moves past the first page, and gives the view's keep-alive if more hits may follow. */
  private OptionalLong passFirst(SearchResult page) {
    state.put("left", page.merged().total());
    return pass(page) ? OptionalLong.of(keepMillis()) : OptionalLong.empty();
  }

  /** Only the last page is short. */
  SearchResult next() {
    if (state.path("left").asLong() <= 0) { // The closing page needs no view.
      return matches.page(null, weights, each -> each.withPlan(each.plan().within(Node.NONE)));
    }
    requireSameHistory(map(), state);
    requireSameReading(matches, state);
    PinnedView view = user.using(read(state, keeper, state.path("turn").asLong(), keepMillis()));
    SearchResult page = views().search(() -> search(view), client);
    if (!pass(page) && user.controls(view.id())) {
      views().release(matches.index().id(), view);
    }
    return page;
  }

  /** Call it before the place's view is opened. */
  static void noteHistory(ClusterMap map, ObjectNode place) {
    place.put(ACCEPTED, Rollbacks.acceptedMillis(map)).put(LEVEL, map.featureLevel());
  }

  /** Throws a 404 if a router of an earlier release may have given a page in another order. */
  static void requireSameReading(MatchPages matches, JsonNode place) {
    if (place.path(LEVEL).asInt() < ScoreBasis.RESPELLING_LEVEL
        && matches.check().basis().respells()) {
      throw CursorWeights.lost(
          "this scroll or point in time began before the end of an upgrade that changes how the last word of its search is read");
    }
  }

  /** A group that has lost writes uses their sequence numbers again, for other writes. */
  static void requireSameHistory(ClusterMap map, JsonNode place) {
    if (Rollbacks.acceptedMillis(map) > place.path(ACCEPTED).asLong()) {
      throw CursorWeights.lost(
          "an operator has given up on lost writes since this scroll or point in time began");
    }
  }

  /** Puts a sealed view in a place. */
  static void write(PinnedView view, ScrollIds keeper, ObjectNode place) {
    place
        .put("view", view.id())
        .put("start", keeper.spell(view.start()))
        .put("seal", keeper.spell(plus(view.seal(), -1, view.start())));
  }

  static PinnedView read(JsonNode place, ScrollIds keeper, long turn, long keepMillis) {
    Checkpoint start = keeper.readStart(place.path("start").asText());
    Checkpoint seal = plus(keeper.readStart(place.path("seal").asText()), 1, start);
    return new PinnedView(place.path("view").asLong(), start, seal, turn, keepMillis);
  }

  /** The seal is spelled as its distance from the start, which is mostly nothing. */
  private static Checkpoint plus(@Nullable Checkpoint point, int sign, Checkpoint start) {
    long[] sum = new long[start.nextSeqNos().length];
    if (point == null || point.nextSeqNos().length != sum.length) {
      throw ScrollId.unreadable();
    }
    Arrays.setAll(sum, group -> point.nextSeqNos()[group] + sign * start.nextSeqNos()[group]);
    return new Checkpoint(start.founded(), sum);
  }

  private long keepMillis() {
    long millis = keepAlive == null ? state.path("keep").asLong() : keepAlive.toMillis();
    return Math.clamp(millis, 0, Views.LONGEST_KEEP_ALIVE.toMillis());
  }

  private ClusterMap map() {
    return matches.searcher().coordination().map();
  }

  private Views views() {
    return matches.searcher().service().views();
  }

  private SearchResult search(PinnedView view) {
    return matches.page(state.get("sort"), weights, each -> in(view, each, false));
  }

  /**
   * Its preliminary searches leave out newer listings too, or they would find keys that it lacks.
   */
  static SearchRequest in(PinnedView view, SearchRequest search, boolean byPosition) {
    Extras extras = search.extras();
    return search
        .withPlan(Views.in(view, search.plan(), byPosition))
        .withExtras(extras == null ? null : extras.within(new Node.Before(view.start(), false)));
  }

  /** Moves past a page, and says whether more hits may follow. */
  private boolean pass(SearchResult page) {
    int hits = page.page().size();
    long left = hits < page.request().size() ? 0 : state.path("left").asLong() - hits;
    state.put("left", left).put("keep", keepMillis()).put("turn", state.path("turn").asLong() + 1);
    if (hits > 0) {
      state.set("sort", afterLast(page));
    }
    return left > 0;
  }

  /** The last hit's sort values, as {@code search_after} takes them. */
  private static ArrayNode afterLast(SearchResult page) {
    Hit last = page.page().getLast().hit();
    List<SortField> fields = page.request().sortFields();
    ArrayNode values = Json.object().arrayNode();
    for (int i = 0; i < fields.size(); i++) {
      values.add(fields.get(i).writer().apply(last.sort().get(i)));
    }
    return values;
  }
}
