package io.evenkeel.rest.search;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.KeptNotes;
import java.util.Arrays;
import java.util.OptionalLong;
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
 * @param token the {@link KeptNotes#token} at the start of the point in time
 * @param key names the point in time and the search
 * @param byPosition runs the search with gaps
 * @param filled runs it without
 */
record PagesByFrom(
    KeptNotes notes,
    OptionalLong token,
    long startMillis,
    String key,
    Supplier<SearchResult> byPosition,
    Supplier<SearchResult> filled) {
  private static final byte[] FILLED = {1};
  private static final byte[] LATER = {2};
  private static final String LEFT =
      "a listing of this point in time was deleted or stopped matching before its page was read, or so many searches have been paged since that this cannot be ruled out";

  SearchResult page() {
    SearchResult page = byPosition.get();
    int from = page.request().from();
    int size = page.request().size();
    long positions = page.merged().total() - from;
    boolean whole = page.page().size() >= Math.min(size, positions);
    if (from == 0 && !whole) {
      requireOnly(FILLED);
      return filled.get();
    } else if (from > 0 && positions > 0) {
      if (!whole && positions > size) {
        throw refusal(LEFT);
      }
      requireOnly(LATER);
    }
    return page;
  }

  private void requireOnly(byte[] kind) {
    if (token.isEmpty()) {
      // A router of release 0.3.0 may give other pages, and neither reads nor leaves a note.
      if (Arrays.equals(kind, FILLED)) {
        throw refusal(LEFT);
      }
      return;
    }
    switch (notes.rememberUnder(token.getAsLong(), key, startMillis, kind).join()) {
      case KEPT -> {}
      case KEY_TAKEN -> throw refusal(LEFT);
      case NO_KEEPER ->
          throw ApiException.unanswered(
              "no server that knows which pages of this point in time were read has answered, so [from] might repeat listings. Try again, or go on with [search_after]");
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
