package io.evenkeel.replication;

import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.replication.PeerMessage.CopyTaken;
import io.evenkeel.replication.PeerMessage.Differs;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.LogReport;
import io.evenkeel.replication.PeerMessage.Mismatch;
import io.evenkeel.replication.PeerMessage.Pledge;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.PeerMessage.Ready;
import io.evenkeel.store.Change;
import io.evenkeel.store.GroupLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on one server. It follows the map, and is at any time one of:
 *
 * <ul>
 *   <li>the <em>leader</em>, when the map names this run as such;
 *   <li>a <em>follower</em>, in sync or joining, which takes the leader's entries;
 *   <li><em>receiving a copy</em>, during which it has no log and answers nothing.
 * </ul>
 */
final class Member implements GroupLog.Observer {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);

  final Host host;
  final int id;
  final Fence fence;
  final Settling settling;
  final Proposer proposer;
  private final Evictions evictions;
  private final Recovery recovery;
  private final CopyReceiver copy;
  private final StallWatch syncs;
  private final Runnable advanceAgain = this::advanced;

  private Group group;
  // Worked out when the map or the pledge changes, because every write asks.
  private List<Replica> peers = List.of();
  private boolean writable;

  private GroupLog log;
  private Releases releases;
  private Witnesses witnesses;
  private @Nullable Pledge pledge;
  private volatile @Nullable Leader leader;
  private Follower follower;

  /** Whether the scrub has found this copy wrong, and the member has yet to leave the set. */
  private boolean unsound;

  private boolean closed;

  private volatile @Nullable Standing standing;

  @SuppressWarnings("NullAway.Init") // The log and what goes with it are set by use().
  Member(Host host, Group group, boolean stored) {
    this.host = host;
    this.group = group;
    id = group.id();
    fence = new Fence(host);
    settling = new Settling(host);
    proposer = new Proposer(host);
    syncs = new StallWatch(host.loop, Timing.STALL);
    evictions = new Evictions(this);
    recovery = new Recovery(this);
    copy = new CopyReceiver(this);
    follower = new Follower(this);
    bind(null);
    use(stored);
  }

  /** Opens what the store holds of the group, or empties it. */
  void use(boolean stored) {
    log =
        stored
            ? GroupLog.open(host.store, id, host.loop, this)
            : GroupLog.empty(host.store, id, host.loop, this);
    releases = new Releases(host, id, log.applied());
    witnesses = new Witnesses(this, log);
    follower = new Follower(this);
  }

  Group group() {
    return group;
  }

  GroupLog log() {
    return log;
  }

  Releases releases() {
    return releases;
  }

  Witnesses witnesses() {
    return witnesses;
  }

  @Nullable Leader leader() {
    return leader;
  }

  /** Null unless this run is in sync. Any thread may ask. */
  @Nullable Standing standing() {
    return standing;
  }

  @Nullable Pledge pledge() {
    return pledge;
  }

  boolean inSync() {
    return group.inSync().contains(host.self) && !host.ended(host.self) && !unsound;
  }

  long searchable() {
    return host.index.searchablePosition(id);
  }

  /** The other replicas that commits and leases need: those in sync, and a pledged joiner. */
  List<Replica> peers() {
    return peers;
  }

  /** Whether the in-sync set is on two machines. With fewer, nothing is committed. */
  boolean writable() {
    return writable;
  }

  private void bind(@Nullable Pledge taken) {
    pledge = taken;
    var needed = new ArrayList<>(group.inSync());
    if (taken != null) {
      needed.add(taken.joiner());
    }
    needed.remove(host.self);
    peers = List.copyOf(needed);
  }

  /** Binds this member to a joiner until the epoch ends. */
  void take(Pledge taken) {
    bind(taken);
    if (taken.joiner().equals(host.self)) {
      releases.owe(taken.floor());
    }
    publish();
  }

  /** Acts on the group as the host's map now shows it. */
  void adopt(Group next) {
    Group previous = group;

    group = next;
    writable = host.map.machinesOf(next.inSyncServers()) >= 2;
    settling.observe(next);
    boolean newEpoch = next.epoch() != previous.epoch();
    if (newEpoch) {
      fence.moved(previous, pledge == null ? null : pledge.joiner(), next);
      witnesses.moved(previous, next);
      bind(null);
      follower = new Follower(this);
      LOG.debug("Group {} is at epoch {} with {}", id, next.epoch(), next.inSyncServers());
    }
    if (unsound && !next.inSync().contains(host.self)) {
      unsound = false;
      suspend();
      use(false);
    }
    if (standing == null && inSync() && Math.max(searchable(), 0) < releases.released()) {
      // A refresh may have passed this member over while it was only pledged.
      releases.owe(releases.released());
    }
    if (standing == null && inSync() && group.leader() == host.self.server()) {
      // This log has won a recovery, and entries that it has yet to apply may have been
      // acknowledged.
      releases.owe(log.lastEdited());
    }
    takeRole(newEpoch);
    publish();
  }

  private void takeRole(boolean newEpoch) {
    boolean leads = inSync() && group.leader() == host.self.server();
    if (!leads) {
      resign();
      if (newEpoch) {
        host.send(group.leader(), new Ready(id, group.epoch(), host.self));
      }
    } else if (leader == null) {
      copy.abandon();
      leader = new Leader(this);
      leader.beginEpoch();
    } else if (newEpoch) {
      leader.beginEpoch();
    }
  }

  private void resign() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  /** Tells other threads what they may answer. */
  void publish() {
    if (!inSync()) {
      standing = null;
      return;
    }
    long until = host.neighbours.answerUntilNanos(group.inSync(), peers());
    long reign = leader == null ? 0 : leader.reign;
    long doubtful = leader == null ? Long.MAX_VALUE : leader.inherited;
    standing = new Standing(log, releases, witnesses, group.epoch(), until, reign, doubtful);
  }

  void receive(GroupMessage message) {
    switch (message) {
      case Append append -> {
        if (obeys(append, append.toBoot()) && !copy.active()) {
          follower.receive(append);
        }
      }
      case CopyPiece piece -> {
        if (obeys(piece, piece.toBoot()) && !inSync() && !unsound) {
          copy.receive(piece);
        }
      }
      case Differs verdict -> {
        if (obeys(verdict, verdict.toBoot()) && inSync()) {
          LOG.error(
              "This server's copy of group {} differs from the others', and will be replaced", id);
          unsound = true;
          resign();
          publish();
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

  /** After a restart the map here can be older than the log, which must not be led back. */
  private boolean obeys(GroupMessage message, long toBoot) {
    return toBoot == host.self.bootId()
        && message.epoch() == group.epoch()
        && message.epoch() >= log.last().epoch();
  }

  /** Stops using the log, whose data is about to be replaced. */
  void suspend() {
    standing = null;
    bind(null);
    log.close();
  }

  void tick() {
    copy.tick();
    if (copy.active()) {
      return;
    }
    advanced();
    publish();
    log.forgetReceiptsOlderThan(Timing.RECEIPT_LIFE);
    if (leader == null || !leader.needsOldEntries()) {
      // Old entries serve only members that are out. Dropped young, they never reach a table file.
      boolean whole = group.inSyncServers().containsAll(group.members());
      log.trim(host.parts.limits().keptLogBytes() / (whole ? 256 : 1));
    }
    if (unsound) {
      evictions.leave();
    } else if (!inSync()) {
      recovery.tick();
    } else if (!evictions.tick() && leader != null) {
      leader.tendSet();
    }
    if (leader != null) {
      leader.tick();
    }
  }

  /** Whether something is under way that a tick could move on. */
  boolean busy() {
    return standing == null
        || pledge != null
        || group.inSync().size() < group.members().size()
        || log.state().applied().epoch() != group.epoch()
        || releases.released() < log.last().position()
        || (leader != null && leader.busy());
  }

  /** All that a member which is not busy needs between ticks: its leases passed on to readers. */
  void renew() {
    publish();
    if (leader != null && leader.established()) {
      leader.moves().tick();
    }
  }

  /** Advances again after the index's next step, if that could release or report something. */
  void watchIndex() {
    if (standing == null
        || releases.released() < log.applied()
        || follower.reportsSearchable()
        || (leader != null && leader.moves().underWay())) {
      host.indexWaits.afterNextStep(advanceAgain);
    }
  }

  /** Whether this server's disk has held the group up for too long. */
  boolean diskStuck() {
    boolean unsynced = log.durable() < log.last().position();
    return !copy.active() && syncs.stalled(unsynced, log.durable());
  }

  @Override
  public void opened() {
    host.parts.listener().reset(id);
  }

  @Override
  public void applied(long position, List<Change> changes) {
    host.parts.listener().applied(id, position, changes);
    releases.applied(position, changes);
  }

  @Override
  public void advanced() {
    if (copy.active() || closed) {
      return;
    }
    if (log.state().applied().epoch() == group.epoch()) {
      fence.established();
      witnesses.established();
    }
    releases.update(log.applied());
    watchIndex();
    if (leader != null) {
      leader.advance();
    } else {
      follower.report(false);
    }
    log.apply(host.map.version());
  }

  void close() {
    closed = true;
    resign();
    copy.close();
    suspend();
  }
}
