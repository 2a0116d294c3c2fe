package io.evenkeel.replication.log;

import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.Mismatch;
import io.evenkeel.replication.PeerMessage.Pledge;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.store.Entry;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LiveEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member's side of the log for one epoch in which it does not lead. */
public final class Follower {
  private final Member member;
  private final Trail trail;

  /** The last position known to match this epoch's leader, or -1. */
  private long matched = -1;

  private @Nullable Progress reported;
  private boolean wantsSearchable;
  private long rollCall;
  private long reportedStep;
  private @Nullable Replica leader;

  public Follower(Member member, Trail trail) {
    this.trail = trail;
    this.member = member;
  }

  public boolean reportsSearchable() {
    return wantsSearchable;
  }

  public void receive(Append append) {
    member.host.loop.requireInLoop();
    member.deletes.learn(append.deletes(), member.host.now());
    GroupLog log = member.log();
    long position = append.previous().position();
    if (log.flaw() != Flaw.NONE) {
      complain(append, Mismatch.NOWHERE);
    } else if (position > log.last().position()) {
      complain(append, log.last().position());
    } else if (position < log.applied()) {
      skipApplied(append);
    } else if (!log.pointAt(position).equals(append.previous())) {
      complain(append, position == log.applied() ? Mismatch.NOWHERE : log.applied());
    } else {
      accept(append, append.entries(), position);
    }
  }

  /** Applied entries cannot be undone, so the leader's log must agree on the last of them. */
  private void skipApplied(Append append) {
    GroupLog log = member.log();
    List<LiveEntry> entries = append.entries();
    long known = log.applied() - append.previous().position();
    if (known > entries.size()) {
      if (matched < log.applied()) {
        complain(append, log.applied());
      }
    } else if (entries.get((int) known - 1).entry().point().equals(log.pointAt(log.applied()))) {
      accept(append, entries.subList((int) known, entries.size()), log.applied());
    } else {
      complain(append, Mismatch.NOWHERE);
    }
  }

  private void accept(Append append, List<LiveEntry> entries, long after) {
    GroupLog log = member.log();
    leader = append.from();
    if (append.announcement() != null) {
      member.timetable().hear(leader, append.announcement());
    }
    for (LiveEntry live : entries) {
      Entry entry = live.entry();
      long position = entry.position();
      if (position > log.last().position() || !log.pointAt(position).equals(entry.point())) {
        if (position <= log.committed()) {
          // Only after an operator gave up on the disks that held these entries.
          complain(append, Mismatch.NOWHERE);
          return;
        }
        member.host.history.append(log, live);
      }
    }
    if (append.traces() != null) {
      trail.add(append.traces(), matched);
    }
    matched = Math.max(matched, after + entries.size());
    member.witnesses().learn(Math.min(append.committed(), matched));
    member.clearance().clear(Math.min(append.cleared(), matched));
    member.releases().covered(append.covered(), append.searchable());
    member.releases().update(log.applied());
    member.apply();
    consider(append.pledge());
    wantsSearchable = append.wantsSearchable();
    rollCall = Math.max(rollCall, append.rollCall());
    if (!member.inSync() && matched >= append.committed()) {
      member.host.reentry.caughtUp(member);
    }

    if (append.wantsAnswer() && log.applied() == log.committed()) {
      reported = null;
    }
    report();
  }

  /**
   * Takes a pledge only when in touch with everyone that it binds, so that a joiner which cannot
   * reach one member stays out, and only with no fence up, since the joiner will know of none.
   */
  private void consider(@Nullable Pledge pledge) {
    if (pledge == null || member.pledge() != null || member.fence.holds()) {
      return;
    }
    Host host = member.host;
    boolean isJoiner = pledge.joiner().equals(host.self);
    List<Replica> needed = isJoiner ? member.group().inSync() : List.of(pledge.joiner());
    if ((isJoiner || member.inSync()) && needed.stream().allMatch(host.neighbours::inTouch)) {
      member.take(pledge);
    }
  }

  private void complain(Append append, long retryAfter) {
    Host host = member.host;
    host.send(
        append.from().server(),
        new Mismatch(member.id, append.epoch(), host.self, append.round(), retryAfter));
  }

  private long searchable() {
    boolean joinsLater =
        !member.inSync() && (member.host.reentry.holdsBack(member) || member.awaitsItsIndexes());
    return joinsLater ? IndexProgress.NOT_READY : member.indexed();
  }

  /**
   * Tells the leader how far this member has got, if that has changed. An edit is released a moment
   * after it is applied, so one report serves for both unless a tick comes between.
   */
  public void report() {
    member.host.loop.requireInLoop();
    report(/* mayWait= */ member.host.index.keepsUp());
  }

  public void tick() {
    member.host.loop.requireInLoop();
    report(/* mayWait= */ false);
  }

  private void report(boolean mayWait) {
    if (matched < 0 || leader == null) {
      return;
    }
    var progress =
        new Progress(
            member.id,
            member.group().epoch(),
            member.host.self,
            Math.min(matched, member.log().durable()),
            member.log().applied(),
            member.releases().released(),
            wantsSearchable ? searchable() : IndexProgress.NOT_READY,
            member.fence.holds(),
            member.pledge() != null,
            rollCall,
            null);
    long step = member.timetable().known();
    if (reported == null
        || step > reportedStep
        || !reported.equals(mayWait ? progress.with(reported.applied(), null) : progress)) {
      reported = progress;
      reportedStep = step;
      member.host.send(
          leader.server(), progress.with(progress.applied(), member.timetable().echo(leader)));
    }
  }
}
