package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.ListingId;
import java.util.LinkedHashMap;

/**
 * Bars the attempts that a write, a refusal or the start of a write by query has <b>overtaken</b>:
 * those that were sent before its part first came here. Their clients may have hung up and made
 * that request, so their routers must first say that they still wait. A barrier is needed only
 * until those attempts have expired.
 */
final class Barriers {
  /** On the group's clock, in the order of raising. */
  private final LinkedHashMap<ListingId, Long> raisedAt = new LinkedHashMap<>();

  /** When this leader took over. */
  final long leadsSince;

  private long allRaisedAt;

  /** An earlier leader may have raised any barrier up to that time. */
  Barriers(long leadsSince) {
    this.leadsSince = leadsSince;
    allRaisedAt = leadsSince;
  }

  void raise(ListingId id, long cameAt) {
    raisedAt.putLast(id, Math.max(cameAt, raisedAt.getOrDefault(id, cameAt)));
  }

  void raiseAll(long cameAt) {
    allRaisedAt = Math.max(allRaisedAt, cameAt);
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
