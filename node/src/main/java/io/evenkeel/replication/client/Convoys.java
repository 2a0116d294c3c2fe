package io.evenkeel.replication.client;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Permit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the requests that wait for one id share a turn, and so a commit. Otherwise a busy id would
 * take only one request for each. Confined to the loop.
 */
final class Convoys {
  private record Rider(
      WriteOp op, Permit permit, CompletableFuture<WriteResult> done, long cameNanos) {}

  private final WriteSender sender;
  final Turns turns;

  /** The convoys that still wait for their turns, by their permits. */
  private final Map<Permit, Convoy> boarding = new HashMap<>();

  Convoys(WriteSender sender, Turns turns) {
    this.sender = sender;
    this.turns = turns;
  }

  /** Takes a call's writes to one group if they have to wait, and otherwise returns null. */
  @Nullable CompletableFuture<List<WriteResult>> take(int group, List<WriteOp> ops, Permit permit) {
    List<Permit> awaited = turns.lastFor(ops);
    if (awaited.isEmpty() || !mayShare(ops.getFirst(), ops)) {
      return null;
    }
    Convoy convoy = awaited.size() == 1 ? boarding.get(awaited.getFirst()) : null;
    List<Rider> riders =
        ops.stream()
            .map(op -> new Rider(op, permit, new CompletableFuture<>(), cameNanos(op)))
            .toList();
    if (convoy != null && mayShare(convoy.riders.getFirst().op, ops)) {
      convoy.riders.addAll(riders);
      turns.join(ops);
    } else {
      convoy = new Convoy(group, riders);
      boarding.put(convoy, convoy);
      turns.take(group, ops, convoy, convoy.over).thenAccept(convoy::depart);
    }
    return Futures.all(riders.stream().map(Rider::done).toList());
  }

  private long cameNanos(WriteOp op) {
    WriteOp.Arrival request = op.arrival();
    return request == null ? sender.nowNanos() : request.request().middleNanos();
  }

  /** A leader judges a part's mapping as a whole. */
  private static boolean mayShare(WriteOp one, List<WriteOp> others) {
    return others.stream()
        .allMatch(
            other ->
                one.indexId() == other.indexId() && one.mappingVersion() == other.mappingVersion());
  }

  private final class Convoy implements SharedPermit {
    final CompletableFuture<Boolean> over = new CompletableFuture<>();
    final List<Rider> riders = new ArrayList<>();
    private final int group;

    Convoy(int group, List<Rider> first) {
      this.group = group;
      riders.addAll(first);
    }

    @Override
    public State state() {
      return riders.stream()
          .map(rider -> rider.permit.state())
          .max(Comparator.naturalOrder())
          .orElse(State.HOLDS);
    }

    @Override
    public boolean anyWaits() {
      return riders.stream().anyMatch(rider -> rider.permit.state() != State.ENDED);
    }

    void depart(boolean inTime) {
      boarding.remove(this);
      if (!inTime) {
        var refusal = WriteErrors.refused(group, Obstacle.OVERLOADED);
        riders.forEach(rider -> rider.done.complete(refusal));
      }
      // Requests pass each other on a busy router, and one that fell behind would be late.
      long now = sender.nowNanos();
      riders.sort(Comparator.comparingLong(rider -> rider.cameNanos - now));
      send();
    }

    /** Those that were dropped because another's client left are sent again without it. */
    private void send() {
      for (Rider rider : riders) {
        if (rider.permit.state() == State.ENDED) {
          rider.done.complete(WriteErrors.unwanted());
        }
      }
      riders.removeIf(rider -> rider.done.isDone());
      if (riders.isEmpty()) {
        over.complete(true);
        return;
      }
      Map<Integer, Integer> surplus = surplusOf(Bulk.PART_BYTES);
      List<Integer> sent =
          IntStream.range(0, riders.size()).filter(at -> !surplus.containsKey(at)).boxed().toList();
      Bulk.sendNow(sender, sent.stream().map(at -> riders.get(at).op).toList(), this)
          .thenAccept(results -> answered(sent, results, surplus));
    }

    private Map<Integer, Integer> surplusOf(long roomBytes) {
      return Surplus.among(riders.stream().map(Rider::op).toList(), roomBytes);
    }

    private void answered(
        List<Integer> sent, List<WriteResult> results, Map<Integer, Integer> surplus) {
      var all = new WriteResult[riders.size()];
      for (int i = 0; i < results.size(); i++) {
        all[sent.get(i)] = results.get(i);
      }
      surplus.forEach((at, last) -> all[at] = Surplus.resultAfter(all[last], group));
      if (results.contains(WriteErrors.LATE)) {
        supersedeLate(all);
      }
      for (int at = 0; at < all.length; at++) {
        if (!all[at].equals(WriteErrors.unwanted())) {
          riders.get(at).done.complete(all[at]);
        }
      }
      send();
    }

    /** A leader refuses a late edit before it has seen the later one, as a new leader must. */
    private void supersedeLate(WriteResult[] results) {
      surplusOf(0)
          .forEach(
              (at, last) -> {
                if (results[at].equals(WriteErrors.LATE)
                    && results[last] instanceof WriteResult.Written stored) {
                  results[at] = Surplus.resultAfter(stored, group);
                }
              });
    }
  }
}
