package io.evenkeel.replication.client;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.Seal;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Booking;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.SlowWrites;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.replication.client.PendingPart.History;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets parts to their groups' leaders, and retries each until it is acknowledged, refused or past
 * hope. They start as their {@link Windows} allow.
 */
final class WriteSender {
  private static final long ATTEMPT_BYTES = 256 << 10;
  private static final long ASK_AGAIN = 200 * Timing.MILLI;

  private final Loop loop;
  private final Network network;
  private final MapSource maps;
  private final SeenCommits commits;
  private final Reminders reminders;
  private final ServerClocks clocks;
  private final SlowWrites slowWrites;
  private final LeaderDetours detours = new LeaderDetours();
  private final long router;
  private final Windows windows;
  private final Map<RequestId, PendingPart> active = new LinkedHashMap<>();
  private final Set<PendingPart> unsent = new LinkedHashSet<>();
  private final List<Booking> bookings = new ArrayList<>();
  private final Map<Address, Long> askedNanos = new HashMap<>();
  private long nextNumber;
  private boolean flushDue;
  private boolean sweeping;
  private volatile boolean swamped;

  WriteSender(Loop loop, DetourNetwork network, Calls calls, MapSource maps) {
    reminders = new Reminders(loop, calls, maps);
    commits = new SeenCommits(loop, calls, maps, reminders::forgetAll);
    network.setGate(new Quarantine(loop, network, calls, reminders));
    this.loop = loop;
    this.network = network;
    this.maps = maps;
    windows = new Windows(loop, this::start);
    clocks = new ServerClocks(loop);
    slowWrites = new SlowWrites("write", loop);
    router = loop.random().nextLong();
    network.listen(WriteReply.class, loop, this::receive);
    network.onUnreachable(loop, this::unreachable);
    maps.subscribe(loop, _ -> review());
  }

