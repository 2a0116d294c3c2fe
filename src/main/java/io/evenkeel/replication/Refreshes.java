package io.evenkeel.replication;

import io.evenkeel.replication.ClientMessage.Searchable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Waits until what this server has applied is searchable. */
final class Refreshes {
  private record Goal(Member member, long position) {
    boolean met() {
      return member.standing() == null || member.searchable() >= position;
    }
  }

  private record Waiter(List<Goal> goals, long sinceNanos, CompletableFuture<Searchable> done) {}

  /** How long a router waits for the reply. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Host host;
  private final Collection<Member> members;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Runnable checkAgain = this::check;

  Refreshes(Host host, Collection<Member> members) {
    this.host = host;
    this.members = members;
  }

  CompletableFuture<Searchable> await() {
    List<Goal> goals = members.stream().map(each -> new Goal(each, each.log().applied())).toList();
    var waiter = new Waiter(goals, host.now(), new CompletableFuture<>());
    waiters.add(waiter);
    check();
    return waiter.done;
  }

  void check() {
    waiters.removeIf(
        waiter ->
            isMet(waiter)
                ? waiter.done.complete(new Searchable(host.map.version()))
                : host.now() - waiter.sinceNanos > TIMEOUT.toNanos());
    if (!waiters.isEmpty()) {
      host.indexWaits.afterNextStep(checkAgain);
    }
  }

  private boolean isMet(Waiter waiter) {
    return waiter.goals.stream().allMatch(Goal::met);
  }
}
