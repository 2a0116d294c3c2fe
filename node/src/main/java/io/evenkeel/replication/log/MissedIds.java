package io.evenkeel.replication.log;

import io.evenkeel.replication.PeerMessage.DeleteAge;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of ids that have no row to store them in, as after an update's 404. Each is a
 * <b>note</b> in its leader's memory. One that is forgotten counts for every such id of its index.
 * Times are on the group's clock. Confined to the loop.
 */
final class MissedIds {
  private static final int MOST_NOTES = 4_096;

  private final Leader leader;

  /** The oldest first. */
  private final LinkedHashMap<ListingId, Stamps> notes = new LinkedHashMap<>();

  /** By index, one for all that are forgotten, or that earlier leaders made. */
  private final Map<Long, Stamps> forgotten = new HashMap<>();

  MissedIds(Leader leader) {
    this.leader = leader;
    long nowNanos = leader.member.host.now();
    for (DeleteAge age : leader.member.deletes.ages(nowNanos)) {
      if (age.indexId() < 0) {
        forget(~age.indexId(), leader.groupTime(nowNanos - age.nanos()));
      }
    }
  }

  /** No entry has logged such stamps. */
  static boolean isNote(Stamps stamps) {
    return stamps.epoch() == 0;
  }

  @Nullable Stamps stampsOf(ListingId id) {
    Stamps noted = notes.isEmpty() ? null : notes.get(id);
    return noted != null || forgotten.isEmpty() ? noted : forgotten.get(id.indexId());
  }

  /** The followers learn its date with the next entry, as that of a delete in no real index. */
  void note(ListingId id, Stamps stamps) {
    notes.putLast(id, new Stamps(0, 0, stamps.askedAt(), stamps.router(), stamps.routerNanos(), 0));
    if (notes.size() > MOST_NOTES) {
      forgetOldest();
    }
    leader.member.deletes.addUnknown(~id.indexId(), leader.serverNanos(stamps.askedAt()));
    leader.callRoll();
  }

  void forgetOld(long now) {
    while (!notes.isEmpty()
        && now - notes.firstEntry().getValue().askedAt() > Timing.BALANCE_DEADLINE) {
      forgetOldest();
    }
    forgotten.values().removeIf(stamps -> now - stamps.askedAt() > Timing.LONGEST_REQUEST);
  }

  private void forgetOldest() {
    var oldest = notes.pollFirstEntry();
    forget(oldest.getKey().indexId(), oldest.getValue().askedAt());
  }

  private void forget(long indexId, long askedAt) {
    forgotten.merge(
        indexId, new Stamps(0, 0, askedAt, 0, 0, 0), (a, b) -> a.askedAt() > b.askedAt() ? a : b);
  }
}
