package io.evenkeel.replication.moves;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Marks;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader when a deleted id may come back on another server. A search that found the old
 * listing on one server must not find the new one on another.
 *
 * <p>A generation is published only once every member can search all that was logged before it, so
 * a search that names it finds nothing that was deleted earlier. Once it has settled, older maps
 * can be ruled out. If no batch of moves follows a delete, an empty one does.
 */
final class Graves {
  /** Deletes come in runs, and one batch serves them all. */
  private static final long LEAST_WAIT = Timing.SECOND;

  /** Every node handles every publication, so all groups together make few empty ones. */
  private static final long WAIT_PER_GROUP = 10 * Timing.MILLI;

  private final ArrayDeque<Marks> unsettled = new ArrayDeque<>();
  private @Nullable Marks settled;
  private boolean fresh;
  private long freshSinceNanos;

  /** Notes a tombstone that no batch of this leader's follows yet. */
  void dug(long nowNanos) {
    freshSinceNanos = fresh ? freshSinceNanos : nowNanos;
    fresh = true;
  }

  boolean needBatch(int groups, long nowNanos) {
    return fresh && nowNanos - freshSinceNanos >= LEAST_WAIT + groups * WAIT_PER_GROUP;
  }

  void batchLogged(Marks marks) {
    unsettled.add(marks);
    fresh = false;
  }

  void settle(long generation) {
    while (!unsettled.isEmpty() && unsettled.getFirst().generation() <= generation) {
      settled = unsettled.removeFirst();
    }
  }

  /** Whether no search of the settled generation or a later one can find what was there. */
  boolean isCold(Listing tombstone) {
    boolean neverLived = tombstone.version() == 1 && !tombstone.external();
    return (neverLived && tombstone.owner().generation() == 0) || follows(settled, tombstone);
  }

  /** Whether it will be cold once the batches that are logged have settled. */
  boolean isCooling(Listing tombstone) {
    return follows(unsettled.peekLast(), tombstone);
  }

  private static boolean follows(@Nullable Marks batch, Listing tombstone) {
    return batch != null
        && tombstone.seqNo() < batch.nextSeqNo(tombstone.indexId())
        && tombstone.owner().generation() <= batch.generation();
  }
}
