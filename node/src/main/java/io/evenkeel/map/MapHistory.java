package io.evenkeel.map;

import io.evenkeel.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keeping half of a {@link MapSource}. One thread advances it, and any may read it. */
public abstract class MapHistory implements MapSource {
  /** The oldest versions go before their time once replaced definitions come to this length. */
  private static final long MOST_CHARS_KEPT = 2L * DefinitionLimits.MOST_CHARS_IN_ALL;

  /** {@code chars} is the length of the definitions that the next version did not keep. */
  private record Superseded(ClusterMap map, long atNanos, long chars) {}

  private final Clock clock;
  private final NavigableMap<Long, Superseded> older = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, CompletableFuture<ClusterMap>> awaited = new TreeMap<>();
  private final List<Consumer<ClusterMap>> listeners = new CopyOnWriteArrayList<>();
  private volatile ClusterMap current = ClusterMap.EMPTY;
  private long keptChars;

  /** When the newest of the versions that are no longer kept was replaced. */
  private volatile @Nullable Long forgottenNanos;

  protected MapHistory(Clock clock) {
    this.clock = clock;
  }

  @Override
  public final ClusterMap current() {
    return current;
  }

  @Override
  public final @Nullable ClusterMap at(long version) {
    ClusterMap newest = current;
    if (version == newest.version()) {
      return newest;
    }
    Superseded kept = older.get(version);
    return kept == null || hasExpired(kept) ? null : kept.map();
  }

  @Override
  public final synchronized @Nullable ClusterMap asOf(long nanos) {
    ClusterMap found =
        older.values().stream()
            .filter(kept -> kept.atNanos() - nanos > 0)
            .map(Superseded::map)
            .findFirst()
            .orElse(current);
    Long forgotten = forgottenNanos;
    return forgotten != null && forgotten - nanos > 0 ? null : found;
  }

  @Override
  public final CompletableFuture<ClusterMap> atLeast(long version) {
    if (current.version() < version) {
      synchronized (this) {
        if (current.version() < version) {
          // A copy, so that one caller's timeout or cancellation does not reach the others.
          return awaited.computeIfAbsent(version, _ -> new CompletableFuture<>()).copy();
        }
      }
    }
    return CompletableFuture.completedFuture(current);
  }

  @Override
  public final synchronized void subscribe(Executor executor, Consumer<ClusterMap> listener) {
    Consumer<ClusterMap> relay = map -> executor.execute(() -> listener.accept(map));
    listeners.add(relay);
    relay.accept(current);
  }

  /** Makes a newer map the current one. */
  protected final void advance(ClusterMap next) {
    List<CompletableFuture<ClusterMap>> due;
    long chars = replacedChars(current, next);
    keptChars += chars;
    synchronized (this) {
      older.put(current.version(), new Superseded(current, clock.nowNanos(), chars));
      current = next;
      var reached = awaited.headMap(next.version(), true);
      due = new ArrayList<>(reached.values());
      reached.clear();
      listeners.forEach(listener -> listener.accept(next));
    }
    while (!older.isEmpty()
        && (keptChars > MOST_CHARS_KEPT || hasExpired(older.firstEntry().getValue()))) {
      forgottenNanos = older.firstEntry().getValue().atNanos();
      keptChars -= older.pollFirstEntry().getValue().chars();
    }
    due.forEach(future -> future.complete(next));
  }

  @SuppressWarnings("ReferenceEquality") // A map that came whole has its own copy of each string.
  private static long replacedChars(ClusterMap before, ClusterMap after) {
    long chars = 0;
    for (IndexInfo old : before.indexes()) {
      IndexInfo now = after.index(old.id());
      chars += now != null && now.definition() == old.definition() ? 0 : old.definition().length();
    }
    return chars;
  }

  private boolean hasExpired(Superseded kept) {
    return clock.nowNanos() - kept.atNanos() >= KEPT.toNanos();
  }
}
