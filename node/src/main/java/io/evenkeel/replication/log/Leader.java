package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.GroupTime;
import io.evenkeel.replication.PeerMessage.GroupMessage;
import io.evenkeel.replication.PeerMessage.Health;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Trace;
import io.evenkeel.replication.catchup.CopyBudget;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.moves.Leading;
import io.evenkeel.replication.moves.Moves;
import io.evenkeel.replication.moves.Upkeep;
import io.evenkeel.runtime.Rate;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Entry;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.LiveEntry;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A member's time as leader, which can span several epochs. Each epoch begins with an empty entry,
 * and nothing is committed or acknowledged in it until every peer has synced that entry. By then
 * they have all dropped any entries that this log lacks, none of which was ever committed.
 */
public final class Leader implements Leading {
  final Member member;
  final IdQueue queue = new IdQueue();
  final Footprints footprints = new Footprints();
  final ActiveParts workload;
  private final Rate added;
  final Barriers barriers;
  final RecentStamps recent;
  final AbsentIndexes absent;
  final MissedIds missed;
  final LastWrites lastWrites;
  final Announcer announcer;
  private final CopyBudget copies;
  private final Host host;
  private final GroupLog log;
  private final Map<Replica, FollowerLink> links = new LinkedHashMap<>();
  private final Acknowledgements acknowledgements;
  private final Joins joins;
  private final Moves moves;
  private final Upkeep upkeep;

  /**
   * The group's clock less this server's. The time that the last entry took to get here, or lay on
   * a stopped server's disk, is lost. That makes stored stamps look more recent, never less.
   */
  private final long clockOffset;

  /** How often the followers have been asked to confirm that this is still their leader. */
  private long rollCalls;

  private List<FollowerLink> needed = List.of();
  private long epochStart;
  private long epochNanos;

  /** Every later entry is logged under the definitions that the map has now, or newer ones. */
  private long cutoff;

  private boolean flushDue;
  private boolean closed;

  public Leader(Member member, CopyBudget copies, Trail trail) {
    this.copies = copies;
    this.member = member;
    host = member.host;
    log = member.log();
    acknowledgements = new Acknowledgements(member);
    workload = new ActiveParts(host.parts.limits().activeBulkBytes(), host.now());
    added = new Rate(Duration.ofSeconds(3), host.now());
    clockOffset = log.lastMarks().clockNanos() - log.lastTakenNanos();
    trail.handTo(footprints, clockOffset);
    barriers = new Barriers(clockNanos());
    recent = new RecentStamps(barriers.leadsSince);
    absent = new AbsentIndexes(this);
    missed = new MissedIds(this);
    lastWrites = new LastWrites(log.lastMarks().clockNanos());
    member.deletes.assumeUntold(
        indexesThatMayHaveHadDeletes(),
        nanos -> new GroupTime(member.group().epoch(), groupTime(nanos)));
    announcer = new Announcer(this);
    joins = new Joins(member);
    moves = new Moves(member, this);
    upkeep = new Upkeep(member, this, moves);
  }

  private LongStream indexesThatMayHaveHadDeletes() {
    return log.last().position() == 0
        ? LongStream.empty()
        : LongStream.concat(
            LongStream.of(Condition.NoIndex.INDEX_ID),
            host.map.indexes().stream().mapToLong(IndexInfo::id));
  }

  public void beginEpoch() {
    host.loop.requireInLoop();
    links.values().forEach(FollowerLink::beginEpoch);
    relink();
    joins.beginEpoch();
    announcer.beginEpoch();
    append(marks(), List.of(), null);
    epochStart = log.last().position();
    cutoff = epochStart;
    epochNanos = host.now();
  }

