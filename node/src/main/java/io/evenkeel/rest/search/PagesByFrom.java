package io.evenkeel.rest.search;

import io.evenkeel.rest.search.PageNotes.Kind;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.search.SearchResult;
import java.util.function.Supplier;

/**
 * Pages by {@code from} through one search of a point in time. Each listing keeps its position, so
 * one that leaves makes a gap. No page but the last may have one, since clients stop at a short
 * page.
 *
 * <p>The first page is filled up, since a cursor may follow it. It then has listings of the second,
 * so only one of the two may be given. The keepers note which came first, and the other is refused.
 * Every method blocks.
 *
 * @param search its {@link MatchPages#identity}
 * @param byPosition runs the search with gaps
 * @param filled runs it without
 */
record PagesByFrom(
    PageNotes notes,
    long search,
    Supplier<SearchResult> byPosition,
    Supplier<SearchResult> filled) {
  private static final String LEFT =
      "a listing of this point in time was deleted or stopped matching before its page was read, or so many searches have been paged since that this cannot be ruled out";

  SearchResult page() {
    SearchResult page = byPosition.get();
    int from = page.request().from();
    int size = page.request().size();
    long positions = page.merged().total() - from;
    boolean whole = page.page().size() >= Math.min(size, positions);
    if (from == 0 && !whole) {
      requireOnly(Kind.FILLED);
      return filled.get();
    } else if (from > 0 && size > 0 && positions > 0) {
      if (!whole && positions > size) {
        throw refusal(LEFT);
      }
      requireOnly(Kind.PLAIN);
    }
    return page;
  }

  private void requireOnly(Kind kind) {
    // A router of release 0.3.0 fills no page, and neither reads nor leaves a note.
    boolean alone =
        notes.areKept() ? notes.leave(Long.toHexString(search), kind).join() : kind == Kind.PLAIN;
    if (!alone) {
      throw refusal(LEFT);
    }
  }

  static ApiException refusal(String cause) {
    return new ApiException(
        409,
        "search_context_changed_exception",
        cause
            + ", so [from] cannot give a full page without repeats. Go on with [search_after], or open a new point in time");
  }
}
