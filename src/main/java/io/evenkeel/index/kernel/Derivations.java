package io.evenkeel.index.kernel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The cache of postings and columns. Thread-safe. */
final class Derivations {
  private static final int MOST_WARMED = 2_000;

  /** A value is hot if it has one in this many of all uses. */
  private static final int HOT_APART = 4_000;

  private static final int HOT_PLACES = 4_096;
  private static final int SEEN_PLACES = 8_192;

  /** A term this small takes Lucene little longer to read than to find. */
  private static final int CHEAP_BYTES = 2_000;

  /** A phrase takes about this many times as long to derive as a term of its size. */
  private static final long COSTLY_WORTH = 100;

  /** The values that the editions before a table go on using while that table is prepared. */
  private record Retired(long beforeTable, Map<Source<?>, Derivation<?>> derivations) {}

  private final long maxBytes;
  private final Cache<Source<?>, Derivation<?>> cache;

  /** A shortcut, by hash. The cache still hears of each once in a streak, and so keeps it. */
  private final AtomicReferenceArray<@Nullable Derivation<?>> hot =
      new AtomicReferenceArray<>(HOT_PLACES);

  /** 28 bits of hash and 4 of count, for sources not yet derived. Threads may lose counts. */
  private final int[] seen = new int[SEEN_PLACES];

  private volatile @Nullable Retired retired;
  private int allUses;

  Derivations(long maxBytes) {
    this.maxBytes = maxBytes;
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Source<?> _, Derivation<?> derivation) -> derivation.bytes())
            .evictionListener((source, evicted, _) -> cool(source, evicted))
            .build();
  }

  private void cool(@Nullable Source<?> source, @Nullable Derivation<?> evicted) {
    if (source != null) {
      hot.compareAndSet(place(source.hashCode(), HOT_PLACES), evicted, null);
    }
  }

  private static int place(int hash, int places) {
    return ((hash * 0x9E37_79B1) >>> 16) & (places - 1);
  }

  long maxBytes() {
    return maxBytes;
  }

  /** The sources that are costly to derive and were used lately, those that save most first. */
  List<Source<?>> mostUsed(long bytes) {
    record Candidate(Source<?> source, long worth, int bytes) {}
    List<Candidate> candidates = new ArrayList<>();
    for (Derivation<?> each : cache.asMap().values()) {
      int uses = each.recentUses();
      if (uses > 0 && (each.bytes() > CHEAP_BYTES || each.source().isCostly())) {
        long worth = each.source().isCostly() ? COSTLY_WORTH * uses : uses;
        candidates.add(new Candidate(each.source(), worth, each.bytes()));
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::worth).reversed());
    List<Source<?>> sources = new ArrayList<>();
    long left = bytes;
    for (Candidate candidate : candidates) {
      left -= candidate.bytes();
      if (left >= 0 && sources.size() < MOST_WARMED) {
        sources.add(candidate.source());
      }
    }
    return sources;
  }

  /** Until {@link #forgetRetired}, a value derived for that table does not replace the last. */
  void retireBefore(Table table) {
    retired = new Retired(table.number(), new ConcurrentHashMap<>());
  }

  void forgetRetired() {
    retired = null;
  }

  /** The source's value for a search. */
  <T> T get(Source<T> source, Edition edition) throws IOException, Declined {
    T value = getIfRepeated(source, edition);
    if (value == null) {
      throw new Declined("first use");
    }
    return value;
  }

  /** The same, or null for one of {@link Source#usesWithout}. */
  <T> @Nullable T getIfRepeated(Source<T> source, Edition edition) throws IOException, Declined {
    Derivation<T> derivation = find(source);
    if (derivation == null) {
      boolean quick = source.isQuick(edition);
      int usesWithout = quick ? 1 : source.usesWithout();
      if (usesWithout > 0 && countSeen(source.hashCode()) <= usesWithout) {
        return quick ? source.create(edition) : null;
      }
      derivation = admit(source);
    }
    T value = current(derivation, edition);
    int usesApart = derivation.countUse(++allUses);
    if (usesApart > 0) {
      review(derivation, edition, usesApart);
    }
    return value;
  }

  /** The source's value, for no search in particular. */
  <T> T warm(Source<T> source, Edition edition) throws IOException, Declined {
    Derivation<T> found = find(source);
    return current(found != null ? found : admit(source), edition);
  }

  @SuppressWarnings("unchecked") // A derivation is only ever found by its own source.
  private <T> @Nullable Derivation<T> find(Source<T> source) {
    int hash = source.hashCode();
    Derivation<?> found = hot.getAcquire(place(hash, HOT_PLACES));
    if (found == null || !found.isOf(source, hash)) {
      found = cache.getIfPresent(source);
    }
    return (Derivation<T>) found;
  }

  @SuppressWarnings("unchecked") // As in find.
  private <T> Derivation<T> admit(Source<T> source) {
    return (Derivation<T>) cache.get(source, _ -> new Derivation<>(source, source.hashCode()));
  }

  private int countSeen(int hash) {
    int place = place(hash, SEEN_PLACES);
    int last = seen[place];
    int count = last >>> 4 == (hash << 4) >>> 4 ? Math.min(last & 15, 14) + 1 : 1;
    seen[place] = hash << 4 | count;
    return count;
  }

  private <T> T current(Derivation<T> derivation, Edition edition) throws IOException, Declined {
    T value = derivation.valueFor(edition.extent());
    return value != null ? value : update(derivation, edition);
  }

  @SuppressWarnings("unchecked") // As in find.
  private <T> T update(Derivation<T> derivation, Edition edition) throws IOException, Declined {
    Retired earlier = retired;
    if (earlier != null && edition.extent().table() < earlier.beforeTable()) {
      var own = (Derivation<T>) earlier.derivations().get(derivation.source());
      if (own != null) {
        return own.update(edition);
      }
    }
    synchronized (derivation) {
      Derivation<T> last = earlier == null ? null : derivation.forTableBefore(edition.extent());
      if (earlier != null && last != null) {
        earlier.derivations().put(derivation.source(), last);
      }
      int bytes = derivation.bytes();
      T value = derivation.update(edition);
      if (derivation.bytes() != bytes) {
        cache.put(derivation.source(), derivation);
      }
      return value;
    }
  }

  private void review(Derivation<?> derivation, Edition edition, int usesApart)
      throws IOException, Declined {
    int place = place(derivation.source().hashCode(), HOT_PLACES);
    if (usesApart < HOT_APART && derivation.valueFor(edition.extent()) != null) {
      derivation.quicken(edition, usesApart);
      hot.set(place, derivation);
      cache.put(derivation.source(), derivation);
    } else {
      hot.compareAndSet(place, derivation, null);
    }
  }
}
