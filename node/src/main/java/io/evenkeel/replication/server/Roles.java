package io.evenkeel.replication.server;

import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.replication.PeerMessage.CopyTaken;
import io.evenkeel.replication.PeerMessage.Differs;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.PeerMessage.Mismatch;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.PeerMessage.Ready;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.catchup.CopyBudget;
import io.evenkeel.replication.catchup.CopyReceiver;
import io.evenkeel.replication.catchup.Recovery;
import io.evenkeel.replication.catchup.Splitter;
import io.evenkeel.replication.catchup.Unpooled;
import io.evenkeel.replication.log.Follower;
import io.evenkeel.replication.log.Leader;
import io.evenkeel.replication.log.Trail;
import io.evenkeel.replication.member.Evictions;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Resignation;
import io.evenkeel.replication.member.StallWatch;
import io.evenkeel.replication.moves.MoveMeter;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.GroupLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one {@link Member} by the map, its messages and the clock. At any time the member is one
 * of:
 *
 * <ul>
 *   <li>the <em>leader</em>, when the map names this run as such;
 *   <li>a <em>follower</em>, in sync or joining, which takes the leader's entries;
 *   <li><em>receiving a copy</em>, during which its log stands still and it answers nothing;
 *   <li><em>splitting</em>, during which its log stands still too, and after which two others take
 *       its place.
 * </ul>
 */
final class Roles {
  private static final Logger LOG = LoggerFactory.getLogger(Roles.class);

  final Member member;
  private final Host host;
  private final CopyBudget copies;
  private final Evictions evictions;
  private final Recovery recovery;
  private final Resignation resignation;
  private final CopyReceiver copy;
  private final Splitter splitter;
  private final Discard discard;
  private final MoveMeter moves;
  private final StallWatch syncs;
  private final Trail trail = new Trail();
  private final Runnable advance = this::advance;
  private volatile @Nullable Leader leader;
  private Follower follower;
  private boolean closed;

  Roles(
      Host host,
      CopyBudget copies,
      Unpooled unpooled,
      Function<Runnable, Member> opening,
      Consumer<Roles> whenSplit) {
    this.host = host;
    this.copies = copies;
    member = opening.apply(advance);
    splitter = new Splitter(member, () -> whenSplit.accept(this));
    syncs = new StallWatch(host.loop, Timing.STALL);
    evictions = new Evictions(member, peer -> leader != null && leader.waitsFor(peer));
    recovery = new Recovery(member, unpooled);
    resignation = new Resignation(member, this::resign);
    discard = new Discard(member);
    moves = new MoveMeter(member);
    follower = new Follower(member, trail);
    copy = new CopyReceiver(member, this::copied);
  }

  long copiedPieces() {
    return copy.piecesWritten();
  }

  private void copied() {
    follower = new Follower(member, trail);
    if (member.shouldLead() || mustSplit()) {
      adopt(member.group());
    }
  }

  /** Any thread may ask. */
  @Nullable Leader leader() {
    return leader;
  }

  /** Whether the map has split the group, and the copy here is still whole. */
  boolean mustSplit() {
    return member.depth() < host.map.ranges().depth(member.id);
  }

  boolean isReadyToSplit() {
    return splitter.isReady();
  }

  /**
   * The member goes on answering under the leases that it has, since neither half can commit
   * without it. But its neighbours take it to know of any removal that the map shows.
   */
  private void split() {
    resign();
    copy.abandon();
    if (!copy.active()) {
      splitter.begin();
    }
    if (!host.map.ranges().heirsOf(member.id, member.depth()).stream()
            .allMatch(id -> host.map.group(id).inSync().contains(host.self))
        || host.ended(host.self)) {
      member.stopAnswering();
    }
  }

  /** Whether the member's log is to be left alone. */
  private boolean standsStill() {
    return copy.active() || splitter.active();
  }

  void adopt(Group group) {
    host.loop.requireInLoop();
    if (mustSplit()) {
      split();
      return;
    }
    boolean newEpoch = member.adopt(group);
    if (newEpoch) {
      follower = new Follower(member, trail);
      LOG.debug("Group {} is at epoch {} with {}", member.id, group.epoch(), group.inSyncServers());
    }
    if (!member.inSync()) {
      splitter.abandon();
    }
    if (!member.shouldLead()) {
      resign();
      if (newEpoch) {
        host.send(group.leader(), new Ready(member.id, group.epoch(), host.self));
      }
    } else if (leader == null) {
      copy.abandon();
      if (copy.active()) {
        return;
      }
      member.startLeading();
      leader = new Leader(member, copies, trail);
      leader.beginEpoch();
    } else if (newEpoch) {
      leader.beginEpoch();
    }
    member.publish();
  }

  private void resign() {
    if (leader != null) {
      leader.close();
      leader = null;
      member.stopLeading();
    }
  }

