package io.evenkeel.replication.reads;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.AwaitCheckpoint;
import io.evenkeel.replication.ClientMessage.Searchable;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.DueWaits;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Waits until what this server has applied is searchable. */
public final class Refreshes {
  /** A position in the log of a group of that depth, which its halves go on from. */
  private record Goal(int group, int depth, long position, List<Long> indexIds) {}

  private record Waiter(List<Goal> goals, long sinceNanos, CompletableFuture<Searchable> done) {}

  private final Host host;
  private final Map<Integer, Member> members;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Runnable checkAgain = this::check;

  public Refreshes(Host host, Map<Integer, Member> members) {
    this.host = host;
    this.members = members;
  }

  public CompletableFuture<Searchable> await(List<String> indexes) {
    host.loop.requireInLoop();
    List<Long> ids =
        host.map.indexes().stream()
            .filter(index -> indexes.isEmpty() || indexes.contains(index.name()))
            .map(IndexInfo::id)
            .toList();
    List<Goal> goals =
        members.values().stream()
            .map(each -> new Goal(each.id, each.depth(), each.log().applied(), ids))
            .toList();
    var waiter = new Waiter(goals, host.now(), new CompletableFuture<>());
    waiters.add(waiter);
    check();
    return waiter.done;
  }

  public CompletableFuture<AwaitCheckpoint.Reached> checkpoint(AwaitCheckpoint ask) {
    host.loop.requireInLoop();
    var groups = new ArrayList<AwaitCheckpoint.Applied>();
    var shown = new ArrayList<CompletableFuture<Void>>();
    for (Member member : members.values()) {
      Standing standing = member.standing();
      if (standing != null
          && standing.leased(host.now())
          && member.log().applied() >= member.releases().debt().due()) {
        long next = member.log().state().marks().nextSeqNo(ask.indexId());
        var applied = new AwaitCheckpoint.Applied(member.id, member.depth(), next);
        shown.add(
            standing
                .dueWaits()
                .await(lastTimedEdit(standing), DueWaits.Reader.READ)
                .thenAccept(
                    due -> {
                      if (due) {
                        groups.add(applied);
                      }
                    }));
      }
    }
    return await(List.of(ask.index()))
        .thenCombine(
            Futures.all(shown),
            (searchable, _) -> new AwaitCheckpoint.Reached(searchable.mapVersion(), groups));
  }

  private static long lastTimedEdit(Standing standing) {
    GroupLog log = standing.log();
    return log.overwrites().awaited(standing.timetable().mayShow(), log.applied(), _ -> true);
  }

  public void check() {
    host.loop.requireInLoop();
    waiters.removeIf(
        waiter ->
            isMet(waiter)
                ? waiter.done.complete(new Searchable(host.map.version()))
                : host.now() - waiter.sinceNanos > Timing.REFRESH_DEADLINE.toNanos());
    if (!waiters.isEmpty()) {
      host.indexWaits.afterNextStep(checkAgain);
    }
  }

  private boolean isMet(Waiter waiter) {
    return waiter.goals.stream().allMatch(this::isReached);
  }

  private boolean isReached(Goal goal) {
    return host.map.ranges().heirsOf(goal.group, goal.depth).stream()
        .map(members::get)
        .filter(member -> member != null && member.inSync())
        .allMatch(member -> isReached(goal, member));
  }

  /** A broken index is not waited for. It answers no search until it shows the position. */
  private boolean isReached(Goal goal, Member member) {
    if (host.index.searchablePosition(member.id, goal.indexIds) >= goal.position) {
      return true;
    }
    Set<Long> broken = host.index.broken();
    boolean excused =
        !broken.isEmpty()
            && member.indexed() >= goal.position
            && goal.indexIds.stream()
                .allMatch(
                    id ->
                        broken.contains(id)
                            || host.index.searchablePosition(member.id, List.of(id))
                                >= goal.position);
    if (excused) {
      member.releases().owe(goal.position);
    }
    return excused;
  }
}
