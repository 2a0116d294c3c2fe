package io.evenkeel.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.schema.Schema;
import io.evenkeel.wire.Hashes;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Requests parsed lately under one version of the statistics. A new one replaces whichever shares
 * its slot, so a miss costs only a hash. Thread-safe.
 */
final class RecentSearches {
  private static final int SLOTS = 2048;
  private static final int MAX_BODY_BYTES = 2048;
  private static final LoadingCache<TermStatistics, RecentSearches> BY_STATISTICS =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumSize(2)
          .executor(Runnable::run)
          .build(_ -> new RecentSearches());

  /** All that a request is parsed from, but for the statistics and the time. */
  record Key(String index, Schema schema, BytesRef body, Map<String, String> parameters) {}

  private record Entry(Key key, SearchRequest request) {}

  private final AtomicReferenceArray<@Nullable Entry> slots = new AtomicReferenceArray<>(SLOTS);

  static RecentSearches of(TermStatistics statistics) {
    return BY_STATISTICS.get(statistics);
  }

  @Nullable SearchRequest get(Key key) {
    Entry entry = slots.getAcquire(slot(key));
    return entry != null && entry.key().equals(key) ? entry.request() : null;
  }

  void put(Key key, SearchRequest request) {
    if (key.body().length <= MAX_BODY_BYTES) {
      slots.setRelease(slot(key), new Entry(key, request));
    }
  }

  private static int slot(Key key) {
    BytesRef body = key.body();
    return ((int) Hashes.of(body.bytes, body.offset, body.length) + key.parameters().hashCode())
        & (SLOTS - 1);
  }
}
