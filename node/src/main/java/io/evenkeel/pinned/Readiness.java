package io.evenkeel.pinned;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.index.View;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.RecordStore;

/**
 * Keeps a search index that has yet to reach a view's start, or whose cut has, from answering for
 * it. The start can have an edit that is not acknowledged, so other searches need not show it yet.
 * But a page would take the version before for an untouched one, and a later page would show the
 * listing again. Thread-safe.
 */
final class Readiness {
  private record Boundary(int group, long indexId, long seqNo) {}

  private final RecordStore store;
  private final ServerIndexes indexes;

  /** The earliest position of a log that was seen to have all writes before a boundary. */
  private final Cache<Boundary, Long> positions =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  Readiness(RecordStore store, ServerIndexes indexes) {
    this.indexes = indexes;
    this.store = store;
  }

  /**
   * Throws {@link ViewErrors#unavailable} unless the shares have every write before the start. Says
   * whether they may have any later one.
   */
  boolean require(View shares, Edition edition, Checkpoint start) {
    Integer behind = null;
    boolean written = false;
    for (View.Progress each : shares.progress()) {
      long ofGroup = start.nextOfGroup(each.group());
      long ofCopy = start.nextOfGroup(each.copy());
      var boundary = new Boundary(each.copy(), edition.indexId(), Math.max(ofGroup, ofCopy));
      GroupState stored = store.state(each.copy());
      long next = stored == null ? -1 : stored.marks().nextSeqNo(edition.indexId());
      // All are noted now, since the logs may be further on at the next try.
      if (stored == null
          || next < boundary.seqNo
          || indexes.reached(edition, each)
              < positions.asMap().merge(boundary, stored.applied().position(), Math::min)
          || each.hidesBefore(boundary.seqNo)) {
        behind = each.group();
      }
      written |= next > Math.min(ofGroup, ofCopy);
    }
    if (behind != null) {
      throw ViewErrors.unavailable(behind);
    }
    return written;
  }
}