  void receive(GroupMessage message) {
    host.loop.requireInLoop();
    if (mustSplit()) {
      return;
    }
    switch (message) {
      case Append append -> {
        if (member.obeys(append, append.toBoot()) && !copy.active()) {
          follower.receive(append);
          watchIndex();
        }
      }
      case CopyPiece piece -> {
        if (member.obeys(piece, piece.toBoot())
            && !member.inSync()
            && !member.unsound()
            && host.store.takesCopies()) {
          copy.receive(piece);
        }
      }
      case Differs verdict -> {
        if (member.obeys(verdict, verdict.toBoot()) && member.inSync()) {
          LOG.error(
              "This server's copy of group {} differs from the others', and will be replaced",
              member.id);
          member.distrust();
          resign();
        }
      }
      case LogReport report -> recovery.receive(report);
      case Progress _, Mismatch _, Ready _, CopyTaken _ -> {
        if (leader != null) {
          leader.receive(message);
        }
      }
    }
  }

  /**
   * The others may have gone back in time too, so the copy is marked at once, and they are told
   * before one can send a new copy.
   */
  void remind(LogPosition commit) {
    host.loop.requireInLoop();
    if (!standsStill() && member.hasForgotten(commit)) {
      LOG.error(
          "This server's copy of group {} lacks writes that this very process had synced, as after a machine is resumed from an old image. The copy is now untrusted",
          member.id);
      member.distrust();
      resign();
      member.log().distrust();
      for (Replica peer : member.peers()) {
        var reminder = new Probe.Remind(peer.bootId(), List.of(commit));
        var _ =
            host.parts
                .calls()
                .call(host.map.server(peer.server()).address(), reminder, Probe.Remind.TIMEOUT);
      }
    }
  }

  /** Commits, applies, releases and reports whatever now can be. */
  void advance() {
    host.loop.requireInLoop();
    if (standsStill() || closed) {
      return;
    }
    if (member.hasAppliedThisEpoch()) {
      member.fence.established();
      member.witnesses().established();
    }
    member.releases().update(member.log().applied());
    watchIndex();
    if (leader != null) {
      leader.advance();
    } else {
      follower.report();
    }
    member.apply();
  }

  /** Advances again after the index's next step, if that could release or report something. */
  private void watchIndex() {
    if (member.standing() == null
        || member.releases().awaitsIndex(member.log().applied())
        || follower.reportsSearchable()
        || (leader != null && leader.moves().underWay())) {
      host.indexWaits.afterNextStep(advance);
    }
  }

  void tick() {
    host.loop.requireInLoop();
    copy.tick();
    moves.tick();
    splitter.tick();
    if (standsStill()) {
      return;
    }
    advance();
    member.publish();
    trim(member.log(), member.group());
    resignation.tick();
    if (member.unsound()) {
      evictions.leave();
    } else if (!member.inSync()) {
      recovery.tick();
    } else if (leader != null && leader.reachesNoFollower() && evictions.mayStepOut()) {
      evictions.stepOut("leaving, since no follower takes its entries");
    } else if (!evictions.tick() && leader != null) {
      leader.tendSet();
      // A split would make a joiner start again.
      if (leader.established() && member.pledge() == null && !leader.needsOldEntries()) {
        splitter.proposeIfReady();
      }
    }
    if (leader != null) {
      leader.tick();
    } else {
      follower.tick();
    }
  }

  private void trim(GroupLog log, Group group) {
    if (host.store.space() == DiskSpace.Level.EXHAUSTED) {
      return; // Forgetting is a write too.
    }
    log.forgetReceiptsOlderThan(Timing.RECEIPT_LIFE);
    if (leader == null || !leader.needsOldEntries()) {
      // Old entries serve only members that are out. Dropped young, they never reach a table file.
      boolean whole = group.inSyncServers().containsAll(group.members());
      log.trim(host.parts.limits().keptLogBytes() / (whole ? 128 : 1));
    }
  }

  /** Whether something is under way that a tick could move on. */
  boolean busy() {
    return member.standing() == null
        || splitter.active()
        || splitter.isDue()
        || member.pledge() != null
        || member.group().inSync().size() < member.group().members().size()
        || !member.hasAppliedThisEpoch()
        || member.releases().released() < member.log().last().position()
        || (leader != null && leader.busy());
  }

  /** All that a member which is not busy needs between ticks: its leases passed on to readers. */
  void renew() {
    host.loop.requireInLoop();
    member.publish();
    if (leader != null && leader.established()) {
      leader.moves().tick();
    }
  }

  /** Whether the group's members have just confirmed that they do not need the copy here. */
  boolean mayDiscard() {
    return !mustSplit() && discard.isDue() && !copy.active();
  }

  /** Whether this server's disk has held the group up for too long. */
  boolean diskStuck() {
    if (splitter.active()) {
      return splitter.diskStuck();
    }
    GroupLog log = member.log();
    return !copy.active() && syncs.stalled(log.durable() < log.last().position(), log.durable());
  }

  void close() {
    host.loop.requireInLoop();
    closed = true;
    resign();
    copy.close();
    member.suspend();
  }
}
