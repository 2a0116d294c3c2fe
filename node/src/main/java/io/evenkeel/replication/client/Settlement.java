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
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call to {@link DocumentClient#settle}, or to settle all. It does its work on the loop. */
final class Settlement {
  private final Loop loop;
  private final WriteSender writes;
  private final Turns turns;
  private final long indexId;
  private final WriteOp.@Nullable Arrival arrival;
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
      WriteOp.@Nullable Arrival arrival,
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

  CompletableFuture<Map<Integer, WriteResult.Failed>> of(Map<Integer, List<String>> idsByGroup) {
    return completedFuture(idsByGroup.entrySet())
        .thenComposeAsync(
            all ->
                Futures.all(
                    all.stream()
                        .map(
                            each ->
                                settle(
                                    each.getKey(),
                                    each.getKey(),
                                    first.depth(each.getKey()),
                                    each.getValue()))
                        .toList()),
            loop)
        .thenApply(_ -> failures);
  }

  CompletableFuture<Map<Integer, Stamps>> ofAll() {
    return of(IntStream.range(0, first.count())
            .boxed()
            .collect(Collectors.toMap(group -> group, _ -> List.of())))
        .thenApply(
            failed -> {
              if (!failed.isEmpty()) {
                throw failed.values().iterator().next().toException();
              }
              return starts;
            });
  }

  /**
   * Settles some ids, or with none all that a group had at some depth, wherever they are by now.
   *
   * @param named the group under which the caller gave them
   */
  private CompletableFuture<Boolean> settle(int named, int group, int depth, List<String> ids) {
    Ranges ranges = writes.ranges();
    var byGroup = new TreeMap<Integer, List<String>>();
    if (ids.isEmpty()) {
      ranges.heirsOf(group, depth).forEach(heir -> byGroup.put(heir, ids));
    }
    ids.forEach(
        id ->
            byGroup.computeIfAbsent(ranges.groupOf(Hashes.of(id)), _ -> new ArrayList<>()).add(id));
    var ends = new ArrayList<CompletableFuture<Boolean>>();
    byGroup.forEach((each, own) -> ends.add(settleIn(named, each, ranges, own)));
    return Futures.all(ends).thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> settleIn(
      int named, int group, Ranges ranges, List<String> ids) {
    int depth = ranges.depth(group);
    return turns
        .afterUnwanted(group, ranges)
        .thenCompose(
            inTime ->
                inTime
                    ? writes.settle(group, depth, indexId, ids, arrival, deleting, permit)
                    : completedFuture(
                        new Settled(WriteErrors.refused(group, Obstacle.OVERLOADED), null)))
        .thenCompose(
            settled -> {
              if (WriteErrors.DEFERRED.equals(settled.failure())) {
                return settle(named, group, depth, ids);
              }
              failures.computeIfAbsent(named, _ -> settled.failure());
              starts.computeIfAbsent(group, _ -> settled.start());
              return completedFuture(true);
            });
  }
}
