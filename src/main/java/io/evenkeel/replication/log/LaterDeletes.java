package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.member.RecentDeletes.Delete;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The deletes by query that one attempt's held-up writes could undo. Any that comes while the
 * attempt waits {@linkplain Barriers bars} it. One thread at a time may use this.
 */
final class LaterDeletes {
  private final Part part;
  private final @Nullable IndexInfo index;
  private final DeleteQuery.Matcher matcher;

  /** The latest first. */
  private final List<Delete> deletes;

  /** Null until the queries have been run. */
  private @Nullable Map<String, Integer> firstMatches;

  /** Call on the loop. */
  LaterDeletes(Leader leader, Part part, Dates dates) {
    this.part = part;
    index = leader.member.host.map.index(part.indexId());
    matcher = leader.member.host.parts.matcher();
    OptionalLong from =
        part.ops().stream()
            .map(WriteOp::arrival)
            .filter(part::yieldsToDeletes)
            .mapToLong(arrival -> dates.laterFrom(arrival, part))
            .min();
    deletes =
        from.isEmpty()
            ? List.of()
            : leader.member.deletes.after(part.indexId(), leader.serverNanos(from.getAsLong()));
  }

  /** Call off the loop. */
  void runQueries() {
    if (index != null && !deletes.isEmpty()) {
      firstMatches =
          matcher.firstMatches(
              index,
              deletes.stream().map(Delete::query).toList(),
              part.ops().stream().filter(op -> op.source() != null).toList());
    }
  }

  /** Whether one that was asked for after that time on the server's clock may match the write. */
  boolean mayMatch(WriteOp op, long nanos) {
    if (deletes.isEmpty()) {
      return false;
    }
    // A question stands for a write whose listing is not here.
    int first =
        firstMatches == null || op.onlyAsks()
            ? 0
            : firstMatches.getOrDefault(op.id(), deletes.size());
    return first < deletes.size() && deletes.get(first).askedNanos() - nanos > 0;
  }
}
