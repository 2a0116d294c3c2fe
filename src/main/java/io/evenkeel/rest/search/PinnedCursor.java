package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.pinned.Views;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.runtime.Permit;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Pages through a {@link PinnedView}, in which no listing changes its place. */
final class PinnedCursor implements ScrollCursor {
  private final MatchPages matches;
  private final @Nullable Statistics weights;
  private final Views views;
  private final Permit client;
  private final ObjectNode place;
  private final PinnedView view;

  /**
   * Goes on from a {@link #place}.
   *
   * @param keepAlive null for that of the page before
   */
  PinnedCursor(
      MatchPages matches,
      @Nullable Statistics weights,
      ScrollIds keeper,
      ObjectNode place,
      @Nullable Duration keepAlive,
      Permit client) {
    this.matches = matches;
    this.weights = weights;
    this.client = client;
    this.place = keepAlive == null ? place : place.put("keep", keepAlive.toMillis());
    views = matches.searcher().service().views();
    view =
        new PinnedView(
            place.path("view").asLong(),
            keeper.readStart(place.path("start").asText()),
            Math.clamp(place.path("keep").asLong(), 0, Views.LONGEST_KEEP_ALIVE.toMillis()));
  }

  /** The place before the first page. */
  static ObjectNode origin(ScrollIds keeper, PinnedView view) {
    return Json.object()
        .put("view", view.id())
        .put("start", keeper.spell(view.start()))
        .put("keep", view.keepMillis());
  }

  /** The id of the view that a place is in, if it is one of this class's. */
  static OptionalLong viewOf(JsonNode place) {
    return place.has("view") ? OptionalLong.of(place.get("view").asLong()) : OptionalLong.empty();
  }

  @Override
  public String place() {
    return place.toString();
  }

  @Override
  public SearchResult first() {
    try {
      SearchResult page = search();
      place.put("left", page.merged().total());
      return pass(page);
    } catch (RuntimeException e) {
      views.finish(view); // No client has its id.
      throw e;
    }
  }

  @Override
  public SearchResult next() {
    return pass(search());
  }

  private SearchResult search() {
    return views.search(
        () ->
            matches.page(
                place.get("sort"), weights, each -> each.withPlan(Views.in(view, each.plan()))),
        client);
  }

  private SearchResult pass(SearchResult page) {
    int hits = page.page().size();
    long left = place.path("left").asLong() - hits;
    place.put("left", left);
    if (hits > 0) {
      place.set("sort", ScrollCursor.after(page.page().getLast().hit(), page));
    }
    if (left <= 0 || hits < page.request().size()) {
      views.finish(view);
    }
    return page;
  }
}
