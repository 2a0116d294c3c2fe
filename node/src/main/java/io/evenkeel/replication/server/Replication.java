package io.evenkeel.replication.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.Probe;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.AwaitCheckpoint;
import io.evenkeel.replication.ClientMessage.AwaitSearchable;
import io.evenkeel.replication.ClientMessage.ReadIds;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ExitWatch;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.AskReadyToSplit;
import io.evenkeel.replication.PeerMessage.GiveWay;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.PeerMessage.Heartbeat;
import io.evenkeel.replication.PeerMessage.Owe;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.PeerMessage.ReadPage;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.catchup.Mending;
import io.evenkeel.replication.catchup.Scrub;
import io.evenkeel.replication.log.Admissions;
import io.evenkeel.replication.log.Leader;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Positions;
import io.evenkeel.replication.member.ReadAhead;
import io.evenkeel.replication.member.Standing;
import io.evenkeel.replication.moves.Moves;
import io.evenkeel.replication.reads.Reads;
import io.evenkeel.replication.reads.Refreshes;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ExitNotice;
import io.evenkeel.store.EntryHistory;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Flaw;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.StoreException;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's part in all of its groups. Its public methods may be called from any thread. */
public final class Replication implements ShareGuard, Mover {
  private record Arrived(Heartbeat beat, long nanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

  private final ReplicationParts parts;
  private final GuardedLoop loop;
  private final Host host;
  private final Groups groups;
  private final Map<Integer, Member> members;
  private final Reads reads;
  private final Admissions admissions;
  private final Refreshes refreshes;
  private final Queue<Arrived> heartbeats = new ConcurrentLinkedQueue<>();

  private final CompletableFuture<StoreException> failure = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Builds it idle, so that the listener and the placer can be given it before it starts. */
  public Replication(Replica self, ReplicationParts parts) {
    this.parts = parts;
    loop = new GuardedLoop(parts.loop(), this::pulse, this::fail);
    host = new Host(self, parts, loop);
    groups = new Groups(host);
    members = groups.members();
    reads = new Reads(host, members);
    admissions = new Admissions(host, groups::leader);
    refreshes = new Refreshes(host, members);
  }

  /** To be called before {@link #start}. */
  public void watchExitWith(ExitWatch watch) {
    host.neighbours.watchExitWith(watch);
  }

  /** Takes the count of the searches that this server has answered, before {@link #start}. */
  public void yieldTo(LongSupplier searches) {
    admissions.yieldTo(searches);
  }

  /** Opens this server's groups and starts to take part in them. The run must be registered. */
  public void start() {
    parts.store().failure().thenAcceptAsync(this::fail, loop);
    parts.maps().subscribe(loop, groups::adopt);
    parts.network().listen(Heartbeat.class, Runnable::run, this::queue);
    parts.network().listen(ExitNotice.class, loop, (_, notice) -> exited(notice));
    parts.network().onUnreachable(loop, host.neighbours::unreachable);
    parts.network().listen(GroupMessage.class, Runnable::run, this::receive);
    parts.network().listen(WriteAttempt.class, Runnable::run, admissions::receive);
    Codec.accept(Excerpt.Whole.class);
    parts.network().listen(ReadIds.class, Runnable::run, reads::receive);
    parts.calls().serve(ScanGroup.class, loop, reads::scan);
    parts.calls().serve(AskCommit.class, loop, reads::testify);
    parts.calls().serve(Owe.class, loop, reads::owe);
    parts.calls().serve(GiveWay.class, loop, reads::giveWay);
    parts
        .calls()
        .serve(AskReadyToSplit.class, loop, ask -> completedFuture(groups.isReadyToSplit(ask)));
    parts.calls().serve(ReadPage.class, loop, ask -> Mending.read(members.get(ask.group()), ask));
    parts.calls().serve(AwaitSearchable.class, loop, ask -> refreshes.await(ask.indexes()));
    parts.calls().serve(AwaitCheckpoint.class, loop, refreshes::checkpoint);
    parts
        .calls()
        .serve(
            Probe.Hearing.class,
            loop,
            _ -> CompletableFuture.completedFuture(host.neighbours.heard()));
    parts
        .calls()
        .serve(
            Probe.AskCopies.class,
            loop,
            ask -> completedFuture(ask.groups().stream().anyMatch(this::hasSoundCopy)));
    new Scrub(host, members).start();
    parts.index().keepReplacedAfter(reads::settled);
    parts.index().onProgress(host.indexWaits::stepped);
    loop.execute(this::tick);
  }

  /**
   * Completes when the record store fails. This run has then left its groups for good; the server
   * can rejoin them only as a new run, with the store opened again.
   */
  public CompletableFuture<StoreException> failure() {
    return failure;
  }

  private boolean hasSoundCopy(int group) {
    Member member = members.get(group);
    return member != null && member.log().flaw() == Flaw.NONE && member.log().last().position() > 0;
  }

  /** Whether that group's other members have lately confirmed that this run is in sync. */
  public boolean holdsLease(int group) {
    Member member = members.get(group);
    Standing standing = member == null ? null : member.standing();
    return standing != null && standing.leased(host.now());
  }

  /** Whether this server's disk or search index has stopped, so that no write gets past it. */
  public boolean isStuck() {
    return host.neighbours.isStuck();
  }

  /**
   * The pieces of the copies that it is taking, and the steps of the indexes that it is building.
   */
  public long catchUpProgress() {
    return groups.copiedPieces() + host.index.buildingSteps();
  }

  /** The servers that are pledged to a group here. Any thread may call it. */
  public List<Integer> joiners() {
    return members.values().stream()
        .map(Member::pledge)
        .filter(Objects::nonNull)
        .map(pledge -> pledge.joiner().server())
        .distinct()
        .toList();
  }

  /** How far each group has committed in which this run is in sync. */
  public List<LogPosition> commits() {
    return Positions.committed(members.values());
  }

  /** Reads a page for this server itself. Call it on the loop. */
  public CompletableFuture<ScanPage> scan(ScanGroup request) {
    return reads.scanEvenIfHeld(request);
  }

  /** A group's state with every acknowledged write, or else a 503. Call it on the loop. */
  public GroupState leasedState(int group) {
    Member member = members.get(group);
    Standing standing = member == null ? null : member.standing();
    if (member == null || standing == null || !standing.leased(host.now())) {
      throw WriteErrors.unreadable(group);
    }
    // Applying is not synced, so after a power loss an acknowledged write may be only in the log.
    GroupLog log = standing.log();
    if (log.state().applied().epoch() < member.group().epoch()
        && log.lastEdited() > log.applied()) {
      throw WriteErrors.unreadable(group);
    }
    return log.state();
  }

  public EntryHistory history() {
    return host.history;
  }

  /** Leaves every group and tells the neighbours, which then need not wait for a lease to end. */
  public CompletableFuture<Void> stop() {
    parts.loop().execute(this::halt);
    return stopped;
  }

  /**
   * By group, a committed position after which every write is admitted under that version of the
   * index's mapping or a later one. It names only groups that this server leads, and only once that
   * is certain.
   */
  public CompletableFuture<Map<Integer, Long>> cutoffs(long indexId, int mappingVersion) {
    return CompletableFuture.supplyAsync(
        () -> {
          Map<Integer, Long> cutoffs = new HashMap<>();
          IndexInfo index = host.map.index(indexId);
          if (index != null && index.mappingVersion() >= mappingVersion) {
            groups
                .leaders()
                .forEach(
                    (group, leader) -> leader.cutoff().ifPresent(at -> cutoffs.put(group, at)));
          }
          return cutoffs;
        },
        parts.loop());
  }

  /**
   * Completes once this server acts on that version of the map, and no member that it has seen
   * removed can answer under a lease from here.
   */
  public CompletableFuture<Void> outwaitRemoved(long mapVersion) {
    var done = new CompletableFuture<Void>();
    loop.execute(() -> outwaitRemoved(mapVersion, done));
    return done;
  }

  private void outwaitRemoved(long mapVersion, CompletableFuture<Void> done) {
    if (host.map.version() >= mapVersion
        && members.values().stream().noneMatch(member -> member.inSync() && member.fence.holds())) {
      done.complete(null);
    } else {
      loop.schedule(Timing.TICK, () -> outwaitRemoved(mapVersion, done));
    }
  }

  @Override
  public boolean canAnswer(int group, long indexId, long mapVersion) {
    return reads.canAnswer(group, indexId, mapVersion);
  }

  @Override
  public boolean canAnswer(int group, long indexId, ClusterMap asOf) {
    return reads.canAnswer(group, indexId, asOf);
  }

  @Override
  public boolean needsOnlyTime(int group, long indexId, ClusterMap asOf) {
    return reads.needsOnlyTime(group, indexId, asOf);
  }

  @Override
  public Pass pass(long indexId, ClusterMap asOf) {
    return reads.pass(indexId, asOf);
  }

  @Override
  public int[] candidates(int group) {
    return offer(group).candidates().clone();
  }

  @Override
  public long settledGeneration(int group) {
    return offer(group).settledGeneration();
  }

  @Override
  public float headroom(int group) {
    return offer(group).headroom();
  }

  @Override
  public long moved(int group) {
    Member member = members.get(group);
    Standing standing = member == null ? null : member.standing();
    return standing == null ? 0 : standing.log().state().moved();
  }

  @Override
  public CompletableFuture<Integer> move(int group, List<Move> moves) {

    return CompletableFuture.runAsync(
            () ->
                moves.forEach(
                    move -> ReadAhead.of(host.store, group, move.indexId(), List.of(move.id()))),
            parts.readers())
        .thenComposeAsync(_ -> moveNow(group, moves), parts.loop())
        .exceptionally(_ -> 0);
  }

  private CompletableFuture<Integer> moveNow(int group, List<Move> moves) {
    Leader leader = groups.leader(group);
    return leader == null ? completedFuture(0) : leader.moves().move(moves);
  }

  private Moves.Offer offer(int group) {
    Leader leader = groups.leader(group);
    return leader == null ? Moves.Offer.NONE : leader.moves().offer();
  }

  private void queue(Address from, Heartbeat beat) {
    parts.maps().heard(from, beat.mapVersion());
    if (!stopped.isDone()) {
      // The next task takes it, and a tick is never far off. An idle loop is not woken for it.
      heartbeats.add(new Arrived(beat, host.now()));
      if (beat.health() == Health.STOPPED) {
        loop.execute(groups::tick); // Writes wait until it is evicted.
      }
    }
  }

  private void exited(ExitNotice notice) {
    if (host.neighbours.exited(notice)) {
      groups.tick();
    }
  }

  private void pulse() {
    for (Arrived each; (each = heartbeats.poll()) != null; ) {
      host.neighbours.receive(each.beat, each.nanos);
    }
    host.neighbours.pulse();
  }

  private void receive(Address from, GroupMessage message) {
    Runnable task =
        () -> {
          if (message instanceof Append append) {
            parts.maps().heard(from, append.mapVersion());
          }
          groups.receive(message);
        };
    if (isBrief(message)) {
      loop.executeHere(task);
    } else {
      loop.execute(task);
    }
  }

  /**
   * Whether the network's thread can afford to act on it. Among members that are in sync, that
   * reads nothing from the disk.
   */
  private boolean isBrief(GroupMessage message) {
    Member member = members.get(message.group());
    return (message instanceof Append || message instanceof Progress)
        && member != null
        && member.standing() != null
        && host.map.group(member.id).inSync().contains(message.from());
  }

  private void tick() {
    boolean quiet = groups.tick();
    admissions.tick();
    host.store.replaced.tick(host.now(), Timing.REPLACED_LIFE);
    refreshes.check();
    Duration pause = quiet ? Timing.QUIET_TICK : Timing.TICK;
    long dueNanos = loop.nowNanos() + pause.toNanos();
    loop.schedule(
        pause,
        () -> {
          parts.headroom().timerRan(loop.nowNanos() - dueNanos, loop.nowNanos());
          tick();
        });
  }

  private void fail(StoreException cause) {
    if (!stopped.isDone()) {
      LOG.error("This server is leaving its groups, because {}", cause.getMessage());
      halt();
      failure.complete(cause);
    }
  }

  private void halt() {
    if (!stopped.isDone()) {
      loop.stop();
      groups.close();
      host.neighbours.stop();
      stopped.complete(null);
    }
  }
}