  /** Keeps a link to each peer, and to each member that could join. */
  private void relink() {
    List<Replica> peers = member.peers();
    var wanted = new LinkedHashSet<>(peers);
    wanted.addAll(joins.candidates(links.keySet()));
    links.values().stream()
        .filter(link -> !wanted.contains(link.replica))
        .forEach(FollowerLink::close);
    links.keySet().retainAll(wanted);
    wanted.forEach(
        replica -> links.computeIfAbsent(replica, _ -> new FollowerLink(this, replica, copies)));
    links.values().forEach(link -> link.call(rollCalls));
    needed = peers.stream().map(peer -> requireNonNull(links.get(peer))).toList();
  }

  /** Notes that the host has just taken a map in which some index's definition is new. */
  public void definitionsChanged() {
    host.loop.requireInLoop();
    cutoff = log.last().position();
    absent.followMap();
    lastWrites.keepOnly(id -> host.map.index(id) != null);
  }

  /**
   * A position after which no write that was admitted under older definitions can ever be
   * committed. There is none until that position is committed itself, because another leader could
   * still bring a longer log from an earlier epoch.
   */
  public OptionalLong cutoff() {
    return log.committed() >= cutoff ? OptionalLong.of(cutoff) : OptionalLong.empty();
  }

  public Moves moves() {
    return moves;
  }

  @Override
  public boolean deposed() {
    return closed;
  }

  @Override
  public void askWhatIsSearchable() {
    host.loop.requireInLoop();
    needed.forEach(link -> link.askSearchable(true));
  }

  @Override
  public boolean followersCanSearch(long position) {
    return needed.stream().allMatch(link -> link.searchable >= position)
        && log.overwrites().cleared() >= position;
  }

  List<FollowerLink> needed() {
    return needed;
  }

  boolean writable() {
    return member.writable();
  }

  /**
   * Whether a follower has yet to release an entry or answer a roll call, or moves are under way.
   */
  public boolean busy() {
    if (queue.hasWaiting()) {
      return true;
    }
    for (FollowerLink link : needed) {
      if (link.released < log.last().position()
          || link.answeredCall < rollCalls
          || link.lacksStep()) {
        return true;
      }
    }
    return moves.underWay();
  }

  /** Whether a write admitted now is likely to be committed, which saves it an unknown outcome. */
  boolean admits() {
    for (Replica peer : member.group().inSync()) {
      if (!peer.equals(host.self) && answers(peer)) {
        return writable();
      }
    }
    return false;
  }

  private boolean answers(Replica peer) {
    return !host.ended(peer)
        && host.neighbours.health(peer) != Health.STOPPED
        && host.neighbours.silenceNanos(peer, /* paired= */ false) < Timing.SILENCE;
  }

  @Override
  public boolean established() {
    return log.committed() >= epochStart;
  }

  public boolean waitsFor(Replica peer) {
    FollowerLink link = links.get(peer);
    return link != null && link.stalled();
  }

  /** Whether no follower takes entries, which says more of this server than of them. */
  public boolean reachesNoFollower() {
    return needed.stream().anyMatch(FollowerLink::stalled)
        && needed.stream().allMatch(FollowerLink::isStalling);
  }

  public boolean needsOldEntries() {
    return links.values().stream().anyMatch(FollowerLink::catchingUp);
  }

  @Override
  public Marks marks() {
    return log.lastMarks().under(host.map);
  }

  @Override
  public void append(
      Marks marks, List<Edit> edits, @Nullable Receipt receipt, List<byte[]> analyses) {
    host.loop.requireInLoop();
    announcer.beginIfSpoken();
    var point = new LogPoint(member.group().epoch(), log.last().position() + 1);
    long millis = host.history.date();
    var entry = new Entry(point, marks.withClock(clockNanos()), edits, receipt, millis);
    host.history.append(log, new LiveEntry(entry, analyses));
    added.add(
        host.now(),
        (double)
            edits.stream()
                .filter(edit -> edit instanceof Edit.Write write && write.first())
                .count());
    flushSoon();
  }

