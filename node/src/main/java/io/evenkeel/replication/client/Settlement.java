package io.evenkeel.replication.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.replication.client.WriteSender.Settled;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Stamps;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call to {@link DocumentClient#settleAll}. It does its work on the loop. */
final class Settlement {
  private final Loop loop;
  private final WriteSender writes;
  private final Turns turns;
  private final long indexId;
  private final WriteOp.Arrival arrival;
  private final @Nullable DeleteQuery deleting;
  private final Permit permit;
  private final Ranges first;
  private final Map<Integer, WriteResult.Failed> failures = new TreeMap<>();
  private final Map<Integer, Stamps> starts = new TreeMap<>();

  Settlement(
      Loop loop,
      WriteSender writes,
      Turns turns,
      long indexId,
      WriteOp.Arrival arrival,
      @Nullable DeleteQuery deleting,
      Permit permit) {
    this.loop = loop;
    this.writes = writes;
    this.turns = turns;
    this.indexId = indexId;
    this.arrival = arrival;
    this.deleting = deleting;
    this.permit = permit;
    first = writes.ranges();
  }

  CompletableFuture<Map<Integer, Stamps>> ofAll() {
    return completedFuture(IntStream.range(0, first.count()).boxed())
        .thenComposeAsync(groups -> settleEach(groups, first), loop)
        .thenApply(
            _ -> {
              if (!failures.isEmpty()) {
                throw failures.values().iterator().next().toException();
              }
              return starts;
            });
  }

  private CompletableFuture<Boolean> settleEach(Stream<Integer> groups, Ranges ranges) {
    return Futures.all(groups.map(group -> settle(group, ranges.depth(group))).toList())
        .thenApply(_ -> true);
  }

  /** Settles all that a group had at some depth, wherever that is by now. */
  private CompletableFuture<Boolean> settle(int group, int depth) {
    return turns
        .afterUnwanted(group, writes.ranges())
        .thenCompose(
            inTime ->
                inTime
                    ? writes.settle(group, depth, indexId, arrival, deleting, permit)
                    : completedFuture(
                        new Settled(WriteErrors.refused(group, Obstacle.OVERLOADED), null)))
        .thenCompose(
            settled -> {
              if (WriteErrors.DEFERRED.equals(settled.failure())) {
                Ranges ranges = writes.ranges();
                return settleEach(ranges.heirsOf(group, depth).stream(), ranges);
              }
              failures.computeIfAbsent(group, _ -> settled.failure());
              starts.computeIfAbsent(group, _ -> settled.start());
              return completedFuture(true);
            });
  }
}
