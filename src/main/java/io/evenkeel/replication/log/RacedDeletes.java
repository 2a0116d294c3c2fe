package io.evenkeel.replication.log;

import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.store.Listing;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The last deletes that removed what a slightly later request wrote. Their tombstones have that
 * request's date, which must not keep their own requests from putting the listings back.
 */
final class RacedDeletes {
  private static final int MOST = 1_024;

  private record Delete(long router, long arrivedNanos, long indexId, long seqNo) {
    Delete(long router, Arrival request, Listing tombstone) {
      this(router, request.nanos(), tombstone.indexId(), tombstone.seqNo());
    }
  }

  private final LinkedHashSet<Delete> deletes = new LinkedHashSet<>();

  /** Takes every write that is logged. One that did not have to be in time excuses no other. */
  void note(long router, @Nullable Arrival request, @Nullable Listing before, Listing after) {
    if (request == null || !request.yields() || before == null || !after.deleted()) {
      return;
    }
    boolean raced = after.stamps().routerNanos() != request.nanos();
    if (raced && (!before.deleted() || isOwn(router, request, before))) {
      deletes.add(new Delete(router, request, after));
      if (deletes.size() > MOST) {
        deletes.removeFirst();
      }
    }
  }

  boolean isOwn(long router, Arrival request, Listing tombstone) {
    return deletes.contains(new Delete(router, request, tombstone));
  }
}
