package io.evenkeel.replication.client;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Permit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the single writes that wait for one id share a turn, and so a commit. Otherwise a busy id
 * would take only one write for each. Confined to the loop.
 */
final class Convoys {
  private record Rider(WriteOp op, Permit permit, CompletableFuture<List<WriteResult>> done) {}

  private final WriteSender sender;
  private final Turns turns;

  /** The convoys that still wait for their turns, by their permits. */
  private final Map<Permit, Convoy> boarding = new HashMap<>();

  Convoys(WriteSender sender, Turns turns) {
    this.sender = sender;
    this.turns = turns;
  }

  /** Takes the write if it has to wait for another to its id, and otherwise returns false. */
  boolean take(int group, WriteOp op, Permit permit, CompletableFuture<List<WriteResult>> done) {
    Permit last = turns.lastFor(op);
    if (last == null) {
      return false;
    }
    var rider = new Rider(op, permit, done);
    Convoy waiting = boarding.get(last);
    if (waiting != null && waiting.riders.stream().allMatch(each -> mayShare(each.op, op))) {
      waiting.riders.add(rider);
      return true;
    }
    var convoy = new Convoy(group, rider);
    boarding.put(convoy, convoy);
    turns.take(group, List.of(op), convoy, convoy.over).thenAccept(convoy::depart);
    return true;
  }

  /** A leader judges a part's mapping as a whole, and applies its writes in the order given. */
  private static boolean mayShare(WriteOp one, WriteOp other) {
    WriteOp.Arrival first = one.arrival();
    WriteOp.Arrival second = other.arrival();
    return one.mappingVersion() == other.mappingVersion()
        && one.needsNewestMapping() == other.needsNewestMapping()
        && ((first == null || second == null)
            ? Objects.equals(first, second)
            : Math.abs(first.nanos() - second.nanos()) <= Timing.SIMULTANEOUS);
  }

  private final class Convoy implements SharedPermit {
    final CompletableFuture<Boolean> over = new CompletableFuture<>();
    final List<Rider> riders = new ArrayList<>();
    private final int group;

    Convoy(int group, Rider first) {
      this.group = group;
      riders.add(first);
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
        riders.forEach(rider -> rider.done.complete(List.of(refusal)));
      }
      send();
    }

    /** Those that were dropped because another's client left are sent again without it. */
    private void send() {
      for (Rider rider : riders) {
        if (rider.permit.state() == State.ENDED) {
          rider.done.complete(List.of(WriteErrors.unwanted()));
        }
      }
      riders.removeIf(rider -> rider.done.isDone());
      if (riders.isEmpty()) {
        over.complete(true);
        return;
      }
      Bulk.sendNow(sender, riders.stream().map(Rider::op).toList(), this)
          .thenAccept(this::answered);
    }

    private void answered(List<WriteResult> results) {
      for (int i = 0; i < results.size(); i++) {
        if (!results.get(i).equals(WriteErrors.unwanted())) {
          riders.get(i).done.complete(List.of(results.get(i)));
        }
      }
      send();
    }
  }
}
