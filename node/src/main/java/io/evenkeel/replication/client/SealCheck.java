package io.evenkeel.replication.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Ranges;
import io.evenkeel.map.Seal;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Permit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One call to {@link DocumentClient#confirm}. It does its work on the loop. */
final class SealCheck {
  private final WriteSender writes;
  private final Seal seal;
  private final WriteOp.Arrival since;
  private final Permit permit;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  SealCheck(WriteSender writes, Seal seal, WriteOp.Arrival since, Permit permit) {
    this.writes = writes;
    this.seal = seal;
    this.since = since;
    this.permit = permit;
  }

  CompletableFuture<?> start(Loop loop, Set<Integer> excused) {
    loop.execute(
        () -> {
          Ranges ranges = writes.ranges();
          Stream<Integer> groups =
              IntStream.range(0, ranges.count()).boxed().filter(id -> !excused.contains(id));
          var _ = askAll(groups, ranges).thenRun(() -> outcome.complete(true));
        });
    return outcome;
  }

  private CompletableFuture<Boolean> askAll(Stream<Integer> groups, Ranges ranges) {
    return Futures.all(groups.map(group -> ask(group, ranges.depth(group))).toList())
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> ask(int group, int depth) {
    return writes
        .ask(group, depth, seal, since, permit)
        .thenCompose(
            results -> {
              if (results.equals(List.of(WriteErrors.DEFERRED))) {
                Ranges ranges = writes.ranges();
                return askAll(ranges.heirsOf(group, depth).stream(), ranges);
              }
              if (!results.isEmpty() && results.getFirst() instanceof WriteResult.Failed failed) {
                outcome.completeExceptionally(failed.toException());
              }
              return completedFuture(true);
            });
  }
}