  /**
   * Tells the router once everything logged so far can be acknowledged; never, if deposed.
   *
   * @param whenReleased runs before that, once the members have no more work to do for it
   */
  void acknowledgeLater(Receipt receipt, Runnable whenReleased, Consumer<Verdict> router) {
    host.loop.requireInLoop();
    acknowledgements.whenReleased(whenReleased);
    acknowledgements.add(0, receipt, null, router);
    flushSoon();
  }

  /**
   * The same for a part that logs nothing. In place of a commit, every follower confirms that it is
   * still in this epoch, so no later leader can have logged anything yet.
   */
  void confirmLater(RequestId request, @Nullable Stamps start, Consumer<Verdict> router) {
    callRoll();
    acknowledgements.add(rollCalls, new Receipt(request, List.of()), start, router);
    flushSoon();
  }

  /** Until a follower has answered, each message to it has the dates of the recent deletes. */
  void callRoll() {
    host.loop.requireInLoop();
    rollCalls++;
    links.values().forEach(link -> link.call(rollCalls));
  }

  Reservations.Router routerOf(WriteAttempt attempt, RouterClocks.Sent sent) {
    return new Reservations.Router(
        attempt.attempt().router(), groupTime(sent.latestNanos()) - attempt.sentNanos());
  }

  Dates datesOf(WriteAttempt attempt, Part part, RouterClocks.Sent sent, long cameAt) {
    return new Dates(
        attempt,
        part.stage() == Stage.FRESH,
        member.group().epoch(),
        groupTime(sent.earliestNanos()),
        groupTime(sent.latestNanos()),
        sent.roundTrip(),
        clockNanos(),
        cameAt);
  }

  /** What all members but that one have released, if two of them are in sync. Otherwise 0. */
  long releasedWithout(Replica slow) {
    List<Replica> inSync = member.group().inSync();
    if (inSync.size() < 3 || !inSync.contains(slow)) {
      return 0;
    }
    long released = slow.equals(host.self) ? Long.MAX_VALUE : member.releases().released();
    for (FollowerLink link : needed) {
      released = link.replica.equals(slow) ? released : Math.min(released, link.released);
    }
    return Math.max(0, released);
  }

  /** The furthest that another member can search, if three are in sync and edits are timed. */
  long searchableWithout(Replica slow) {
    List<Replica> inSync = member.group().inSync();
    if (inSync.size() < 3 || !inSync.contains(slow) || !member.timetable().hasBegun()) {
      return 0;
    }
    long furthest = slow.equals(host.self) ? 0 : host.index.searchablePosition(member.id);
    for (FollowerLink link : needed) {
      if (!link.replica.equals(slow) && inSync.contains(link.replica)) {
        furthest = Math.max(furthest, link.indexed());
      }
    }
    return furthest;
  }

  /** What all members have released, or all but one of three or more. */
  private long releasedByMost() {
    long byOthers = releasedWithout(host.self);
    member.releases().covered(byOthers, searchableWithout(host.self));
    long byAll = member.releases().released();
    long byMost = byOthers;
    for (FollowerLink link : needed) {
      byAll = Math.min(byAll, link.released);
      byMost = Math.max(byMost, releasedWithout(link.replica));
    }
    return Math.max(byAll, byMost);
  }

  /** What a follower is to be told of those entries, if anything. */
  Trace.@Nullable Sent tracesFor(Replica follower, long after, long last) {
    List<Trace> traces = footprints.traces(after, last);
    Long sentAfter = traces.isEmpty() ? null : host.neighbours.clockHasPassed(follower);
    return sentAfter == null ? null : new Trace.Sent(traces, clockNanos(), sentAfter);
  }

  /** That of an id, given what is stored under it. */
  Footprint footprintOf(ListingId id, @Nullable Listing stored) {
    return stored == null ? missed.footprintOf(id) : footprints.of(id, stored.stamps());
  }

