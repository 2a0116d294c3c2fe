package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Ranges;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Futures;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Ends a part whose group has split. No leader admits it any more. But an attempt that was logged
 * before the split is in both halves' logs, and each commits or drops its own writes of it. So each
 * is asked, and a write that its half does not have is deferred, to be sent there as a new part.
 */
final class SplitParts {
  private SplitParts() {}

  /** {@code inquire} gives the results that a group has for the part. */
  static void resolve(
      PendingPart whole, Ranges ranges, IntFunction<CompletableFuture<List<WriteResult>>> inquire) {
    if (!whole.isInDoubt() || whole.part.ops().isEmpty()) {
      whole.fail(WriteErrors.DEFERRED);
      return;
    }
    List<Integer> groups =
        whole.part.ops().stream().map(op -> ranges.groupOf(Hashes.of(op.id()))).toList();
    var answers = new TreeMap<Integer, CompletableFuture<List<WriteResult>>>();
    groups.forEach(group -> answers.computeIfAbsent(group, inquire::apply));
    var _ =
        Futures.all(List.copyOf(answers.values()))
            .thenRun(
                () -> {
                  var results = new ArrayList<WriteResult>();
                  for (int i = 0; i < groups.size(); i++) {
                    List<WriteResult> known = requireNonNull(answers.get(groups.get(i))).join();
                    results.add(i < known.size() ? known.get(i) : WriteErrors.DEFERRED);
                  }
                  whole.results.complete(results);
                });
  }
}
