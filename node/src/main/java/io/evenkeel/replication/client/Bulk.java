package io.evenkeel.replication.client;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.ListingId;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cuts one call's writes into parts by group, and sends each group's parts one after another. */
final class Bulk {
  static final long PART_BYTES = 384 << 10;

  /** A leader may take only the start of a part, and is then sent no more than it may take next. */
  private static final int LEAST_WRITES = 64;

  static final int FEW_WRITES = 32;

  /** A group at some depth, and what completes once all its writes have their results. */
  private record Queue(int group, int depth, CompletableFuture<Boolean> over) {}

  private final WriteSender sender;
  private final List<WriteOp> ops;
  private final Permit permit;
  private final WriteResult[] results;
  private final Set<Integer> begunGroups = new HashSet<>();
  private final long firstNumber;
  private final long calledNanos;
  private final long roomByNanos;

  // Which writes have been in a part, and when each first was.
  private final BitSet sent = new BitSet();
  private final long[] sentNanos;

  /**
   * A write that is sent again, by its client or its router, must not follow its next to that id.
   */
  private final Map<WriteOp.Chain, WriteResult> refused = new HashMap<>();

  private final CompletableFuture<List<WriteResult>> done;
  private int unanswered;

  private Bulk(
      WriteSender sender,
      List<WriteOp> ops,
      Permit permit,
      CompletableFuture<List<WriteResult>> done) {
    this.sender = sender;
    this.ops = ops;
    this.permit = permit;
    this.done = done;
    results = new WriteResult[ops.size()];
    unanswered = ops.size();
    firstNumber = sender.takeNumbers(ops.size());
    calledNanos = sender.nowNanos();
    sentNanos = new long[ops.size()];
    // A request that does not yield can run for hours, so each of its calls has its own time.
    roomByNanos =
        Timing.BALANCE_DEADLINE
            + ops.stream()
                .map(WriteOp::arrival)
                .filter(Objects::nonNull)
                .filter(WriteOp.Arrival::yields)
                .mapToLong(WriteOp.Arrival::latestNanos)
                .max()
                .orElse(sender.nowNanos());
  }

  /** The positions of each group's writes. It needs no loop, so callers do the hashing. */
  static Map<Integer, List<Integer>> split(List<WriteOp> ops, Ranges ranges) {
    return split(ops, slotsById(ops), ranges);
  }

  /** Puts the writes to one id together, so that its leader can log them as one. */
  private static List<Integer> slotsById(List<WriteOp> ops) {
    var byId = LinkedHashMap.<ListingId, List<Integer>>newLinkedHashMap(ops.size());
    for (int slot = 0; slot < ops.size(); slot++) {
      WriteOp op = ops.get(slot);
      byId.computeIfAbsent(new ListingId(op.indexId(), op.id()), _ -> new ArrayList<>(1)).add(slot);
    }
    var slots = new ArrayList<Integer>(ops.size());
    byId.values().forEach(slots::addAll);
    return slots;
  }

  private static Map<Integer, List<Integer>> split(
      List<WriteOp> ops, List<Integer> slots, Ranges ranges) {
    var byGroup = new TreeMap<Integer, List<Integer>>();
    for (Integer slot : slots) {
      int group = ranges.groupOf(Hashes.of(ops.get(slot).id()));
      byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(slot);
    }
    return byGroup;
  }

  static void send(
      WriteSender sender,
      Lines lines,
      Convoys convoys,
      List<WriteOp> ops,
      Ranges ranges,
      Map<Integer, List<Integer>> slotsByGroup,
      Permit permit,
      CompletableFuture<List<WriteResult>> done) {
    var bulk = new Bulk(sender, ops, permit, done);
    slotsByGroup.forEach(
        (group, slots) -> {
          List<WriteOp> own = slots.stream().map(ops::get).toList();
          lines.send(own, () -> bulk.sendInTurn(convoys, group, ranges.depth(group), slots, own));
        });
  }

  /** Sends writes whose turn has come. */
  static CompletableFuture<List<WriteResult>> sendNow(
      WriteSender sender, List<WriteOp> ops, Permit permit) {
    var bulk = new Bulk(sender, ops, permit, new CompletableFuture<>());
    var _ = bulk.sendToTheirGroups(slotsById(ops));
    return bulk.done;
  }

  /** Completes once those writes, whose turn has come, have their results. */
  private CompletableFuture<?> sendToTheirGroups(List<Integer> slots) {
    Ranges ranges = sender.ranges();
    var ends = new ArrayList<CompletableFuture<Boolean>>();
    split(ops, slots, ranges)
        .forEach(
            (group, own) -> {
              var queue = new Queue(group, ranges.depth(group), new CompletableFuture<>());
              ends.add(queue.over);
              sendNext(queue, own, own.size());
            });
    return Futures.all(ends);
  }

