package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.PeerMessage.DeleteAge;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.log.Footprint.Step;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The stamps of ids that have no row to store them in, as after an update's 404. Each is a
 * <b>note</b> in its leader's memory. One that is forgotten counts for every such id of its index.
 * Times are on the group's clock. Confined to the loop.
 */
final class MissedIds {
  private static final int MOST_NOTES = 4_096;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /**
   * The request that made the last of some notes is told apart, since a bulk may make them all.
   *
   * @param othersBy by when the requests of the others had come
   */
  private record Forgotten(Stamps last, long othersBy) {
    Forgotten then(Forgotten next) {
      boolean own = Asked.of(next.last).continues(Asked.of(last));
      return new Forgotten(next.last, own ? othersBy : askedAt());
    }

    long askedAt() {
      return Math.max(last.askedAt(), othersBy);
    }

    Footprint footprint() {
      return new Footprint(
          asNote(askedAt(), last),
          List.of(Step.unknown(Asked.of(last)), Step.unknown(Asked.by(othersBy, 0, 0))));
    }
  }

  private final Leader leader;

  /** The oldest first. */
  private final LinkedHashMap<ListingId, Stamps> notes = new LinkedHashMap<>();

  /** By index, those that are forgotten, or that earlier leaders made. */
  private final Map<Long, Forgotten> forgotten = new HashMap<>();

  MissedIds(Leader leader) {
    this.leader = leader;
    long nowNanos = leader.member.host.now();
    for (DeleteAge age : leader.member.deletes.ages(nowNanos, Long.MAX_VALUE)) {
      if (age.indexId() < 0) {
        forget(~age.indexId(), asNote(leader.groupTime(nowNanos - age.nanos()), Stamps.NONE));
      }
    }
  }

  /** No entry has logged such stamps. */
  static boolean isNote(Stamps stamps) {
    return stamps.epoch() == 0;
  }

  private static Stamps asNote(long askedAt, Stamps request) {
    return new Stamps(0, 0, askedAt, request.router(), request.routerNanos(), 0);
  }

  /** That of an id which has no row. */
  Footprint footprintOf(ListingId id) {
    Stamps noted = notes.isEmpty() ? null : notes.get(id);
    Forgotten any = noted != null || forgotten.isEmpty() ? null : forgotten.get(id.indexId());
    return any == null ? Footprint.of(noted) : any.footprint();
  }

  /** The followers learn its date with the next entry, as that of a delete in no real index. */
  void note(ListingId id, Stamps stamps) {
    notes.putLast(id, asNote(stamps.askedAt(), stamps));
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
    forgotten.values().removeIf(each -> now - each.askedAt() > Timing.LONGEST_REQUEST);
  }

  private void forgetOldest() {
    var oldest = notes.pollFirstEntry();
    forget(oldest.getKey().indexId(), oldest.getValue());
  }

  private void forget(long indexId, Stamps note) {
    forgotten.merge(indexId, new Forgotten(note, LONG_AGO), Forgotten::then);
  }
}
