package io.evenkeel.replication.member;

import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The searches that wait for a member's index to show a committed edit. */
final class IndexGoals {
  private record Goal(SearchedShare share, long position) {}

  private record Wait(Goal goal, HoldLimit limit, CompletableFuture<Boolean> reached) {}

  private final Member member;
  private final Host host;
  private final Map<Goal, Wait> waits = new LinkedHashMap<>();
  private final Runnable look = this::look;
  private boolean ticking;

  /** Where an index stood when a wait ran out. Nothing waits again until it has moved. */
  private volatile long stuckAt = Long.MIN_VALUE;

  IndexGoals(Member member) {
    this.member = member;
    host = member.host;
  }

  /** Completes with whether the share's index got to the position in time. Any thread may ask. */
  CompletableFuture<Boolean> await(SearchedShare share, long position) {
    if (position == 0 || share.searchable(member) >= position) {
      return ShareGuard.YES;
    }
    return host.onLoop(() -> add(new Goal(share, position)));
  }

  private CompletableFuture<Boolean> add(Goal goal) {
    Wait wait =
        waits.computeIfAbsent(
            goal,
            _ -> new Wait(goal, new HoldLimit(member, goal.position), new CompletableFuture<>()));
    judge(wait);
    if (!ticking) {
      tick();
    }
    return wait.reached;
  }

  private void tick() {
    look();
    ticking = !waits.isEmpty();
    if (ticking) {
      host.loop.schedule(Timing.TICK, this::tick);
    }
  }

  private void look() {
    List.copyOf(waits.values()).forEach(this::judge);
  }

  /** An index that is in debt is not waited for, since another member's is ahead of it. */
  private void judge(Wait wait) {
    long now = host.now();
    long searchable = wait.goal.share.searchable(member);
    boolean reached = searchable >= wait.goal.position;
    if (!reached && wait.limit.isOver(now)) {
      stuckAt = searchable;
    }
    if (reached || searchable == stuckAt || !member.releases().debt().isMet(searchable, now)) {
      waits.remove(wait.goal);
      wait.reached.complete(reached);
    } else {
      host.indexWaits.afterNextStep(look);
    }
  }
}