  /** Completes once those writes have their results. */
  private CompletableFuture<?> sendInTurn(
      Convoys convoys, int group, int depth, List<Integer> slots, List<WriteOp> own) {
    var shared = own.size() <= FEW_WRITES ? convoys.take(group, own, permit) : null;
    if (shared != null) {
      return shared.thenApply(some -> record(slots, some));
    }
    var over = new CompletableFuture<Boolean>();
    convoys
        .turns
        .take(group, own, permit, over)
        .thenAccept(
            inTime -> {
              if (inTime) {
                sendNext(new Queue(group, depth, over), slots, slots.size());
              } else {
                refuse(slots, WriteErrors.refused(group, Obstacle.OVERLOADED));
                over.complete(true);
              }
            });
    return over;
  }

  private void sendNext(Queue queue, List<Integer> slots, int most) {
    var taken = new ArrayList<WriteOp>();
    long indexId = ops.get(slots.getFirst()).indexId();
    long bytes = 0;
    for (int slot : slots.subList(0, Math.min(most, slots.size()))) {
      WriteOp op = ops.get(slot);
      if (op.indexId() != indexId || (!taken.isEmpty() && bytes + op.bytes() > PART_BYTES)) {
        break;
      }
      taken.add(op);
      bytes += op.bytes();
    }
    long now = sender.nowNanos();
    long[] numbers = new long[taken.size()];
    int sentBefore = 0;
    for (int i = 0; i < numbers.length; i++) {
      int slot = slots.get(i);
      numbers[i] = firstNumber + slot;
      if (sent.get(slot)) {
        sentBefore++;
      } else {
        sent.set(slot);
        sentNanos[slot] = now;
      }
    }
    var history =
        new PendingPart.History(begunGroups.add(queue.group), sentBefore, roomByNanos, calledNanos);
    sender
        .send(queue.group, queue.depth, numbers, taken, ops.size() > FEW_WRITES, permit, history)
        .thenAccept(some -> answered(queue, slots, some));
  }

  private void answered(Queue queue, List<Integer> slots, List<WriteResult> some) {
    List<Integer> rest = record(slots, some);
    if (rest.isEmpty()) {
      queue.over.complete(true);
      return;
    }
    // Waiting as long again for each later part would hold up the whole bulk for minutes. And
    // a client that resends the failed writes would put them after later ones to the same ids.
    WriteResult.Failed failed = setbackIn(some);
    if (failed != null) {
      refuse(
          rest,
          failed.isUnknown() ? WriteErrors.refused(queue.group, Obstacle.NOT_LEADER) : failed);
      queue.over.complete(true);
    } else if (some.contains(WriteErrors.DEFERRED) && isOverdue(rest.getFirst())) {
      refuse(rest, WriteErrors.refused(queue.group, Obstacle.UNEVEN));
      queue.over.complete(true);
    } else if (sender.ranges().depth(queue.group) != queue.depth) {
      var _ = sendToTheirGroups(rest).thenRun(() -> queue.over.complete(true));
    } else {
      sendNext(queue, rest, Math.max(LEAST_WRITES, 4 * some.size()));
    }
  }

  /** Any of the results can be one, since each half of a group that has split gives its own. */
  private static WriteResult.@Nullable Failed setbackIn(List<WriteResult> results) {
    for (WriteResult result : results) {
      if (result instanceof WriteResult.Failed failed
          && failed.status() > 409
          && !WriteErrors.refusesOneId(failed)) {
        return failed;
      }
    }
    return null;
  }

  /** A write whose turn came only after the deadline may still wait for as long as one attempt. */
  private boolean isOverdue(int slot) {
    long now = sender.nowNanos();
    return permit.state() == Permit.State.HOLDS
        && now - roomByNanos > 0
        && now - sentNanos[slot] > Timing.LONGEST_PARKING;
  }

  private void refuse(List<Integer> slots, WriteResult why) {
    var _ = record(slots, Collections.nCopies(slots.size(), why));
  }

  /** Returns the slots that are still to be sent, in their order. */
  private List<Integer> record(List<Integer> slots, List<WriteResult> some) {
    var rest = new ArrayList<Integer>();
    for (int i = 0; i < slots.size(); i++) {
      int slot = slots.get(i);
      WriteResult result = i < some.size() ? some.get(i) : WriteErrors.DEFERRED;
      WriteOp op = ops.get(slot);
      if (result.equals(WriteErrors.DEFERRED)) {
        result = refused.isEmpty() ? result : refused.getOrDefault(op.chain(), result);
      } else if (WriteErrors.refusesOneId(result) || (op.retries() && result.isConflict())) {
        refused.put(op.chain(), result);
      }
      if (result.equals(WriteErrors.DEFERRED)) {
        rest.add(slot);
      } else {
        results[slot] = result;
        unanswered--;
      }
    }
    if (unanswered == 0) {
      done.complete(List.of(results));
    }
    return rest;
  }
}
