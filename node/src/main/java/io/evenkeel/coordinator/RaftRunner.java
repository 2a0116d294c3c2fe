package io.evenkeel.coordinator;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Commits;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.microraft.MembershipChangeMode;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One MicroRaft node on one store, over our network, with the vote floor in its transport. */
final class RaftRunner implements Transport {
  /** What every Raft node of one coordinator is built from. */
  record Parts(
      ClusterConfig cluster,
      Tuning tuning,
      Loop loop,
      Network network,
      ServersTime time,
      MapReplica.Listener listener) {}

  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Shorter than it takes a group to evict a member that the same partition has cut off. */
  private static final long MISSED_NANOS = Duration.ofMillis(750).toNanos();

  /** The log is cut once it has this much, however few its entries: all of it is on the heap. */
  private static final long CHECKPOINT_BYTES = 16 << 20;

  private final Parts parts;
  private final LogStore store;
  private final LoopExecutor executor;
  private final MapReplica replica;
  private final RaftNode node;
  private final Map<RaftMember, Long> heardNanos = new HashMap<>();
  private final Map<RaftMember, Position> acknowledged = new HashMap<>();
  private int spentTerm = -1;
  private Position floor;
  private long leaderCommitIndex;
  private int caughtUpInTerm = -1;

  RaftRunner(Parts parts, LogStore store, Position floor) {
    this.parts = parts;
    this.store = store;
    this.floor = floor;
    executor = new LoopExecutor(parts.loop());
    replica =
        new MapReplica(parts.cluster().groupSize(), parts.loop(), parts.listener(), this::applied);
    node =
        RaftNode.newBuilder()
            .setGroupId(RaftPackets.GROUP)
            .setRestoredState(store.restored())
            .setConfig(config(parts.tuning()))
            .setExecutor(executor)
            .setClock(executor.withZone(ZoneOffset.UTC))
            .setRandom(new Random(parts.loop().random().nextLong()))
            .setTransport(this)
            .setStore(store)
            .setStateMachine(replica)
            .setRaftNodeReportListener(this::reported)
            .build();
    var _ = node.start();
  }