  Ranges ranges() {
    return maps.current().ranges();
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  /** Returns the first of so many numbers in a row, which nothing else of this router's has. */
  long takeNumbers(int count) {
    loop.requireInLoop();
    nextNumber += count;
    return nextNumber - count;
  }

  CompletableFuture<List<WriteResult>> send(
      int group,
      int depth,
      long[] numbers,
      List<WriteOp> ops,
      boolean bulk,
      Permit permit,
      History history) {
    var request = new RequestId(router, nextNumber++);
    long indexId = ops.getFirst().indexId();
    var part =
        new Part(
            request,
            group,
            depth,
            indexId,
            numbers,
            ops,
            List.of(),
            null,
            bulk,
            Stage.FRESH,
            request,
            loop.nowNanos() + 1,
            null,
            null);
    return send(part, ops.stream().mapToLong(WriteOp::bytes).sum(), permit, history).results;
  }

  /** Tells the id's leader, once and ahead of any later part. */
  void book(Booking booking) {
    if (maps.current().laidOut() && network.level().current() >= Asked.LEVEL) {
      bookings.add(booking);
      flushSoon();
    }
  }

  /** What became of a part with no writes. */
  record Settled(WriteResult.@Nullable Failed failure, @Nullable Stamps start) {}

  /** Commits a part with no writes. It fails as deferred if the group has split. */
  CompletableFuture<Settled> settle(
      int group,
      int depth,
      long indexId,
      WriteOp.Arrival arrival,
      @Nullable DeleteQuery deleting,
      Permit permit) {
    var request = new RequestId(router, nextNumber++);

    PendingPart pending =
        send(
            new Part(
                request,
                group,
                depth,
                indexId,
                new long[0],
                List.of(),
                List.of(),
                arrival,
                false,
                Stage.FRESH,
                request,
                null,
                deleting,
                null),
            0,
            permit,
            new History(false, 0, loop.nowNanos(), loop.nowNanos()));
    return pending.results.thenApply(
        results -> {
          if (results.isEmpty() || !(results.getFirst() instanceof WriteResult.Failed failed)) {
            return new Settled(null, pending.stamps);
          }
          // Whether or not the empty part is logged, nothing was written.
          return new Settled(
              failed.isUnknown() ? WriteErrors.refused(group, Obstacle.NOT_LEADER) : failed, null);
        });
  }

  /**
   * Asks a leader to confirm a seal, ahead of the writes that wait. It has a result only if it
   * fails, and is deferred if the group has split.
   */
  CompletableFuture<List<WriteResult>> ask(
      int group, int depth, Seal seal, WriteOp.Arrival since, Permit permit) {
    var request = new RequestId(router, nextNumber++);
    var part =
        new Part(
            request,
            group,
            depth,
            seal.indexIds().getFirst(),
            new long[0],
            List.of(),
            List.of(),
            since,
            false,
            Stage.FRESH,
            request,
            null,
            null,
            seal);
    long now = loop.nowNanos();
    var pending = new PendingPart(part, 0, permit, new History(false, 0, now, now), now);
    windows.start(pending);
    sweepSoon();
    return pending.results;
  }

  private PendingPart send(Part part, long bytes, Permit permit, History history) {
    var pending = new PendingPart(part, bytes, permit, history, loop.nowNanos());
    if (history.first() && windows.isCrowdedFor(pending)) {
      pending.fail(WriteErrors.refused(part.group(), Obstacle.BUSY));
      return pending;
    }
    windows.add(pending);
    sweepSoon();
    return pending;
  }

  private void sweepSoon() {
    if (!sweeping) {
      sweeping = true;
      loop.schedule(Timing.TICK, this::sweep);
    }
  }

  private CompletableFuture<List<WriteResult>> inquire(PendingPart whole, int half, int depth) {
    var request = new RequestId(router, nextNumber++);
    PendingPart inquiry =
        whole.continuedBy(whole.part.inquiry(request, half, depth), loop.nowNanos());
    start(inquiry);
    return inquiry.results;
  }

  private void start(PendingPart pending) {
    active.put(pending.part.request(), pending);
    sendSoon(pending);
  }

  private String account(PendingPart pending) {
    ClusterMap map = maps.current();
    Group group = map.group(pending.part.group());
    return "to group %d at %s: %s"
        .formatted(group.id(), map.server(group.leader()).name(), pending.account(loop.nowNanos()));
  }

  private void finish(PendingPart pending) {
    slowWrites.note(loop.nowNanos() - pending.calledNanos, () -> account(pending));
    active.remove(pending.part.request());
    unsent.remove(pending);
    windows.leave(pending);
  }

  private void sendSoon(PendingPart pending) {
    unsent.add(pending);
    flushSoon();
  }

  /** Sends after the tasks that are already waiting, so that their parts travel together. */
  private void flushSoon() {
    if (!flushDue && !(unsent.isEmpty() && bookings.isEmpty())) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    ClusterMap map = maps.current();
    sendBookings(map);
    var byLeader = new TreeMap<Integer, List<PendingPart>>();
    for (PendingPart pending : unsent) {
      int leader = map.group(pending.part.group()).leader();
      byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(pending);
    }
    byLeader.forEach((leader, parts) -> sendTo(map, map.server(leader), parts));
  }

  private void sendBookings(ClusterMap map) {
    if (bookings.isEmpty()) {
      return;
    }
    var byLeader = new TreeMap<Integer, List<Booking>>();
    for (Booking booking : bookings) {
      int group = map.ranges().groupOf(Hashes.of(booking.reservation().id()));
      byLeader.computeIfAbsent(map.group(group).leader(), _ -> new ArrayList<>()).add(booking);
    }
    bookings.clear();
    byLeader.forEach((leader, own) -> sendBookings(map, map.server(leader), own));
  }

  private void sendBookings(ClusterMap map, ServerInfo leader, List<Booking> own) {
    long now = loop.nowNanos();
    Long expiry = clocks.before(leader.replica(), now + Timing.ADMISSION);
    if (expiry != null) {
      var attempt = new RequestId(router, nextNumber++);
      network.send(
          detours.addressOf(leader),
          new WriteAttempt(attempt, leader.bootId(), expiry, now, map.version(), List.of(), own));
    }
  }

  private void sendTo(ClusterMap map, ServerInfo leader, List<PendingPart> all) {
    // Before any permit is asked, so that a stall after that leaves the attempt expired.
    long now = loop.nowNanos();
    Long expiry = clocks.before(leader.replica(), now + Timing.ADMISSION);
    if (expiry == null && mayAsk(leader.address())) {
      // Before a write can hide what it has lost.
      var _ = reminders.remind(leader.address(), leader.address());
    }
    if (expiry == null || detours.inUse(leader)) {
      ask(leader.address());
    }
    if (expiry == null) {
      ask(detours.addressOf(leader));
      return;
    }
    for (Iterator<PendingPart> rest = all.iterator(); rest.hasNext(); ) {
      var attempt = new RequestId(router, nextNumber++);
      var parts = new ArrayList<Part>();
      for (long bytes = 0; bytes < ATTEMPT_BYTES && rest.hasNext(); ) {
        PendingPart pending = rest.next();
        long epoch = map.group(pending.part.group()).epoch();
        unsent.remove(pending);
        Part part = pending.due(now, epoch);
        if (part != null) {
          pending.sent(attempt.number(), epoch, now);
          parts.add(part);
          bytes += pending.bytes;
        }
      }
      network.send(
          detours.addressOf(leader),
          new WriteAttempt(attempt, leader.bootId(), expiry, now, map.version(), parts, List.of()));
    }
  }

  private boolean mayAsk(Address server) {
    Long last = askedNanos.get(server);
    return last == null || loop.nowNanos() - last > ASK_AGAIN;
  }

  /** Asks a server for its clock and its map version. */
  private void ask(Address server) {
    if (mayAsk(server)) {
      askedNanos.put(server, loop.nowNanos());
      var attempt = new RequestId(router, nextNumber++);
      network.send(
          server,
          new WriteAttempt(attempt, 0, 0, 0, maps.current().version(), List.of(), List.of()));
    }
  }

  private void receive(Address from, WriteReply reply) {
    maps.heard(from, reply.mapVersion());
    if (reply.attempt().router() != router) {
      return;
    }
    detours.heard(reply.from().server(), from);
    clocks.heard(reply.from(), reply.nowNanos());
    for (Verdict verdict : reply.verdicts()) {
      switch (verdict) {
        case Verdict.Done done -> {
          PendingPart pending = active.get(done.receipt().request());
          if (pending != null) {
            if (done.commit() != null) {
              commits.note(done.commit(), pending.part.depth());
              reminders.note(done.commit());
            }
            windows.acknowledged(pending, !done.receipt().items().contains(Receipt.Item.DEFERRED));
            finish(pending);
            pending.acknowledge(done);
          }
        }
        case Verdict.Waiting(RequestId request) -> {
          PendingPart pending = active.get(request);
          if (pending != null) {
            pending.reassured(loop.nowNanos());
          }
        }
        case Verdict.Declined(RequestId request, Obstacle obstacle) -> {
          PendingPart pending = active.get(request);
          if (pending != null) {
            // The caller hears of a changed index only once it can find the change in the map.
            boolean early =
                obstacle.isIndexChange() && maps.current().version() < reply.mapVersion();
            long pause =
                pending.declined(
                    reply.attempt().number(),
                    early ? Obstacle.NOT_LEADER : obstacle,
                    loop.nowNanos());
            if (obstacle == Obstacle.BUSY && windows.sheds(pending)) {
              review(pending);
            }
            pending.sealed =
                obstacle == Obstacle.OVERLOADED
                    && Seal.indexesIn(maps.current().registry()).contains(pending.part.indexId());
            if (pending.sealed) {
              windows.leave(pending); // Its leader keeps none of it, and other indexes must go on.
            }
            // The sweep takes those that pause for longer, and so sends them together.
            if (pause < Timing.TICK.toNanos()) {
              loop.schedule(Duration.ofNanos(pause), () -> review(pending));
            }
          }
        }
      }
    }
    flushSoon();
  }

  /** Without a reading nothing is sent, so later writes can be refused and not left unknown. */
  private void unreachable(Address address) {
    ClusterMap map = maps.current();
    clocks.forget(id -> id < map.servers().size() && map.server(id).address().equals(address));
  }

  /**
   * Whether the room for bulks is nearly full, and not for a few slow groups. Any thread may ask.
   */
  boolean isSwamped() {
    return swamped;
  }

  private void sweep() {
    review();
    swamped = windows.areSwamped(maps.current().groups().size());
    sweeping = !active.isEmpty();
    if (sweeping) {
      loop.schedule(Timing.TICK, this::sweep);
    }
  }

  private void review() {
    List.copyOf(active.values()).forEach(this::review);
  }

  private void review(PendingPart pending) {
    if (!active.containsKey(pending.part.request())) {
      return;
    }
    long now = loop.nowNanos();
    ClusterMap map = maps.current();
    Group group = map.group(pending.part.group());
    Ranges ranges = map.ranges();
    if (ranges.depth(group.id()) != pending.part.depth()) {
      finish(pending);
      SplitParts.resolve(pending, ranges, half -> inquire(pending, half, ranges.depth(half)));
      return;
    }
    WriteResult.Failed failure = pending.failure(now);
    if (failure != null) {
      finish(pending);
      pending.fail(failure);
      return;
    }
    if (pending.due(now, group.epoch()) != null) {
      sendSoon(pending);
    }
    // A leader that answers is only slow, and all routers' questions would keep it so.
    if (pending.leaderlessFor(now) > Timing.SECOND
        && clocks.forgetIfOlder(group.leader(), Timing.SECOND)) {
      // Its peers would know first if the leader was replaced, and may reach it if it was not.
      for (int member : group.members()) {
        ask(map.server(member).address());
        if (member != group.leader()) {
          ask(detours.through(map.server(member), map.server(group.leader())));
        }
      }
      List<Integer> answering =
          group.inSyncServers().stream()
              .filter(id -> clocks.heardWithin(id, Timing.SECOND))
              .toList();
      if (map.machinesOf(answering) >= 2) {
        pending.expectFailover();
      }
    }
  }
}
