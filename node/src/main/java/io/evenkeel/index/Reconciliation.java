package io.evenkeel.index;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.map.Ranges;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an index agree with a scan of one group, whatever it held, by indexing only the listings
 * that differ. It goes a listing at a time, and later changes are applied meanwhile.
 */
final class Reconciliation implements AutoCloseable {
  private final int range;
  private final GroupFilter group;
  private final RecordReader.Scan scan;
  private final LocalIndex index;
  private final Set<String> changedSinceScan = new HashSet<>();

  /** The stamps of the slots that the scan has yet to account for. */
  private LongHashSet unchecked = new LongHashSet();

  private @Nullable Listing next;
  private long generation;

  /** Takes over the scan. */
  Reconciliation(Ranges ranges, int group, int depth, RecordReader.Scan scan, LocalIndex index) {
    range = Visibility.range(group, depth);
    this.group = GroupFilter.of(ranges.atDepth(depth), group);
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
    return next == null;
  }

  /** Checks the next listing. Returns false if there is none, or its mapping is not here yet. */
  boolean step(Analysis analysis) throws IOException, Analysis.Unreadable {
    Listing listing = next;
    if (listing == null || !analysis.knows(listing)) {
      return false;
    }
    generation = Math.max(generation, listing.owner().generation());
    if (!listing.deleted()
        && !changedSinceScan.contains(listing.id())
        && !unchecked.remove(Identity.stamp(listing))) {
      Intake.add(index, analysis, range, listing, 0, Change.UNANALYSED);
    }
    next = scan.next();
    return true;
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
