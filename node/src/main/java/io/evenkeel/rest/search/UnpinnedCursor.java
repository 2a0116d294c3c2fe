package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.query.result.Hit;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cursor of a scroll that began below {@link PinnedView#LEVEL}, when servers keep no views. It
 * goes by current sort values, so an edit that changes those can put a listing on two pages or on
 * none. The release before reads and writes the same places.
 *
 * <p>Many clients stop once they have read as many hits as the first page's total, so every
 * <em>untouched</em> match, one that has not been written since, must be among those. An edited
 * listing may be one that the total did not count. So it is shown in its place while that leaves
 * room for the untouched ones, and is otherwise <em>deferred</em> to the end.
 */
final class UnpinnedCursor implements ScrollCursor {
  private static final int PEEKED_AT_ONCE = 1000;

  private final @Nullable String start;
  private final ScrollMatches matches;
  private final DeferredIds deferred;
  private @Nullable JsonNode after;

  /** How many more hits reach the total. */
  private long left;

  /** No more untouched matches than this follow the cursor. They can only become fewer. */
  private long untouched;

  /** Goes on from a {@link #place}. */
  UnpinnedCursor(
      MatchPages pages, @Nullable Statistics weights, ScrollIds keeper, ObjectNode place) {
    start = place.path("start").textValue();
    matches = new ScrollMatches(pages, weights, start == null ? null : keeper.readStart(start));
    deferred = new DeferredIds(keeper, place.path("deferred"));
    after = place.get("sort");
    left = place.path("left").asLong();
    untouched = place.path("untouched").asLong();
  }

  /** The place before the first page. */
  static ObjectNode origin(ScrollIds keeper, @Nullable Checkpoint start) {
    return Json.object().put("start", start == null ? null : keeper.spell(start));
  }

  @Override
  public String place() {
    ObjectNode place =
        Json.object().put("start", start).put("left", left).put("untouched", untouched);
    if (after != null) {
      place.set("sort", after);
    }
    if (!deferred.isEmpty()) {
      place.set("deferred", deferred.top());
    }
    return place.toString();
  }

  @Override
  public SearchResult first() {
    SearchResult page = matches.page(null);
    untouched = page.merged().total() - page.page().size();
    left = page.merged().total();
    return pass(page);
  }

  @Override
  public SearchResult next() {
    SearchResult page = matches.page(after);
    int size = page.request().size();
    int found = page.page().size();
    long own = page.page().stream().filter(each -> matches.isUntouched(each.hit())).count();
    if ((found == size || deferred.isEmpty()) && (own == found || fits(found - own, untouched))) {
      untouched -= own;
      return pass(page);
    }
    if (untouched > 0) {
      untouched = matches.countUntouched(after);
    }
    // An edit can move a listing ahead of the cursor after it was chosen or deferred.
    var hits = new LinkedHashMap<String, SearchResult.Shown>();
    while (hits.size() < size) {
      List<String> ids = choose(size - hits.size());
      ids = ids.isEmpty() ? deferred.take(size - hits.size()).reversed() : ids;
      if (ids.isEmpty()) {
        break;
      }
      // In the order of choosing, so that a later edit pushes no untouched one past the total.
      var still = new HashMap<String, SearchResult.Shown>();
      matches.withIds(ids).page().forEach(each -> still.put(each.hit().id(), each));
      ids.forEach(id -> hits.computeIfAbsent(id, still::get));
    }
    left -= hits.size();
    return page.withPage(List.copyOf(hits.values()));
  }

  private boolean fits(long hits, long untouchedAfterThem) {
    return untouchedAfterThem <= 0 || hits + untouchedAfterThem <= left;
  }

  private SearchResult pass(SearchResult page) {
    left -= page.page().size();
    if (!page.page().isEmpty()) {
      after = ScrollCursor.after(page.page().getLast().hit(), page);
    }
    return page;
  }

  /** Moves on until it has passed that many ids that are to be shown now, or all the matches. */
  private List<String> choose(int count) {
    var ids = new ArrayList<String>();
    while (true) {
      SearchResult ahead = matches.peek(after, PEEKED_AT_ONCE);
      for (Hit hit : ahead.merged().hits()) {
        if (matches.isUntouched(hit)) {
          untouched--;
          ids.add(hit.id());
        } else if (fits(ids.size() + 1, untouched)) {
          ids.add(hit.id());
        } else {
          deferred.add(hit.id());
        }
        after = ScrollCursor.after(hit, ahead);
        if (ids.size() == count) {
          return ids;
        }
      }
      if (ahead.merged().hits().size() < PEEKED_AT_ONCE) {
        return ids;
      }
    }
  }
}
