package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.ListingId;
import java.util.LinkedHashMap;

/**
 * Bars the attempts that were sent before an answer which left no stamps: a refusal that rests on
 * what one id holds, or the start of a write by query. A barrier is needed only until those
 * attempts have expired.
 */
final class Barriers {
  /** Oldest first, on the group's clock. */
  private final LinkedHashMap<ListingId, Long> raisedAt = new LinkedHashMap<>();

  /** When this leader took over. */
  final long leadsSince;

  private long allRaisedAt;

  /** An earlier leader may have raised any barrier up to that time. */
  Barriers(long leadsSince) {
    this.leadsSince = leadsSince;
    allRaisedAt = leadsSince;
  }

  void raise(ListingId id, long now) {
    raisedAt.putLast(id, now);
  }

  void raiseAll(long now) {
    allRaisedAt = now;
  }

  boolean bars(ListingId id, long sentAt) {
    return allRaisedAt > sentAt || raisedAt.getOrDefault(id, sentAt) > sentAt;
  }

  void forgetOld(long now) {
    while (!raisedAt.isEmpty() && now - raisedAt.firstEntry().getValue() > Timing.ADMISSION) {
      raisedAt.pollFirstEntry();
    }
  }
}
