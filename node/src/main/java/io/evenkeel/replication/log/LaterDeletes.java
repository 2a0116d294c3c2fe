package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.GroupTime;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.Stamps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deletes by query that one attempt's writes could undo. Any that comes while the attempt waits
 * {@linkplain Barriers bars} it. One thread at a time may use this.
 */
final class LaterDeletes {
  private record Later(Asked asked, @Nullable GroupTime date, DeleteQuery query) {
    /** An age grows with each member that passes it on, so a task also goes by the date. */
    boolean mayPrecede(WriteOp.Arrival request, Asked other) {
      Stamps start = request.start();
      return other.mayFollow(asked)
          || (start != null
              && date != null
              && date.isNoLaterThan(new GroupTime(start.epoch(), start.askedAt() + Timing.WINDOW)));
    }

    boolean follows(WriteOp.Arrival request, Stamps start) {
      long cameBy = start.askedAt() + request.latestNanos() - request.earliestNanos();
      return date != null
          && (date.epoch() == start.epoch() ? date.nanos() > cameBy : date.epoch() > start.epoch());
    }
  }

  private final Part part;
  private final Dates dates;
  private final @Nullable IndexInfo index;
  private final DeleteQuery.Matcher matcher;

  /** The latest first. */
  private final List<Later> deletes;

  private DeleteQuery.Matches matches = DeleteQuery.Matches.UNKNOWN;

  /** Call on the loop. */
  LaterDeletes(Leader leader, Part part, Dates dates) {
    this.part = part;
    this.dates = dates;
    index = leader.member.host.map.index(part.indexId());
    matcher = leader.member.host.parts.matcher();
    WriteOp.Arrival first = firstThatYields(part);
    if (first != null && first.start() != null) {
      leader.member.deletes.keepForTask(leader.member.host.now());
    }
    deletes = first == null ? List.of() : after(first, leader);
  }

  private static WriteOp.@Nullable Arrival firstThatYields(Part part) {
    WriteOp.Arrival first = null;
    for (WriteOp op : part.ops()) {
      WriteOp.Arrival request = op.arrival();
      if (request != null
          && request.givesWay()
          && (first == null || request.earliestNanos() - first.earliestNanos() < 0)) {
        first = request;
      }
    }
    return first;
  }

  private List<Later> after(WriteOp.Arrival request, Leader leader) {
    Asked asked = dates.asked(request);
    return leader
        .member
        .deletes
        .after(part.indexId(), leader.serverNanos(dates.laterFrom(request)))
        .stream()
        .map(
            each ->
                new Later(
                    Asked.by(
                        leader.groupTime(each.askedNanos()), each.router(), each.routerNanos()),
                    each.date(),
                    each.query()))
        .filter(each -> !each.mayPrecede(request, asked))
        .toList();
  }

  /** Call off the loop. */
  void runQueries() {
    if (index != null && !deletes.isEmpty()) {
      matches =
          matcher.firstMatches(
              index,
              deletes.stream().map(Later::query).toList(),
              part.ops().stream().filter(op -> op.source() != null).toList());
    }
  }

  boolean isEmpty() {
    return deletes.isEmpty();
  }

  /** Whether a request is in time for them all, whatever they match. */
  boolean precede(Asked asked) {
    return deletes.isEmpty() || deletes.stream().allMatch(each -> asked.mayFollow(each.asked));
  }

  /** Whether the write is in time for all that may match it. */
  boolean spare(WriteOp op, Asked asked) {
    if (op.condition() instanceof Condition.NoIndex missing) {
      return deletes.stream()
          .allMatch(each -> !each.query.mayHaveName(missing.name()) || asked.mayFollow(each.asked));
    }
    // A question stands for a write whose listing is not here.
    int first = op.onlyAsks() ? 0 : matches.firstPossible(op.id());
    return first >= deletes.size()
        || deletes.stream().skip(first).allMatch(each -> asked.mayFollow(each.asked));
  }

  /** Whether one of them came after a task, and would surely have dealt with this write of it. */
  boolean surelyUndo(WriteOp op, WriteOp.Arrival request, Stamps start) {
    Integer first = op.onlyAsks() ? null : matches.first().get(op.id());
    Later later = first == null ? null : deletes.get(first);
    // A script has had its way with a stored listing, but has not stored one that is yet to come.
    return later != null
        && later.follows(request, start)
        && !(op.isCopy() && later.query.scripted());
  }
}
