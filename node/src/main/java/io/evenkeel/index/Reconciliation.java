package io.evenkeel.index;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an index agree with a scan of one group, whatever it held, by indexing only the listings
 * that differ. It goes a slice at a time, and later changes are applied in between.
 */
final class Reconciliation implements AutoCloseable {
  /** So much of what the index lacks is read ahead. */
  private static final int MOST_LACKING_BYTES = 128 << 10;

  private final int range;
  private final GroupFilter group;
  private final RecordReader.Scan scan;
  private final LocalIndex index;
  private final long publishedAtScan;
  private final Set<String> changedSinceScan = new HashSet<>();

  /** The stamps of the slots that the scan has yet to account for. */
  private LongHashSet unchecked = new LongHashSet();

  /** Those that the scan has shown, and that are still to be added. */
  private final Queue<Listing> lacking = new ArrayDeque<>();

  private @Nullable Listing next;
  private long generation;

  /** Takes over the scan. */
  Reconciliation(ClusterMap map, int group, int depth, RecordReader.Scan scan, LocalIndex index) {
    range = Visibility.range(group, depth);
    this.group = GroupFilter.of(map.ranges().atDepth(depth), group);
    publishedAtScan = map.group(group).generation();
    this.scan = scan;
    this.index = index;
  }

  void start() {
    unchecked = index.stamps(group);
    next = scan.next();
  }

  int group() {
    return Visibility.groupIn(range);
  }

  /** The group's placement generation in the map, when the scan began. */
  long publishedAtScan() {
    return publishedAtScan;
  }

  /** The newest placement generation that the scan has shown. */
  long generation() {
    return generation;
  }

  /** Leaves a listing alone from now on, because this form of it is newer than the scan's. */
  void skip(Listing newer) {
    changedSinceScan.add(newer.id());
    if (!newer.deleted()) {
      // An old slot can have the same stamp, if the store went back and is now catching up.
      unchecked.remove(Identity.stamp(newer));
    }
  }

  boolean scanned() {
    return next == null && lacking.isEmpty();
  }

  /**
   * Compares listings until the deadline, and one at least if it can. Returns false if it could
   * not: there is none, its mapping is not here yet, or those that are lacking have not been added.
   * It touches only its own state, so several may do this at once.
   */
  boolean compare(Analysis analysis, Clock clock, long deadlineNanos) {
    boolean compared = false;
    long room = lacking.isEmpty() ? MOST_LACKING_BYTES : 0;
    for (Listing listing = next;
        listing != null
            && room > 0
            && analysis.knows(listing)
            && !(compared && clock.nowNanos() - deadlineNanos >= 0);
        listing = next) {
      generation = Math.max(generation, listing.owner().generation());
      if (!listing.deleted()
          && !changedSinceScan.contains(listing.id())
          && !unchecked.remove(Identity.stamp(listing))) {
        lacking.add(listing);
        room -= listing.bytes();
      }
      next = scan.next();
      compared = true;
    }
    return compared;
  }

  /**
   * Indexes the listings that were found lacking, and says if there were any. It stays at one that
   * cannot be read.
   */
  boolean addLacking(Additions additions) throws IOException, Analysis.Unreadable {
    boolean any = !lacking.isEmpty();
    for (Listing listing = lacking.peek(); listing != null; listing = lacking.peek()) {
      if (!changedSinceScan.contains(listing.id())) {
        additions.add(range, listing, 0, Change.UNANALYSED);
      }
      lacking.remove();
    }
    return any;
  }

  /** Removes the slots that no scanned listing accounted for, older forms among them. */
  void finish() {
    index.removeStamped(group, unchecked);
  }

  @Override
  public void close() {
    scan.close();
  }
}
