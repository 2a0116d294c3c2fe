package io.evenkeel.index;

import io.evenkeel.index.segment.Identity;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import org.jspecify.annotations.Nullable;

/**
 * Compares a group's index with a scan of the record store by a digest, the sum of the listings'
 * {@linkplain Identity#stamp stamps}. Unlike a {@link Reconciliation} it changes nothing, so the
 * group is searched and written meanwhile.
 */
final class DigestCheck implements AutoCloseable {
  private final int group;
  private final RecordReader.Scan scan;

  /** If not, the store has split or replaced the group since, which brings a check of its own. */
  private final boolean comparable;

  private long indexedPosition;

  /** The index's digest as of the scan's position, less the digest of what has been scanned. */
  private long difference;

  private boolean scanned;

  /** Takes over the scan. The index had that digest at that mark, before the scan was opened. */
  DigestCheck(int group, GroupProgress mark, long indexedDigest, RecordReader.Scan scan) {
    this.group = group;
    this.scan = scan;
    comparable = scan.depth() == mark.depth() && scan.position() >= mark.position();
    indexedPosition = mark.position();
    difference = indexedDigest;
    scanned = !comparable;
  }

  int group() {
    return group;
  }

  /** Notes an entry that has been indexed since the audit began. */
  void applied(Backlog.Entry entry) {
    if (entry.group() == group) {
      indexedPosition = entry.point().position();
      if (indexedPosition <= scan.position()) {
        for (Change change : entry.changes()) {
          difference += digest(change.after()) - digest(change.before());
        }
      }
    }
  }

  /** Reads the next listing. Returns false if there is none. */
  boolean step() {
    Listing next = scanned ? null : scan.next();
    difference -= digest(next);
    scanned = next == null;
    return !scanned;
  }

  /** Whether the scan may show changes that have yet to be indexed. */
  boolean awaitsChanges(Backlog backlog) {
    return comparable
        && indexedPosition < scan.position()
        && !backlog.isPast(group, scan.position());
  }

  /** The result, once there is no step left and no change is awaited. */
  boolean foundDifference() {
    return comparable && difference != 0;
  }

  private static long digest(@Nullable Listing listing) {
    return listing == null || listing.deleted() ? 0 : Identity.stamp(listing);
  }

  @Override
  public void close() {
    scan.close();
  }
}
