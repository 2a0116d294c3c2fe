package io.evenkeel.rest.search;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.wire.Hashes;

/**
 * Tells a client that retries a page from one that keeps a scroll's first id, as OpenSearch lets
 * it. That one would read the same page for ever. Each router counts for itself. Thread-safe.
 */
final class RepeatedPages {
  static final int MOST = 8;

  private final Cache<Long, Integer> answers =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  /** Notes that a page with hits is about to go to its client. Throws a 400 if too many have. */
  void count(String scrollId) {
    if (answers.asMap().merge(Hashes.of(scrollId), 1, Integer::sum) > MOST) {
      throw ApiException.badRequest(
          "this [scroll_id] has given the same page %d times. Each page has a new [_scroll_id]: send the newest"
              .formatted(MOST));
    }
  }
}
