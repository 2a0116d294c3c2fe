package io.evenkeel.replication.member;

import io.evenkeel.map.Group;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.Pledge;
import io.evenkeel.replication.leases.LeaseFence;
import io.evenkeel.store.Change;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one server holds of one group: its log, its place in the in-sync set, and what it may tell
 * readers. It acts on nothing by itself. The parts that lead, follow, copy and recover all work on
 * it.
 */
public final class Member implements GroupLog.Observer {
  public final Host host;
  public final int id;
  public final LeaseFence fence;
  public final Settling settling;
  public final Proposer proposer;
  public final RecentDeletes deletes;
  private final Runnable onAdvance;
  private Group group;
  // Worked out when the map or the pledge changes, because every write asks.
  private List<Replica> peers = List.of();
  private boolean writable;

  private GroupLog log;
  private Releases releases;
  private Witnesses witnesses;
  private Precedence precedence;
  private Clearance clearance;
  private Trailing trailing;
  private volatile Timetable timetable;
  private TimedSearches searches;
  private DueWaits dueWaits;
  private volatile @Nullable Pledge pledge;
  // As in Standing.
  private long reign;
  private long doubtful = Long.MAX_VALUE;

  /** Whether this copy has been found wrong, and the member has yet to leave the set. */
  private boolean unsound;

  /** The last epoch in which this run led a set that could commit. */
  private long ledEpoch;

  /** The epoch since which this run has been in sync without a break. */
  private long joinedEpoch = Long.MAX_VALUE;

  /** The epoch in which it has offered its place to another. */
  private long resignedEpoch;

  /** Whether it is in sync, and lacks a standing only because it was made by a split. */
  private boolean justSplit;

  private volatile @Nullable Standing standing;

  public Member(Host host, Group group, boolean stored, Runnable onAdvance) {
    this(host, group, onAdvance);
    use(stored);
  }

  /**
   * One of the groups that a member's copy has just been split into. It has all that member's
   * knowledge and promises, and has yet to adopt the epoch that the split began.
   */
  public Member(Member whole, int id, Runnable onAdvance) {
    this(whole.host, whole.group.withId(id), onAdvance);
    use(whole.log.half(id, this));
    bind(whole.pledge);
    deletes.inherit(whole.deletes);
    fence.inherit(whole.fence);
    settling.inherit(whole.settling);
    witnesses.inherit(whole.witnesses);
    clearance.promise(whole.clearance.promised());
    timetable.inherit(whole.timetable);
    releases.inherit(whole.releases);
    unsound = whole.unsound;
    ledEpoch = whole.ledEpoch;
    joinedEpoch = whole.joinedEpoch;
    resignedEpoch = whole.resignedEpoch;
    justSplit = whole.inSync();
  }

  @SuppressWarnings("NullAway.Init") // The log and what goes with it are set by use().
  private Member(Host host, Group group, Runnable onAdvance) {
    this.host = host;
    deletes = new RecentDeletes(host.now(), indexId -> host.map.index(indexId) != null);
    this.onAdvance = onAdvance;
    this.group = group;
    id = group.id();
    fence = new LeaseFence(host.self, host.loop, host.neighbours, () -> host.map);
    settling = new Settling(host);
    proposer = new Proposer(host);
    bind(null);
  }

  /** Opens what the store holds of the group, or empties it. */
  public void use(boolean stored) {
    host.loop.requireInLoop();
    int depth = host.map.ranges().depth(id);
    use(
        stored
            ? GroupLog.open(host.store, id, depth, host.loop, this)
            : GroupLog.empty(host.store, id, depth, host.loop, this));
  }

  private void use(GroupLog opened) {
    log = opened;
    timetable = new Timetable(host, log);
    releases = new Releases(host, id, log.applied(), timetable);
    witnesses = new Witnesses(this, log);
    precedence = new Precedence(this, log);
    clearance = new Clearance(this, log, precedence);
    var polls = new Polls(host, witnesses);
    trailing = new Trailing(this, log, polls, precedence);
    searches = new TimedSearches(this, log, timetable, polls);
    dueWaits = new DueWaits(this, log, timetable);
  }