  /** The group's clock. */
  long clockNanos() {
    return Math.max(host.now() + clockOffset, log.lastMarks().clockNanos() + 1);
  }

  /** What this server's clock read at that time on the group's. */
  long serverNanos(long time) {
    return time - clockOffset;
  }

  /** The reverse of {@link #serverNanos}. */
  long groupTime(long serverNanos) {
    return serverNanos + clockOffset;
  }

  /** Sends after the tasks that are already waiting, so that what they log travels together. */
  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      host.loop.execute(
          () -> {
            flushDue = false;
            if (!closed) {
              links.values().forEach(FollowerLink::flush);
              acknowledge();
            }
          });
    }
  }

  public void receive(GroupMessage message) {
    host.loop.requireInLoop();
    FollowerLink link = links.get(message.from());
    if (link != null) {
      link.receive(message);
      member.advanced();
      link.flush();
    }
  }

  public void advance() {
    host.loop.requireInLoop();
    long durable = member.fence.holds() || !writable() ? 0 : log.durable();
    for (FollowerLink link : needed) {
      durable = Math.min(durable, link.fenced ? 0 : link.durable);
    }
    if (durable >= epochStart && durable > log.committed()) {
      footprints.committed(durable);
      log.commit(durable);
      flushSoon();
    }
    countWitnesses();
    acknowledge();
    if (established()) {
      moves.advance();
    }
  }

  /** A joiner is no witness, since a member that has yet to take its pledge would not ask it. */
  private void countWitnesses() {
    for (FollowerLink link : needed) {
      if (member.group().inSync().contains(link.replica)) {
        member.witnesses().share(link.applied);
      }
    }
    if (needed.isEmpty() && !member.fence.holds()) {
      member.witnesses().share(log.committed());
    }
  }

  private void acknowledge() {
    long due = established() ? announcer.advance(epochStart, releasedByMost()) : -1;
    long released = established() ? member.releases().released() : -1;
    long answered = rollCalls;
    for (FollowerLink link : needed) {
      released = Math.min(released, link.released);
      answered = Math.min(answered, link.answeredCall);
    }
    acknowledgements.released(released);
    released = Math.min(released, due);
    long timedAfter = member.timetable().timedAfter();
    boolean untimed = log.overwrites().cleared() < timedAfter;
    if ((member.clearance().clear(released) || released >= timedAfter) && untimed) {
      // Before the router hears, so that the followers can show these edits if this server dies.
      needed.forEach(FollowerLink::inform);
    }
    // Applying its first entry records that the epoch commits, which spares a recovery the fence.
    if (member.hasAppliedThisEpoch()) {
      acknowledgements.send(released, answered, needed.size() + 1);
    }
  }

  boolean congested() {
    return acknowledgements.congested();
  }

  /** Adds joiners and hands over, when no peer is being evicted. */
  public void tendSet() {
    host.loop.requireInLoop();
    joins.tick(links.values(), needed);
    relink();
    boolean calm = host.now() - epochNanos > 3 * Timing.SECOND && established();
    if (calm && links.size() == needed.size() && member.pledge() == null) {
      joins.stepAside(added.perSecond(host.now()));
    }
  }

  public void tick() {
    host.loop.requireInLoop();
    queue.forgetOld(clockNanos());
    barriers.forgetOld(clockNanos());
    recent.forgetOld(clockNanos());
    footprints.forgetOld(clockNanos());
    missed.forgetOld(clockNanos());
    member.deletes.forgetOld(host.now());
    if (established()) {
      acknowledgements.tick(needed);
      moves.tick();
      upkeep.tick();
    }
    for (FollowerLink link : links.values()) {
      link.askSearchable(
          moves.underWay() || member.group().replicaOn(link.replica.server()) == null);
      link.tick();
    }
  }

  public void close() {
    host.loop.requireInLoop();
    closed = true;
    links.values().forEach(FollowerLink::close);
    announcer.close();
    moves.close();
  }
}
