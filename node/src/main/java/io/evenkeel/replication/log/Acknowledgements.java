package io.evenkeel.replication.log;

import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Positions;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.Stamps;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts that a leader has yet to acknowledge, in the order of its log. */
final class Acknowledgements {
  private record Waiter(
      LogPosition end,
      long rollCall,
      long sinceNanos,
      Receipt receipt,
      @Nullable Stamps start,
      Consumer<Verdict> router) {}

  private record Work(long position, Runnable whenReleased) {}

  private final Member member;
  private final Host host;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Work> working = new ArrayDeque<>();
  private long reassuredNanos;

  Acknowledgements(Member member) {
    this.member = member;
    host = member.host;
    reassuredNanos = host.now();
  }

  /** Adds one that waits for everything logged so far, and for the answers to that roll call. */
  void add(long rollCall, Receipt receipt, @Nullable Stamps start, Consumer<Verdict> router) {
    waiters.add(new Waiter(Positions.end(member), rollCall, host.now(), receipt, start, router));
  }

  /** Runs the task once every member has released everything logged so far. */
  void whenReleased(Runnable task) {
    working.add(new Work(member.log().last().position(), task));
  }

  void released(long position) {
    while (!working.isEmpty() && working.getFirst().position <= position) {
      working.removeFirst().whenReleased.run();
    }
  }

  /** Tells the routers whose parts need no later position or roll call. */
  void send(long position, long rollCall, int copies) {
    while (!waiters.isEmpty()
        && waiters.getFirst().end.position() <= position
        && waiters.getFirst().rollCall <= rollCall) {
      Waiter waiter = waiters.removeFirst();
      waiter.router.accept(new Verdict.Done(waiter.receipt, copies, waiter.start, waiter.end));
    }
  }

  /** Whether writes wait longer than a failover would explain, so that more would only pile up. */
  boolean congested() {
    return !waiters.isEmpty() && host.now() - waiters.getFirst().sinceNanos > 3 * Timing.SECOND;
  }

  void tick(List<FollowerLink> needed) {
    reassure();
    Waiter oldest = waiters.peekFirst();
    if (oldest != null) {
      host.slowCommits.note(host.now() - oldest.sinceNanos, () -> awaitedFor(oldest, needed));
    }
  }

  /** Spares the routers from sending their parts again while an index is slow. */
  private void reassure() {
    if (host.now() - reassuredNanos >= Timing.REASSURANCE) {
      reassuredNanos = host.now();
      waiters.stream()
          .takeWhile(
              each ->
                  each.end.position() <= member.log().committed()
                      && reassuredNanos - each.sinceNanos >= Timing.REASSURANCE)
          .forEach(each -> each.router.accept(new Verdict.Waiting(each.receipt.request())));
    }
  }

  private String awaitedFor(Waiter waiter, List<FollowerLink> needed) {
    long position = waiter.end.position();
    boolean committed = position <= member.log().committed();
    Replica last =
        needed.stream()
            .filter(
                link ->
                    (committed ? link.released : link.durable) < position
                        || link.answeredCall < waiter.rollCall)
            .map(link -> link.replica)
            .findFirst()
            .orElse(host.self);
    return last.equals(host.self) && position <= member.releases().released()
        ? "group %d waited for an edit to be due".formatted(member.id)
        : "group %d waited for %s to %s it"
            .formatted(member.id, host.name(last.server()), committed ? "index" : "sync");
  }
}
