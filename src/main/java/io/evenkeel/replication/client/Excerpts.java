package io.evenkeel.replication.client;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.store.Excerpt;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the excerpts in use. A client can send any number of large ones, so cached listings keep
 * only the number. One that is forgotten gets a new number, and merely misses. Thread-safe.
 */
final class Excerpts {
  private static final int KEPT = 32;

  private final AtomicLong numbers = new AtomicLong();
  private final LoadingCache<Excerpt, Long> byExcerpt =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(KEPT)
          .build(_ -> numbers.incrementAndGet());

  /** Excerpts that differ never share a number. */
  long numberOf(Excerpt excerpt) {
    return byExcerpt.get(excerpt);
  }
}
