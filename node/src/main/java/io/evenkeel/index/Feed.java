package io.evenkeel.index;

import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Change;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Hands one index its own part of each log entry. Most entries have none if the server holds
 * several indexes, and those count as searchable without waking its thread. One thread feeds it,
 * and any may ask.
 */
final class Feed {
  /** An idle index is woken this often anyway, so that its snapshots keep up with the log. */
  private static final long REMIND_NANOS = Duration.ofSeconds(1).toNanos();

  /** The oldest are kept, since the index comes to those first. */
  private static final int MOST_GAPS = 16;

  /** No entry after {@code changed}, up to {@code seen}, concerns the index. */
  private record Gap(long changed, long seen) {}

  /**
   * @param last it reaches to the newest entry, and may be empty
   * @param earlier those that the index may have yet to pass
   */
  private record Fed(Gap last, List<Gap> earlier, long toldNanos) {
    Fed(long position, long toldNanos) {
      this(new Gap(position, position), List.of(), toldNanos);
    }
  }

  final ServerIndex index;
  final long startedNanos;

  /** Ends when its indexer has been started. Guarded by the {@link ServerIndexes}. */
  CompletableFuture<?> started = CompletableFuture.completedFuture(null);

  /** Whether some map has had searches use this edition. */
  volatile boolean everSearched;

  private final long id;
  private final Clock clock;
  private final Map<Integer, Fed> groups = new ConcurrentHashMap<>();

  Feed(Edition edition, Indexer.Parts parts) {
    id = edition.indexId();
    index = new ServerIndex(edition, parts);
    clock = parts.clock();
    startedNanos = clock.nowNanos();
  }

  void reset(int group) {
    groups.put(group, new Fed(0, clock.nowNanos()));
    index.reset(group);
  }

  void split(int group, int depth, int child) {
    groups.put(child, groups.computeIfAbsent(group, _ -> new Fed(0, clock.nowNanos())));
    index.split(group, depth, child);
  }

  /** Returns whether the entry has anything for the index. */
  boolean applied(int group, LogPoint point, List<Change> changes) {
    List<Change> own = changes.stream().filter(change -> change.latest().indexId() == id).toList();
    long now = clock.nowNanos();
    Fed before = groups.get(group);
    long position = point.position();
    boolean tell = before == null || !own.isEmpty() || now - before.toldNanos >= REMIND_NANOS;
    Fed after;
    if (before == null) {
      after = new Fed(position, now);
    } else if (own.isEmpty()) {
      var longer = new Gap(before.last.changed, position);
      after = new Fed(longer, before.earlier, tell ? now : before.toldNanos);
    } else {
      after = new Fed(new Gap(position, position), unpassedGaps(group, before), now);
    }
    groups.put(group, after);
    if (tell) {
      index.applied(group, point, own);
    } else {
      index.skipped(group, position);
    }
    return !own.isEmpty();
  }

  /** Without them, a position that was searchable would not be while the next change waits. */
  private List<Gap> unpassedGaps(int group, Fed fed) {
    if (fed.last.seen == fed.last.changed) {
      return fed.earlier;
    }
    long indexed = index.searchablePosition(group);
    return Stream.concat(fed.earlier.stream(), Stream.of(fed.last))
        .filter(gap -> gap.seen > indexed)
        .limit(MOST_GAPS)
        .toList();
  }

  boolean has(int group) {
    return groups.containsKey(group);
  }

  long searchablePosition(int group) {
    return reached(group, index.searchablePosition(group));
  }

  void readHeld(Consumer<HeldListings> reading) {
    index.readHeld(
        held -> {
          var positions = new HashMap<>(held.positions());
          positions.replaceAll(this::reached);
          reading.accept(new HeldListings(id, held.segments(), positions));
        });
  }

  /** How far the log shows in an index that has got to that position. */
  long reached(int group, long indexed) {
    Fed fed = groups.get(group);
    if (fed == null) {
      return indexed;
    } else if (indexed >= fed.last.changed) {
      return Math.max(indexed, fed.last.seen);
    }
    for (int i = 0; i < fed.earlier.size() && indexed >= fed.earlier.get(i).changed; i++) {
      if (indexed < fed.earlier.get(i).seen) {
        return fed.earlier.get(i).seen;
      }
    }
    return indexed;
  }

  boolean isReady() {
    return groups.keySet().stream()
        .allMatch(group -> index.searchablePosition(group) != IndexProgress.NOT_READY);
  }
}
