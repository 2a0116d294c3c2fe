package io.evenkeel.replication.client;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.ListingId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a router's writes to one id in order. Parts are retried each at its own pace, so a later
 * one could otherwise be admitted first. A turn is one call's writes to one group. Confined to the
 * loop.
 */
final class Turns {
  /** It is over once its own writes and all those that it followed have their results. */
  private static final class Turn {
    final Permit permit;
    final CompletableFuture<?> over;
    final List<ListingId> keys = new ArrayList<>();

    Turn(Permit permit, CompletableFuture<?> over) {
      this.permit = permit;
      this.over = over;
    }
  }

  private final Loop loop;
  private final Map<ListingId, Turn> lastById = new HashMap<>();
  private final Map<Integer, Set<Turn>> openByGroup = new HashMap<>();

  Turns(Loop loop) {
    this.loop = loop;
  }

  /**
   * Completes once the earlier writes to these ids have their results, or with false if that takes
   * too long. Later ones wait until {@code answered} completes too.
   */
  CompletableFuture<Boolean> take(
      int group, List<WriteOp> ops, Permit permit, CompletableFuture<?> answered) {
    loop.requireInLoop();
    CompletableFuture<?> clear = allOver(lastTurns(ops));
    var turn = new Turn(permit, CompletableFuture.allOf(clear, answered));
    Set<Turn> open = openByGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>());
    open.add(turn);
    add(turn, ops);
    turn.over.thenRun(
        () -> {
          open.remove(turn);
          turn.keys.forEach(key -> lastById.remove(key, turn));
        });
    return inTime(clear);
  }

  /** The permits of the last turns that have these ids, and are not over. */
  List<Permit> lastFor(List<WriteOp> ops) {
    return lastTurns(ops).stream().map(turn -> turn.permit).toList();
  }

  boolean isTaken(ListingId id) {
    return lastById.containsKey(id);
  }

  /** Completes once the writes to that id so far have their results. */
  CompletableFuture<?> afterLast(ListingId id) {
    Turn last = lastById.get(id);
    return last == null ? CompletableFuture.completedFuture(true) : last.over;
  }

  /** Adds these writes to the last turn that has any of their ids. There must be only one. */
  void join(List<WriteOp> ops) {
    loop.requireInLoop();
    add(lastTurns(ops).getFirst(), ops);
  }

  private List<Turn> lastTurns(List<WriteOp> ops) {
    var turns = new LinkedHashSet<Turn>();
    for (WriteOp op : ops) {
      Turn last = lastById.get(new ListingId(op.indexId(), op.id()));
      if (last != null) {
        turns.add(last);
      }
    }
    return List.copyOf(turns);
  }

  private void add(Turn turn, List<WriteOp> ops) {
    for (WriteOp op : ops) {
      turn.keys.add(new ListingId(op.indexId(), op.id()));
      lastById.put(turn.keys.getLast(), turn);
    }
  }

  /** Waits in the same way for the writes to a group that nobody may be waiting for any more. */
  CompletableFuture<Boolean> afterUnwanted(int group, Ranges ranges) {
    // A turn stays with the group that it was taken for, which may have split since.
    var open = new ArrayList<Turn>();
    ranges.lineOf(group).forEach(each -> open.addAll(openByGroup.getOrDefault(each, Set.of())));
    return inTime(
        allOver(open.stream().filter(turn -> turn.permit.state() != Permit.State.HOLDS).toList()));
  }

  private static CompletableFuture<?> allOver(Collection<Turn> turns) {
    return CompletableFuture.allOf(
        turns.stream().map(turn -> turn.over).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Boolean> inTime(CompletableFuture<?> clear) {
    return within(Timing.WRITE_DEADLINE, clear);
  }

  /** Completes when that does, or with false after so long. */
  CompletableFuture<Boolean> within(long nanos, CompletableFuture<?> clear) {
    if (clear.isDone()) {
      return CompletableFuture.completedFuture(true);
    }
    var result = new CompletableFuture<Boolean>();
    Loop.Timer timer = loop.schedule(Duration.ofNanos(nanos), () -> result.complete(false));
    clear.thenRunAsync(
        () -> {
          timer.cancel();
          result.complete(true);
        },
        loop);
    return result;
  }
}
