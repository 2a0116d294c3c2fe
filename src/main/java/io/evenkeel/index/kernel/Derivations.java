package io.evenkeel.index.kernel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cache of postings and columns. A value is brought up to date by the search that needs it. */
final class Derivations {
  private static final int BYTES_PER_ENTRY = 300;

  private static final int MOST_WARMED = 4_000;

  /** A value is hot once it has had this many uses within {@link #HOT_WITHIN} uses of any. */
  private static final int HOT_USES = 32;

  private static final int HOT_WITHIN = 2_000 * HOT_USES;

  /** A term this small takes Lucene little longer to read than to find. */
  private static final int CHEAP_BYTES = 2_000;

  /**
   * A value and what it covers.
   *
   * @param since the oldest edition that it is right for. Lucene may have dropped a deleted
   *     document before the value was derived, and an older edition would still have that document
   */
  private record State<T>(T value, Extent covered, long since) {
    boolean serves(Extent wanted) {
      return covered.table() == wanted.table()
          && covered.size() >= wanted.size()
          && since <= wanted.edition();
    }
  }

  private static final class Entry<T> {
    volatile @Nullable State<T> state;
    volatile int bytes = BYTES_PER_ENTRY;
    volatile boolean used;

    /** Halved from time to time. Threads may lose each other's counts, which does no harm. */
    int uses;

    int streak;
    int streakStart;
  }

  private int allUses;
  private final long maxBytes;

  private final Cache<Source<?>, Entry<?>> entries;

  Derivations(long maxBytes) {
    this.maxBytes = maxBytes;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Source<?> _, Entry<?> entry) -> entry.bytes)
            .build();
  }

  long maxBytes() {
    return maxBytes;
  }

  /** The sources that are costly to derive and were used lately, most used first. */
  List<Source<?>> mostUsed(long bytes) {
    record Candidate(Source<?> source, int uses, int bytes) {}
    List<Candidate> candidates = new ArrayList<>();
    entries
        .asMap()
        .forEach(
            (source, entry) -> {
              boolean costly = entry.bytes > CHEAP_BYTES || source.awaitsSecondUse();
              if (costly && entry.uses > 0 && entry.state != null) {
                candidates.add(new Candidate(source, entry.uses, entry.bytes));
              }
              entry.uses /= 2;
            });
    candidates.sort(Comparator.comparingInt(Candidate::uses).reversed());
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

  void warm(Source<?> source, Edition edition) throws IOException, Declined {
    entry(source).used = true;
    get(source, edition);
  }

  @SuppressWarnings("unchecked") // Each entry is only ever given its own source's values.
  private <T> Entry<T> entry(Source<T> source) {
    return (Entry<T>) entries.get(source, _ -> new Entry<T>());
  }

  <T> T get(Source<T> source, Edition edition) throws IOException, Declined {
    Entry<T> entry = entry(source);
    boolean hot = countUse(entry);
    State<T> state = entry.state;
    if (state != null && state.serves(edition.extent()) && !hot) {
      return state.value();
    }
    synchronized (entry) {
      state = update(source, entry, edition);
      if (hot && state.covered().size() == edition.extent().size()) {
        state = new State<>(source.quicken(state.value(), edition), state.covered(), state.since());
        store(source, entry, state);
      }
      return state.value();
    }
  }

  /** Says now and then that the entry is hot. */
  private boolean countUse(Entry<?> entry) {
    int now = ++allUses;
    entry.uses++;
    if (entry.streak++ == 0) {
      entry.streakStart = now;
    } else if (entry.streak >= HOT_USES) {
      entry.streak = 0;
      return now - entry.streakStart < HOT_WITHIN;
    }
    return false;
  }

  private <T> State<T> update(Source<T> source, Entry<T> entry, Edition edition)
      throws IOException, Declined {
    State<T> old = entry.state;
    Extent wanted = edition.extent();
    if (old != null && old.serves(wanted)) {
      return old;
    } else if (old != null && old.covered().edition() > wanted.edition()) {
      throw new Declined("the edition is older than the cache");
    } else if (!entry.used && source.awaitsSecondUse()) {
      entry.used = true;
      throw new Declined("first use");
    }
    entry.state = null; // A value whose extension fails halfway is not extended again.
    State<T> state = next(source, old, edition);
    store(source, entry, state);
    return state;
  }

  private <T> void store(Source<T> source, Entry<T> entry, State<T> state) {
    entry.state = state;
    int bytes = (int) Math.min(Integer.MAX_VALUE, BYTES_PER_ENTRY + source.bytes(state.value()));
    if (bytes != entry.bytes) {
      entry.bytes = bytes;
      entries.put(source, entry);
    }
  }

  private static <T> State<T> next(Source<T> source, @Nullable State<T> old, Edition edition)
      throws IOException, Declined {
    Extent wanted = edition.extent();
    long since = wanted.edition();
    T value;
    if (old != null && old.covered().table() == wanted.table()) {
      value = source.extend(old.value(), old.covered(), edition);
      if (old.covered().size() == edition.history().sizeBefore()) {
        since = old.since(); // No older edition has any of the added slots.
      }
    } else if (old != null && old.covered().table() == wanted.table() - 1) {
      value = source.renumber(old.value(), old.covered(), edition);
    } else {
      value = source.create(edition);
    }
    return new State<>(value, wanted, since);
  }
}
