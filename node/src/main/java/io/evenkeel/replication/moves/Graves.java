package io.evenkeel.replication.moves;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Marks;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader when a deleted id may come back on another server. A search that found the old
 * listing on one server must not find the new one on another.
 *
 * <p>A generation is published only once every member can search all that was logged before it, so
 * a search that names it finds nothing that was deleted earlier. From then on the id can come back
 * as if that batch had moved it, so that older maps keep to its old server. Once the generation has
 * settled, those maps can be ruled out instead. If no batch of moves follows a delete, an empty one
 * does.
 */
final class Graves {
  /** Deletes come in runs, and one batch serves them all. */
  private static final long LEAST_WAIT = Timing.SECOND;

  /** Every node handles every publication, so all groups together make few empty ones. */
  private static final long WAIT_PER_GROUP = 10 * Timing.MILLI;

  /**
   * Few ids come back, so until one of a group's listings in this many is deleted, the wait is
   * longer in proportion.
   */
  private static final int MANY_ONE_IN = 64;

  private static final int MOST_TIMES_LONGER = 20;

  private final ArrayDeque<Marks> unsettled = new ArrayDeque<>();
  private @Nullable Marks settled;
  private long fresh;
  private boolean awaited;
  private long freshSinceNanos;

  /** Notes a tombstone that no batch of this leader's follows yet. */
  void dug(long nowNanos) {
    freshSinceNanos = fresh > 0 ? freshSinceNanos : nowNanos;
    fresh++;
  }

  /** Notes that such a tombstone's id is coming back, and may find no room on its old server. */
  void awaited(long nowNanos) {
    dug(nowNanos);
    awaited = true;
  }

  /** For a group with so many {@code listings}, in a cluster with so many {@code groups}. */
  boolean needBatch(long listings, int groups, long nowNanos) {
    if (fresh == 0) {
      return false;
    }
    long times = awaited ? 1 : Math.clamp(listings / MANY_ONE_IN / fresh, 1, MOST_TIMES_LONGER);
    return nowNanos - freshSinceNanos >= times * (LEAST_WAIT + groups * WAIT_PER_GROUP);
  }

  void batchLogged(Marks marks) {
    unsettled.add(marks);
    fresh = 0;
    awaited = false;
  }

  void settle(long generation) {
    while (!unsettled.isEmpty() && unsettled.getFirst().generation() <= generation) {
      settled = unsettled.removeFirst();
    }
  }

  /** That of the newest batch of this leader's to have settled, or 0. */
  long settledGeneration() {
    return settled == null ? 0 : settled.generation();
  }

  /** Whether it is cold, and its owner is older than the settled generation. */
  boolean needsNoOwner(Listing tombstone) {
    return follows(settled, tombstone) && tombstone.owner().generation() < settledGeneration();
  }

  /** Whether no search of the settled generation or a later one can find what was there. */
  boolean isCold(Listing tombstone) {
    boolean neverLived = tombstone.version() == 1 && !tombstone.external();
    return (neverLived && tombstone.owner().generation() == 0) || follows(settled, tombstone);
  }

  /** The generation of the first batch that follows it and has yet to settle. */
  OptionalLong generationAfter(Listing tombstone) {
    return unsettled.stream()
        .filter(batch -> follows(batch, tombstone))
        .mapToLong(Marks::generation)
        .findFirst();
  }

  private static boolean follows(@Nullable Marks batch, Listing tombstone) {
    return batch != null
        && tombstone.seqNo() < batch.nextSeqNo(tombstone.indexId())
        && tombstone.owner().generation() <= batch.generation();
  }
}
