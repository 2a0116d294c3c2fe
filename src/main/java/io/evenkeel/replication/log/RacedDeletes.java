package io.evenkeel.replication.log;

import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Stamps;
import java.util.LinkedHashMap;

/**
 * The last tombstones whose stamps mix the dates of racing requests. Each has one request that has
 * deleted the listing, and that those stamps must not keep from putting it back.
 */
final class RacedDeletes {
  private static final int MOST = 1_024;

  private record Tombstone(long indexId, long seqNo) {
    Tombstone(Listing deleted) {
      this(deleted.indexId(), deleted.seqNo());
    }
  }

  private record Deleter(long router, long arrivedNanos, boolean last) {}

  private final LinkedHashMap<Tombstone, Deleter> deleters = new LinkedHashMap<>();

  /**
   * Takes a delete that is logged.
   *
   * @param last whether no request that is known to be later has written the id
   */
  void note(long router, Arrival request, boolean last, Listing before, Listing after) {
    if (after.stamps().routerNanos() == request.nanos()) {
      return;
    }
    if (last || !before.deleted() || isOwn(router, request, before)) {
      deleters.put(new Tombstone(after), new Deleter(router, request.nanos(), last));
    } else if (deleterOf(before).last) {
      deleters.put(new Tombstone(after), deleterOf(before));
    }
    if (deleters.size() > MOST) {
      deleters.pollFirstEntry();
    }
  }

  boolean isOwn(long router, Arrival request, Listing tombstone) {
    Deleter deleter = deleterOf(tombstone);
    return deleter.router == router && deleter.arrivedNanos == request.nanos();
  }

  private Deleter deleterOf(Listing tombstone) {
    Stamps stamps = tombstone.stamps();
    return deleters.getOrDefault(
        new Tombstone(tombstone), new Deleter(stamps.router(), stamps.routerNanos(), true));
  }
}
