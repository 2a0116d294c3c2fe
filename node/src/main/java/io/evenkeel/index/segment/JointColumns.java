package io.evenkeel.index.segment;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One segment's {@linkplain JointColumn joint columns}. A mapping does not say which facets a page
 * shows, nor their ranges. So a facet joins a column once it has been counted in other ways for as
 * many matches as the segment has slots, which is about what joining costs as {@link SideWork}. The
 * collector may take the columns back. Thread-safe, and no search waits for another.
 */
public final class JointColumns {
  public static final int MOST_COLUMNS = 3;

  private static final int MOST_CANDIDATES = 32;

  /**
   * A facet that found no room takes that of all the others, after so many times the usual work.
   */
  private static final long PATIENCE = 1_000;

  private static final JointColumn[] NONE = {};

  private final SideWork building = new SideWork();
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<SmallFacet.Key, Long> countedMatches = new HashMap<>();

  /** The facets that found no room. */
  private final Set<SmallFacet.Key> waiting = new HashSet<>();

  private volatile SoftReference<JointColumn[]> columns = new SoftReference<>(NONE);

  /** The columns so far, in an array that never changes. */
  public JointColumn[] all() {
    JointColumn[] all = columns.get();
    return all == null ? NONE : all;
  }

  /** Notes that a facet which {@link SmallFacet#suits} the segment was counted without them. */
  public void noteCounted(SmallFacet.Key key, int matches, Segment segment) {
    if (!lock.tryLock()) {
      return;
    }
    try {
      if (countedMatches.size() == MOST_CANDIDATES && !countedMatches.containsKey(key)) {
        long least = countedMatches.values().stream().mapToLong(Math::abs).min().orElseThrow();
        countedMatches.values().removeIf(counted -> Math.abs(counted) == least);
      }
      if (countedMatches.merge(key, (long) matches, Long::sum) > segment.size()) {
        building.start(segment, () -> join(key, segment));
      }
    } finally {
      lock.unlock();
    }
  }

  private void join(SmallFacet.Key key, Segment segment) {
    lock.lock();
    try {
      countedMatches.remove(key);
      add(key, segment);
    } finally {
      lock.unlock();
    }
  }

  private void add(SmallFacet.Key key, Segment segment) {
    JointColumn[] all = all();
    if (Arrays.stream(all).anyMatch(column -> column.indexOf(key.field(), key.ranges()) >= 0)) {
      return;
    }
    byte[] codes = new byte[Slots.runsOf(segment.size()) * Slots.RUN];
    var facet = new SmallFacet(key, segment, codes);
    int at = 0;
    while (at < all.length && !all[at].hasRoomFor(facet)) {
      at++;
    }
    if (at == MOST_COLUMNS) {
      if (waiting.add(key)) {
        countedMatches.put(key, -PATIENCE * segment.size());
        waiting.retainAll(countedMatches.keySet());
        return;
      }
      waiting.clear();
      countedMatches.clear();
      all = NONE;
      at = 0;
    }
    JointColumn[] next = Arrays.copyOf(all, Math.max(all.length, at + 1));
    next[at] = (at < all.length ? all[at] : JointColumn.EMPTY).with(facet, codes);
    columns = new SoftReference<>(next);
  }
}
