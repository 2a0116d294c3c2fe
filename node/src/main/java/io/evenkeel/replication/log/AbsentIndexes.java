package io.evenkeel.replication.log;

import static io.evenkeel.replication.Condition.NoIndex.INDEX_ID;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Lineage;
import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.log.ArrivalOrder.Verdict;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells whether a request is too late for an index that has no stored stamps: one that is deleted,
 * or {@linkplain Condition.NoIndex none at all}. It goes by what this leader remembers, and refuses
 * what it cannot tell. Times are on the group's clock. Confined to the loop.
 */
final class AbsentIndexes {
  /** The date of the last noted delete of an id is kept as that of a query in this index. */
  private static final long NOTES = ~INDEX_ID;

  /** No listing has it. */
  private static final String ANY_ID = "";

  private final Leader leader;

  /** By index, when this leader first had a map without it. */
  private final Map<Long, Long> deletedAt = new HashMap<>();

  private List<Lineage.Deleted> known;

  AbsentIndexes(Leader leader) {
    this.leader = leader;
    known = map().lineage().deleted();
  }

  /** Dates the deletions that the server's map has brought. */
  void followMap() {
    List<Lineage.Deleted> deleted = map().lineage().deleted();
    if (!deleted.equals(known)) {
      Set<Lineage.Deleted> old = Set.copyOf(known);
      long now = leader.clockNanos();
      deletedAt.values().removeIf(time -> now - time > Timing.LONGEST_REQUEST);
      deleted.stream()
          .filter(each -> !old.contains(each))
          .forEach(each -> deletedAt.put(each.id(), now));
      known = deleted;
    }
  }

  boolean answers(WriteOp op) {
    return op.onlyAsks() && map().index(op.indexId()) == null;
  }

  /**
   * Whether it can answer the whole part. A write asks about no index once it has made one, and a
   * delete that is noted after that must learn of the index from this server's reply.
   */
  boolean answers(Part part, long routersMapVersion) {
    boolean asks = !part.ops().isEmpty() && part.ops().stream().allMatch(this::answers);
    return part.indexId() == INDEX_ID
        ? map().version() >= routersMapVersion && (asks || part.deleting() != null)
        : asks && map().lineage().explainsAbsence(part.indexId());
  }

  /** Judges a question, or notes a delete that met no index. */
  Verdict decide(WriteOp op, WriteOp.Arrival request, Dates dates, LaterDeletes deletes) {
    if (op.condition() instanceof Condition.NoIndex missing && missing.deletes()) {
      note(keyOf(op), request, dates);
      note(keyOf(missing, ANY_ID), request, dates);
      return Verdict.IN_TIME;
    }
    followMap();
    Asked asked = dates.asked(request);
    Stamps last = leader.recent.last(op.indexId(), keyOf(op));
    Long deletion = op.condition().equals(Condition.NEVER) ? deletedAt.get(op.indexId()) : null;
    boolean inTime =
        !isInDoubt(op, dates.laterFrom(request), dates.now())
            && deletes.spare(op, asked)
            && (last == null || asked.mayFollow(Asked.of(last)))
            && (deletion == null || asked.isInTimeFor(Asked.by(deletion, 0, 0)));
    return inTime ? Verdict.IN_TIME : Verdict.LATE;
  }

  /** The followers learn its date with the part's entry, in case one of them leads next. */
  private void note(long key, WriteOp.Arrival request, Dates dates) {
    Stamps last = leader.recent.last(INDEX_ID, key);
    Stamps stamps =
        dates.written(
            request, last, last == null || dates.asked(request).mayFollow(Asked.of(last)));
    leader.recent.add(INDEX_ID, key, stamps);
    leader.member.deletes.addUnknown(NOTES, leader.serverNanos(stamps.askedAt()));
    leader.callRoll();
  }

  /** Whether a request that came after that time may have dealt with the id, and left no stamps. */
  private boolean isInDoubt(WriteOp op, long time, long now) {
    boolean forgotten = leader.recent.mayLack(op.indexId(), time, now);
    long serverNanos = leader.serverNanos(time);
    return op.indexId() == INDEX_ID
        ? forgotten && !leader.member.deletes.after(NOTES, serverNanos).isEmpty()
        : forgotten;
  }

  private static long keyOf(WriteOp op) {
    return op.condition() instanceof Condition.NoIndex missing
        ? keyOf(missing, missing.anyId() ? ANY_ID : op.id())
        : Hashes.of(op.id());
  }

  private static long keyOf(Condition.NoIndex missing, String id) {
    return Hashes.of(missing.name() + "/" + id);
  }

  private ClusterMap map() {
    return leader.member.host.map;
  }
}
