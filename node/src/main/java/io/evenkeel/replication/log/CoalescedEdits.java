package io.evenkeel.replication.log;

import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.log.ArrivalOrder.Verdict;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Other routers' edits of one listing, which are put just before an edit that replaces them all.
 * These <b>riders</b> get their versions, and are never stored, so they need no room.
 *
 * <p>Their receipts are logged after the edit that replaces them. So none is acknowledged without
 * it, and a rider whose receipt is lost has only left a gap in the versions.
 */
final class CoalescedEdits {
  /**
   * @param logged takes its receipt, once that is in the log
   */
  record Rider(Part part, ArrivalOrder order, Consumer<Receipt> logged) {}

  private record Seat(Rider rider, Receipt receipt) {}

  private final Leader leader;
  private final ListingId id;
  private final List<Seat> seats = new ArrayList<>();
  private Listing latest;
  private int edits;

  /** It has no riders yet. */
  CoalescedEdits(Leader leader, Listing stored) {
    this.leader = leader;
    id = stored.fullId();
    latest = stored;
  }

  /** Whether the part only replaces one listing, whatever is stored. */
  static boolean mayRide(Part part) {
    return part.settled().isEmpty()
        && !part.ops().isEmpty()
        && part.ops().stream()
            .allMatch(op -> replacesWhole(op) && op.id().equals(part.ops().getFirst().id()));
  }

  private static boolean replacesWhole(WriteOp op) {
    return op.kind() == WriteOp.Kind.INDEX
        && op.fields() == null
        && op.basis() == null
        && op.start() == null
        && (op.condition() instanceof Condition.None
            || op.condition() instanceof Condition.External);
  }

  /**
   * Takes the riders that can go before a part's edits of the listing. It changes nothing else.
   *
   * @param first the first of those edits
   */
  void board(Part part, Dates dates, WriteOp first, long seqNo) {
    List<WriteOp> replacing = part.ops().stream().filter(op -> op.id().equals(id.id())).toList();
    if (!replacing.stream().allMatch(op -> isLike(op, first))) {
      return;
    }
    Footprint footprint = leader.footprintOf(id, latest);
    Set<RequestId> aboard = new HashSet<>(List.of(part.request()));
    for (Rider rider : leader.queue.ridersFor(id)) {
      Dates own = rider.order.dates();
      boolean inOrder =
          !leader.barriers.bars(id, own.sentAt())
              && own.cameAt() <= dates.sentAt() // Or it would have overtaken that part.
              && rider.part.ops().stream()
                  .allMatch(
                      op ->
                          isLike(op, first)
                              && rider.order.judge(op, footprint) == Verdict.IN_TIME
                              && followsTheSeated(op, own))
              && replacing.stream()
                  .allMatch(edit -> isNoEarlier(edit, dates, rider.part.ops(), own));
      if (inOrder && aboard.add(rider.part.request())) {
        seat(rider, first, seqNo);
      }
    }
  }

  /** Riders wait in the order in which they reached the leader, which may not be their own. */
  private boolean followsTheSeated(WriteOp op, Dates dates) {
    return seats.stream()
        .map(Seat::rider)
        .allMatch(each -> isNoEarlier(op, dates, each.part.ops(), each.order.dates()));
  }

  private static boolean isLike(WriteOp op, WriteOp other) {
    return replacesWhole(op)
        && (op.condition() instanceof Condition.None)
            == (other.condition() instanceof Condition.None);
  }

  private static boolean isNoEarlier(WriteOp op, Dates dates, List<WriteOp> others, Dates theirs) {
    Asked asked = dates.asked(op.arrival());
    return others.stream()
        .allMatch(
            other ->
                op.arrival() == null
                    ? other.arrival() == null
                    : asked.isInTimeFor(theirs.asked(other.arrival())));
  }

  private void seat(Rider rider, WriteOp next, long firstSeqNo) {
    Listing after = latest;
    var items = new ArrayList<Receipt.Item>();
    for (WriteOp op : rider.part.ops()) {
      if (!Versions.allow(op, after)) {
        return;
      }
      after = versionAfter(after, op, firstSeqNo + edits + items.size());
      items.add(
          new Receipt.Item(Receipt.Fate.UPDATED, after.version(), after.seqNo(), after.term()));
    }
    // Near the highest version, the part's own edits could no longer all follow.
    if (Versions.allow(next, after) && after.version() < Long.MAX_VALUE - Integer.MAX_VALUE) {
      latest = after;
      edits += items.size();
      seats.add(new Seat(rider, new Receipt(rider.part.request(), List.copyOf(items))));
    }
  }

  private Listing versionAfter(Listing before, WriteOp op, long seqNo) {
    return new Listing(
        before.indexId(),
        before.hash(),
        before.id(),
        op.source(),
        Versions.next(op, before),
        before.external(),
        seqNo,
        leader.member.group().epoch(),
        op.mappingVersion(),
        before.owner(),
        before.stamps());
  }

  /** Leaves the riders' steps at the entry that is being made, and gives the footprint. */
  Footprint leaveSteps(long position) {
    Footprint footprint = leader.footprintOf(id, latest);
    for (Seat seat : seats) {
      for (WriteOp op : seat.rider.part.ops()) {
        Footprint.Step step = seat.rider.order.stepOf(op, false, footprint);
        Stamps before = footprint.stamps();
        Stamps after = seat.rider.order.dates().written(op.arrival(), before, step.last());
        leader.footprints.log(position, id, before, step, after);
        footprint = leader.footprints.of(id, after);
      }
    }
    return footprint;
  }

  /** The version that the riders leave. */
  Listing latest() {
    return latest;
  }

  /** How many sequence numbers they take. */
  int edits() {
    return edits;
  }

  /** Call once the edit that replaces them is logged. */
  void logReceipts() {
    for (Seat seat : seats) {
      leader.barriers.raise(id, seat.rider.order.dates().cameAt());
      leader.append(leader.marks(), List.of(), seat.receipt);
      seat.rider.logged.accept(seat.receipt);
    }
  }
}
