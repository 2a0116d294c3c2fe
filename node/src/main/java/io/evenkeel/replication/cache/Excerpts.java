package io.evenkeel.replication.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.evenkeel.store.Excerpt;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the excerpts in use. A client can send any number of large ones, so cached listings keep
 * only the number. One that is forgotten gets a new number, and merely misses. Thread-safe.
 */
public final class Excerpts {
  private static final int KEPT = 32;

  /** One excerpt, and how large it makes listings. The size belongs to the reads' loop. */
  public static final class Known {
    private static final int LISTINGS_AVERAGED = 32;

    /** Room for twice the usual size, so that few replies have to be cut short. */
    private static final int MARGIN = 2;

    public final Excerpt excerpt;

    /** Excerpts that differ never share it. */
    public final long number;

    private long usualBytes = 8 << 10;

    Known(Excerpt excerpt, long number) {
      this.excerpt = excerpt;
      this.number = number;
    }

    public void saw(long listingBytes) {
      usualBytes += (listingBytes - usualBytes) / LISTINGS_AVERAGED;
    }

    /** The room to allow for that many listings. */
    public long likelyBytes(int listings) {
      return MARGIN * usualBytes * listings;
    }
  }

  private final AtomicLong numbers = new AtomicLong();
  private final LoadingCache<Excerpt, Known> known =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(KEPT)
          .build(excerpt -> new Known(excerpt, numbers.incrementAndGet()));

  public Known of(Excerpt excerpt) {
    return known.get(excerpt);
  }
}