  /** In real time: four heartbeats a second, a leader given up after 1 s, and 250 ms a ballot. */
  private static RaftConfig config(Tuning tuning) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(1)
        .setLeaderHeartbeatTimeoutSecs(LoopExecutor.SPEED)
        .setLeaderElectionTimeoutMillis(250L * LoopExecutor.SPEED)
        .setCommitCountToTakeSnapshot(tuning.checkpointEntries())
        .setMaxPendingLogEntryCount(200)
        .setAppendEntriesRequestBatchSize(100)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .setRaftNodeReportPublishPeriodSecs(3_600)
        .build();
  }

  /**
   * MicroRaft takes the snapshot in a later task, and only one for all that was applied by then.
   */
  private void applied(long index) {
    if (store.bytesUpTo(index) >= CHECKPOINT_BYTES) {
      var _ = node.takeSnapshot();
    }
  }

  /** A failed write is mended by whoever owns the store. Anything else ends the process. */
  private void reported(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE
        && !store.needsRewrite()) {
      executor.execute(
          () -> {
            throw new IllegalStateException("The coordinator cannot go on with its store.");
          });
    }
  }

  void stop() {
    executor.stop();
  }

  /** Whether it has learned that it was removed from the roster. */
  boolean hasEnded() {
    return node.getStatus() == RaftNodeStatus.TERMINATED;
  }

  Position floor() {
    return floor;
  }

  /** A later survey can find that the log which set the floor no longer exists. */
  void lowerFloor(Position best) {
    floor = best.isBelow(floor) ? best : floor;
  }

  void receive(RaftPacket packet) {
    if (packet.to().equals(store.self()) && clearsFloor(packet) && !hasEnded()) {
      observe(packet);
      node.handle(RaftPackets.unpack(packet));
    }
  }

  private void observe(RaftPacket packet) {
    heardNanos.put(packet.from(), parts.loop().nowNanos());
    if (packet.body() instanceof RaftPacket.Append append) {
      leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
    } else if (packet.body() instanceof RaftPacket.Appended appended) {
      var position = new Position(packet.term(), appended.lastIndex());
      acknowledged.merge(
          packet.from(), position, (old, _) -> old.isBelow(position) ? position : old);
    } else if (packet.body() instanceof RaftPacket.AppendRefused refused) {
      Position held = acknowledged.getOrDefault(packet.from(), Position.START);
      if (held.term() == packet.term() && refused.expectedIndex() <= held.index() + 1) {
        spentTerm = packet.term();
      }
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    RaftPacket packet = RaftPackets.pack((RaftMember) target, message);
    if (clearsFloor(packet)) {
      parts.network().send(parts.cluster().coordinators().get(packet.to().index()), packet);
    }
  }

  /** A ballot can be meant for an earlier run of this member, whose log was longer. */
  private boolean clearsFloor(RaftPacket packet) {
    if (packet.body() instanceof RaftPacket.Candidacy bid) {
      return !bid.last().isBelow(floor);
    }
    boolean forSelf =
        packet.body() instanceof RaftPacket.Ballot && packet.to().equals(store.self());
    return !(forSelf && store.last().isBelow(floor));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  ClusterMap map() {
    return replica.map();
  }

  /** As {@link ServersTime#dateFor} the present map. */
  OptionalLong dateOfChange() {
    return parts.time().dateFor(map());
  }

  Commits commits() {
    return replica.commits();
  }

  RaftMember self() {
    return store.self();
  }

  int term() {
    return node.getTerm().getTerm();
  }

  /** The index of the coordinator that this one takes for the leader, or -1. */
  int leader() {
    return node.getTerm().getLeaderEndpoint() instanceof RaftMember leader ? leader.index() : -1;
  }

  /** Whether it leads, and has applied everything that earlier leaders committed. */
  boolean leads() {
    return leader() == store.self().index() && inTouch();
  }

  /**
   * Whether it leads a term that is of no more use. MicroRaft never sends a follower what that one
   * has acknowledged, so only a new term brings one with an old disk up to date.
   */
  boolean mustStepDown() {
    return leader() == store.self().index() && (spentTerm == term() || lacksQuorum());
  }

  /**
   * MicroRaft steps down when a quorum falls silent, but it counts learners towards that quorum. A
   * leader left with only a learner would lead for ever and commit nothing.
   */
  private boolean lacksQuorum() {
    List<RaftMember> voters = committedRoster().voters();
    long heard =
        voters.stream()
            .filter(voter -> voter.equals(store.self()) || isHeard(voter, SILENCE_NANOS))
            .count();
    // Of four voters or six, half can commit. Of two, it takes both.
    return heard * 2 < voters.size() || (heard == 1 && voters.size() == 2);
  }

  /** Whether some coordinator is not following this leader, and so could be leading others. */
  boolean missesCoordinator() {
    long following =
        committedRoster().members().stream()
            .filter(member -> member.equals(store.self()) || isHeard(member, MISSED_NANOS))
            .count();
    return following < parts.cluster().coordinators().size();
  }

  private boolean isHeard(RaftMember member, long withinNanos) {
    Long nanos = heardNanos.get(member);
    return nanos != null && parts.loop().nowNanos() - nanos < withinNanos;
  }

  /** Whether it knows a leader, and has caught up with it at some time in this term. */
  boolean inTouch() {
    return leader() >= 0 && caughtUpInTerm == term();
  }

  /** Finds out whether it has caught up, and runs the action if it just has. */
  void checkProgress(Runnable onCaughtUp) {
    if (leader() >= 0 && !inTouch()) {
      var _ =
          node.getReport()
              .thenAcceptAsync(
                  report -> noteProgress(report.getCommitIndex(), onCaughtUp), executor::execute);
    }
  }

  private void noteProgress(long commitIndex, Runnable onCaughtUp) {
    int term = term();
    if (caughtUpInTerm != term
        && commitIndex >= leaderCommitIndex
        && !store.last().isBelow(floor)
        && store.termAt(commitIndex) == term) {
      caughtUpInTerm = term;
      onCaughtUp.run();
    }
  }

  Roster committedRoster() {
    RaftGroupMembers members = node.getCommittedMembers();
    return Roster.of(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
  }

  /** Completes once a quorum has confirmed, after this call, that this node still leads. */
  CompletableFuture<?> confirmLead() {
    return node.query(
        Operation.Batch.EMPTY, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
  }

  CompletableFuture<List<Outcome>> replicate(List<Command> commands) {
    return node.<MapState.Result>replicate(new Operation.Batch(commands))
        .thenApply(Ordered::getResult)
        .thenApply(MapState.Result::outcomes);
  }

  /** Changes the roster, if the committed one is still that of the given log index. */
  CompletableFuture<?> changeRoster(
      RaftMember member, MembershipChangeMode mode, long rosterIndex) {
    return node.changeMembership(member, mode, rosterIndex);
  }
}
