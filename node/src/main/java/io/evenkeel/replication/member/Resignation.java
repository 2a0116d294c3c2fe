package io.evenkeel.replication.member;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Probe;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.LogPoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hands a group on when its only replica reaches none of its other members, and so can gain no
 * second. The successor is a holder that hears more servers. They talk through the coordinators.
 *
 * <p>A set of one commits nothing, so a log that has its last commit lacks no write. It needs no
 * lease either, so it stops answering before it proposes, and only a new epoch ends that.
 */
public final class Resignation {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long ASKING_PERIOD = 2 * Timing.SECOND;

  /** By then, no member of an earlier set has a lease from here. */
  private static final long ALONE = Timing.promise(Timing.LEASE + Timing.EXTENSION);

  /** How long the group goes unanswered before this member asks for it back. */
  private static final long OFFER_LIFE = 2 * Timing.SECOND;

  private final Member member;
  private final Host host;
  private final Runnable stopLeading;
  private long aloneInEpoch;
  private long dueNanos;

  public Resignation(Member member, Runnable stopLeading) {
    this.member = member;
    this.stopLeading = stopLeading;
    host = member.host;
  }

  /** Makes this server say whether it could succeed to a group. */
  public static void serve(Host host, Map<Integer, Member> members) {
    host.parts
        .calls()
        .serve(
            Probe.AskSuccessor.class,
            host.loop,
            ask -> CompletableFuture.completedFuture(answer(members.get(ask.group()), ask)));
  }

  private static Probe.Successor answer(@Nullable Member member, Probe.AskSuccessor ask) {
    return member != null
            && member.host.self.bootId() == ask.bootId()
            && member.log().flaw() == Flaw.NONE
            && member.log().last().compareTo(new LogPoint(ask.entryEpoch(), ask.position())) >= 0
        ? new Probe.Successor(member.host.neighbours.heard(), member.log().owners())
        : new Probe.Successor(0, List.of());
  }

  public void tick() {
    host.loop.requireInLoop();
    Group group = member.group();
    boolean due = host.now() - dueNanos >= 0;
    if (member.hasResigned()) {
      if (due) {
        member.proposer.change(group, group.leader(), group.inSync(), "nobody has taken over");
      }
    } else if (!isStranded()) {
      aloneInEpoch = 0;
    } else if (aloneInEpoch != group.epoch()) {
      aloneInEpoch = group.epoch();
      dueNanos = host.now() + ALONE;
    } else if (due) {
      dueNanos = host.now() + ASKING_PERIOD;
      group.holders().stream()
          .map(host.map::server)
          .filter(holder -> holder.live() && holder.id() != host.self.server())
          .forEach(this::ask);
    }
  }

  private boolean isStranded() {
    return member.inSync()
        && member.peers().isEmpty()
        && !member.fence.holds()
        && member.group().members().stream()
            .filter(server -> server != host.self.server())
            .noneMatch(server -> host.neighbours.inTouch(host.map.server(server).replica()));
  }

  private void ask(ServerInfo holder) {
    long epoch = member.group().epoch();
    LogPoint needed = lastPossibleCommit();
    var request =
        new Probe.AskSuccessor(member.id, holder.bootId(), needed.epoch(), needed.position());
    var _ =
        host.parts
            .bypass()
            .callByAnyWay(holder.address(), request, TIMEOUT)
            .thenAcceptAsync(reply -> answered(holder, epoch, reply), host.loop);
  }

  /**
   * Only the run that led the holders' set knows of all its commits. For a follower, or after a
   * power cut, any entry of their time may have been committed and shown.
   */
  private LogPoint lastPossibleCommit() {
    long position = member.log().committed();
    long holdersEpoch = member.group().holdersEpoch();
    while (!member.knowsHoldersCommits()
        && position < member.log().last().position()
        && member.log().pointAt(position + 1).epoch() <= holdersEpoch) {
      position++;
    }
    return member.log().pointAt(position);
  }

  private void answered(ServerInfo holder, long epoch, Probe.Successor reply) {
    if (member.group().epoch() == epoch
        && isStranded()
        && reply.heard() > host.neighbours.heard()) {
      member.resign();
      stopLeading.run();
      dueNanos = host.now() + OFFER_LIFE;
      member.proposer.propose(
          member.group(),
          new Command.Resign(member.id, epoch, holder.replica(), reply.owners()),
          "resigning in favour of " + holder.name() + ", since no other member can be reached");
    }
  }
}
