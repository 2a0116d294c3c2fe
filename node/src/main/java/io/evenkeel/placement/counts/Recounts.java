package io.evenkeel.placement.counts;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.RecordReader;
import io.evenkeel.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups whose counts must be taken from the search indexes again. It makes one {@link Recount}
 * after another until none is left. Confined to the counting loop.
 */
final class Recounts {
  private static final Logger LOG = LoggerFactory.getLogger(Recounts.class);

  /** How often it looks whether the search index has caught up. */
  private static final Duration RETRY = Duration.ofMillis(50);

  private static final long MOST_WAITING_BYTES = Inflow.MOST_BYTES / 2;

  /** What keeps the counts between recounts. */
  interface Counter {
    /** Follows the newest map's indexes, and returns that map. */
    ClusterMap followedMap();

    void recounted(int group);

    void allRecounted();
  }

  /** What a recount reads and writes. */
  record Parts(
      int self,
      RecordReader records,
      ShareCounter.Holdings holdings,
      WordCounts counts,
      OffHeap scratch) {}

  private final Loop loop;
  private final Parts parts;
  private final Counter counter;
  private final Map<Integer, CountProgress> waiting = new LinkedHashMap<>();
  private CompletableFuture<Void> ended = CompletableFuture.completedFuture(null);
  private long sinceNanos;

  Recounts(Loop loop, Parts parts, Counter counter) {
    this.loop = loop;
    this.parts = parts;
    this.counter = counter;
  }

  /** Completes when no group is waiting. */
  CompletableFuture<Void> ended() {
    return ended;
  }

  /** How long ago the last run of recounts began. */
  long ageNanos() {
    return loop.nowNanos() - sinceNanos;
  }

  boolean include(int group) {
    return waiting.containsKey(group);
  }

  /** Has the group counted into that share, which must be empty. */
  void add(int group, CountProgress share) {
    waiting.put(group, share);
    if (ended.isDone()) {
      ended = new CompletableFuture<>();
      sinceNanos = loop.nowNanos();
      loop.execute(this::attempt);
    }
  }

  void remove(int group) {
    loop.requireInLoop();
    waiting.remove(group);
  }

  void clear() {
    loop.requireInLoop();
    waiting.clear();
  }

  /** Keeps a waiting share's entry for after its recount, while there is room. */
  void keep(CountProgress share, CountProgress.Entry entry) {
    loop.requireInLoop();
    share.keep(entry);
    if (waiting.values().stream().mapToLong(CountProgress::waitingBytes).sum()
        > MOST_WAITING_BYTES) {
      share.dropWaiting();
    }
  }

  private void attempt() {
    for (int group : count(counter.followedMap())) {
      waiting.remove(group);
      counter.recounted(group);
    }
    if (waiting.isEmpty()) {
      ended.complete(null);
      counter.allRecounted();
    } else {
      loop.schedule(RETRY, this::attempt);
    }
  }

  private List<Integer> count(ClusterMap map) {
    var groups = new LinkedHashMap<>(waiting);
    try (var tally = parts.holdings.tally(parts.counts, parts.scratch)) {
      var recount = new Recount(parts.self, map, parts.records, tally, parts.counts);
      var done = new ArrayList<Integer>();
      parts.holdings.read(
          CountedEdition.editionsOf(map.indexes()),
          lent -> done.addAll(recount.count(groups, lent)));
      return done;
    } catch (StoreException | InternalError failure) {
      LOG.warn("Could not count the words of some groups; trying again", failure);
      groups.forEach(
          (group, share) -> {
            parts.counts.clear(group);
            share.listings.clear();
          });
      return List.of();
    }
  }
}