  public Group group() {
    return group;
  }

  /** That of the range which its copy has. A damaged copy may have lost the note of it. */
  public int depth() {
    return Math.max(log.state().depth(), host.map.ranges().firstDepth(id));
  }

  /** Ranges in which its group has the hashes that its copy has. */
  public Ranges ranges() {
    return host.map.ranges().atDepth(depth());
  }

  public GroupLog log() {
    return log;
  }

  public Releases releases() {
    return releases;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  public Precedence precedence() {
    return precedence;
  }

  /** Any thread may ask. */
  public Timetable timetable() {
    return timetable;
  }

  /** Has searches show the timed edits up to a committed position. A leader makes that a step. */
  public void owe(long position) {
    if (position > timetable.owed()) {
      timetable.owe(position);
      advanced();
    }
  }

  public Clearance clearance() {
    return clearance;
  }

  /**
   * Starts to apply what two members know to be committed. Searches show whatever is applied, so a
   * leader applies an entry only after a follower has. Entries wait while the index has no room.
   */
  public void apply() {
    host.loop.requireInLoop();
    // A group with nothing unreleased takes its turn, so a wait always shows as the index's fault.
    if (releases.released() >= log.applied() || host.index.hasRoom(id)) {
      log.apply(witnesses.shared(), host.map.version());
    }
  }

  /** Whether the map names this run as the leader. */
  public boolean shouldLead() {
    return inSync() && group.leader() == host.self.server();
  }

  /** Notes that it leads from this epoch on, with the log as it now stands. */
  public void startLeading() {
    host.loop.requireInLoop();
    reign = group.epoch();
    doubtful = log.last().position();
  }

  public void stopLeading() {
    host.loop.requireInLoop();
    reign = 0;
    doubtful = Long.MAX_VALUE;
  }

  /** Whether an entry of the current epoch is applied, so that its set is known to commit. */
  public boolean hasAppliedThisEpoch() {
    return log.state().applied().epoch() == group.epoch();
  }

  /** Whether this run must have synced that commit, and yet its log ends before it. */
  public boolean hasForgotten(LogPosition commit) {
    return inSync()
        && joinedEpoch <= commit.entryEpoch()
        && commit.entryEpoch() <= group.epoch()
        && log.last().position() < commit.position();
  }

  /** Whether it has one peer, and that one knows it. */
  boolean isPaired() {
    return peers.size() == 1 && group.inSync().size() == 2 && hasAppliedThisEpoch();
  }

  public boolean unsound() {
    return unsound;
  }

  /** Stops it answering. Its copy is replaced once the map shows it out of the set. */
  public void distrust() {
    unsound = true;
    publish();
  }

  /** Stops it answering until the epoch ends. */
  void resign() {
    resignedEpoch = group.epoch();
    publish();
  }

  /** Whether this run led the holders' set, and saw it commit. A follower hears of commits late. */
  boolean knowsHoldersCommits() {
    return ledEpoch == group.holdersEpoch() && log.state().applied().epoch() == ledEpoch;
  }

  boolean hasResigned() {
    return resignedEpoch == group.epoch();
  }

  /** Null unless this run is in sync. Any thread may ask. */
  public @Nullable Standing standing() {
    return standing;
  }

  public @Nullable Pledge pledge() {
    return pledge;
  }

  /** Whether this member may answer from that log at this moment. */
  @SuppressWarnings("ReferenceEquality") // A copy replaces the log with a new object.
  boolean answersFrom(GroupLog from) {
    Standing now = standing;
    return now != null && now.log() == from && now.leased(host.now());
  }

  public boolean inSync() {
    return group.inSync().contains(host.self)
        && !host.ended(host.self)
        && !unsound
        && !hasResigned();
  }

  /**
   * How far those of its indexes have got that are ready. The others refuse searches by themselves,
   * so nothing waits for them.
   */
  public long indexed() {
    long ready = host.index.readyPosition(id);
    return ready == IndexProgress.NOT_READY ? log.applied() : ready;
  }

  /**
   * Whether it had better join later, when it can answer searches. That never keeps a group from
   * taking writes, and a broken index keeps none from having all its copies.
   */
  public boolean awaitsItsIndexes() {
    return writable
        && host.index.searchablePosition(id) == IndexProgress.NOT_READY
        && (group.inSync().size() >= group.members().size() || host.index.broken().isEmpty());
  }

  /** The other replicas that commits and leases need: those in sync, and a pledged joiner. */
  public List<Replica> peers() {
    return peers;
  }

  /** Whether the in-sync set is on two machines. With fewer, nothing is committed. */
  public boolean writable() {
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
  public void take(Pledge taken) {
    host.loop.requireInLoop();
    bind(taken);
    if (taken.joiner().equals(host.self)) {
      releases.owe(taken.floor());
    }
    publish();
  }

  /** Takes the group as the host's map now shows it, and says whether its epoch is new. */
  public boolean adopt(Group next) {
    host.loop.requireInLoop();
    Group previous = group;

    group = next;
    writable = host.map.machinesOf(next.inSyncServers()) >= 2;
    ledEpoch =
        writable && host.self.equals(next.replicaOn(next.leader())) ? next.epoch() : ledEpoch;
    joinedEpoch = inSync() ? Math.min(joinedEpoch, next.epoch()) : Long.MAX_VALUE;
    settling.observe(next);
    boolean newEpoch = next.epoch() != previous.epoch();
    if (newEpoch) {
      fence.moved(previous, pledge == null ? null : pledge.joiner(), next);
      witnesses.moved(previous, next);
      releases.covered(0, 0);
      timetable.moved(previous);
      bind(null);
    }
    if (unsound && !next.inSync().contains(host.self)) {
      unsound = false;
      log.distrust();
    }
    boolean joins = standing == null && !justSplit;
    if (joins && inSync() && Math.max(host.index.searchablePosition(id), 0) < releases.released()) {
      // A refresh may have passed this member over while it was only pledged.
      releases.owe(releases.released());
    }
    if (joins && shouldLead()) {
      // This log has won a recovery, and entries that it has yet to apply may have been
      // acknowledged.
      releases.owe(log.lastEdited());
      clearance.clear(log.applied());
    }
    justSplit = false;
    return newEpoch;
  }

  /** Tells other threads what they may answer. */
  public void publish() {
    host.loop.requireInLoop();
    if (!inSync()) {
      standing = null;
      return;
    }
    long until = host.neighbours.answerUntilNanos(group.inSync(), peers());
    long inDoubt = witnesses.knowsAll() ? 0 : doubtful;
    standing =
        new Standing(
            log,
            releases,
            witnesses,
            clearance,
            trailing,
            timetable,
            searches,
            dueWaits,
            group.epoch(),
            until,
            reign,
            inDoubt);
  }

  /** After a restart the map here can be older than the log, which must not be led back. */
  public boolean obeys(GroupMessage message, long toBoot) {
    return toBoot == host.self.bootId()
        && message.epoch() == group.epoch()
        && message.epoch() >= log.last().epoch();
  }

  /** Until it next publishes. */
  public void stopAnswering() {
    host.loop.requireInLoop();
    standing = null;
  }

  /** Stops using the log, whose data is about to be replaced. */
  public void suspend() {
    host.loop.requireInLoop();
    stopAnswering();
    bind(null);
    log.close();
  }

  @Override
  public void opened() {
    host.loop.requireInLoop();
    host.parts.listener().reset(id);
  }

  @Override
  public void applied(LogPoint point, List<Change> changes) {
    host.loop.requireInLoop();
    host.parts.listener().applied(id, point, changes);
    long position = point.position();
    // A listing that comes back is timed too, so its step waits for the indexes.
    boolean timed =
        log.overwrites().last(Math.max(position - 1, timetable.timedAfter()), position, _ -> true)
            != 0;
    if (timed || changes.stream().anyMatch(Change::outdatesAListing)) {
      releases.outdated(position);
    }
  }

  @Override
  public void advanced() {
    host.loop.requireInLoop();
    onAdvance.run();
  }
}
