package io.evenkeel.replication.log;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Asked;
import io.evenkeel.replication.ClientMessage.Booking;
import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.ClientMessage.Verdict;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.replication.GroupTime;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.log.RouterClocks.Sent;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.ReadAhead;
import io.evenkeel.replication.member.RecentDeletes.Delete;
import io.evenkeel.runtime.Address;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.RequestId;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A server's door for writes: it admits each attempt at most once, and only before its expiry. */
public final class Admissions {

  private static final long GROUP_BACKLOG_BYTES = 16 << 20;

  /** Of the attempts that wait for the loop. Further ones lose their writes. */
  private static final long MOST_UNREAD_BYTES = 16 << 20;

  /** The thread that reads for so few writes can do the rest too, and keep no search waiting. */
  private static final int FEW_WRITES = 8;

  private record Asker(Address router, RequestId attempt) {}

  /** Small requests have a waitlist of their own, so that no bulk holds them up. */
  private record Lane(long indexId, boolean bulk) {
    Lane(Part part) {
      this(part.indexId(), part.bulk());
    }
  }

  private final Host host;
  private final Map<Asker, List<Verdict>> untold = new LinkedHashMap<>();
  private final IntFunction<@Nullable Leader> leaders;
  private final Parked parked;
  private final WaitingParts waiting;
  private final WritePace pace;

  private final Map<Lane, Waitlist> waitlists = new LinkedHashMap<>();

  /** How many parts have had writes logged although room was short for them. */
  private long squeezedIn;

  private final SealedIndexes sealed = new SealedIndexes();
  private final RouterClocks clocks = new RouterClocks();
  private final KeptWrites kept = new KeptWrites();
  private final AtomicLong unreadBytes = new AtomicLong();
  private final LinkedHashMap<RequestId, Long> expiries = new LinkedHashMap<>();

  public Admissions(Host host, IntFunction<@Nullable Leader> leaders) {
    this.host = host;
    this.leaders = leaders;
    parked = new Parked(host.loop);
    waiting = new WaitingParts(host.loop);
    pace = new WritePace(host.loop, () -> host.neighbours.idlePercent(host.self));
  }

  /** Takes the count of the searches that this server has answered, before the first tick. */
  public void yieldTo(LongSupplier searches) {
    pace.yieldTo(searches);
  }

  /** Any thread may call. */
  public void receive(Address from, WriteAttempt attempt) {
    long bytes =
        attempt.parts().stream()
            .flatMap(part -> part.ops().stream())
            .mapToLong(WriteOp::bytes)
            .sum();
    if (unreadBytes.get() > MOST_UNREAD_BYTES) {
      WriteAttempt bare = attempt.withoutWrites();
      host.loop.execute(() -> consider(from, bare));
      return;
    }
    unreadBytes.addAndGet(bytes);
    host.loop.executeHere(
        () -> {
          unreadBytes.addAndGet(-bytes);
          consider(from, attempt);
        });
  }

  /** It reads no listing, so turning a part away costs little. */
  private void consider(Address from, WriteAttempt attempt) {
    host.parts.maps().heard(from, attempt.mapVersion());
    boolean remembered =
        attempt.boot() == host.self.bootId()
            && host.now() - attempt.expiresNanos() < Timing.ATTEMPT_MEMORY;
    if ((attempt.parts().isEmpty() && attempt.bookings().isEmpty()) || !remembered) {
      reply(from, attempt.attempt(), List.of());
      return;
    }
    if (expiries.putIfAbsent(attempt.attempt(), attempt.expiresNanos()) != null) {
      return;
    }
    Sent sending = clocks.date(attempt, host.now());
    attempt.bookings().forEach(booking -> book(booking, attempt, sending));
    var offers = new ArrayList<Offer>();
    var verdicts = new ArrayList<Verdict>();
    for (Part sent : attempt.parts()) {
      Leader leader = leaderFor(sent);
      if (leader != null && sent.seal() != null) {
        sealed.expect(sent.seal(), host.now());
        Dates dates = leader.datesOf(attempt, sent, sending, leader.clockNanos());
        verdicts.add(
            host.map.version() < attempt.mapVersion()
                ? new Verdict.Declined(sent.request(), Obstacle.NOT_LEADER) // It may lack the seal.
                : leader.lastWrites.answer(sent, dates));
        continue;
      }
      boolean waited = kept.hasSeen(sent);
      Obstacle obstacle =
          leader == null
              ? Obstacle.NOT_LEADER
              : take(
                  leader,
                  sent,
                  part -> offers.add(new Offer(from, attempt, sending, part, leader, waited)),
                  part -> queue(from, attempt.withoutParts(), sending, part, leader));
      if (obstacle != null) {
        verdicts.add(new Verdict.Declined(sent.request(), obstacle));
      }
    }
    if (!verdicts.isEmpty()) {
      reply(from, attempt.attempt(), verdicts);
    }
    if (!offers.isEmpty()) {
      begin(offers);
    }
  }

  private void book(Booking booking, WriteAttempt attempt, Sent sending) {
    Leader leader = leaders.apply(host.map.ranges().groupOf(Hashes.of(booking.reservation().id())));
    if (leader != null) {
      leader.queue.book(booking, leader.routerOf(attempt, sending));
    }
  }

  /** One half of a group cannot answer for a part of the whole, not even from its receipt. */
  private @Nullable Leader leaderFor(Part part) {
    Leader leader = leaders.apply(part.group());
    return leader != null && leader.member.depth() == part.depth() ? leader : null;
  }

  private void queue(Address from, WriteAttempt attempt, Sent sending, Part part, Leader leader) {
    var asker = new Asker(from, attempt.attempt());
    waiting.add(
        leader.workload,
        part,
        kept.waitsSince(part, host.now()),
        () -> begin(List.of(new Offer(from, attempt, sending, part, leader, /* waited= */ true))),
        why -> declineSoon(asker, new Verdict.Declined(part.request(), why)));
  }

  private void begin(List<Offer> offers) {
    int writes =
        offers.stream().mapToInt(each -> each.part.ops().size() + each.part.settled().size()).sum();
    boolean few = writes <= FEW_WRITES;
    // A part that had to wait for its words on the beat would miss it.
    boolean foresees = few || pace.mayHold(writes);
    host.offLoop(() -> readAhead(offers, foresees), pace::submit, few);
  }

  /** Hands on the part with all its writes, to begin or to wait, unless it is to be turned away. */
  private @Nullable Obstacle take(
      Leader leader, Part sent, Consumer<Part> taken, Consumer<Part> queued) {
    Part part = kept.restore(sent);
    if (sent.numbers().length == 0
        || (part == null && leader.member.log().receipt(sent.request()) != null)) {
      taken.accept(sent);
      return null;
    }
    if (isSealed(sent) && leader.member.log().receipt(sent.original()) == null) {
      return Obstacle.OVERLOADED; // Before it is kept, which would take other indexes' room.
    }
    boolean allKept = part != null && sent.ops().isEmpty();
    Obstacle obstacle = leader.admits() ? leader.workload.obstacle(sent, host.now()) : null;
    if (obstacle == null && !allKept && !kept.hasRoomFor(sent)) {
      return Obstacle.BUSY;
    }
    if (part == null) {
      return obstacle == null ? Obstacle.INCOMPLETE : obstacle;
    }
    if (obstacle == null || allKept || kept.hasRoomToSpare()) {
      kept.keepUndecided(part, List.of(), host.now());
      if (obstacle == Obstacle.BUSY) {
        queued.accept(part);
        return null;
      }
    }
    if (obstacle == null) {
      taken.accept(part);
    }
    return obstacle;
  }

  private List<Offer> readAhead(List<Offer> offers, boolean foresees) {
    for (Offer offer : offers) {
      Part part = offer.part;
      if (host.now() - offer.attempt.expiresNanos() >= 0) {
        break;
      }
      if (!part.isBarrier()) {
        ReadAhead.of(host.store, part.group(), part.indexId(), part.settled());
      }
      offer.deletes.runQueries();
      List<Listing> replaced = offer.stored.readAhead();
      if (foresees) {
        replaced.forEach(listing -> host.parts.placer().foresee(part.group(), listing));
      }
    }
    return offers;
  }

  /** It rises while waiting writes find room. A server may lead only the group that finds none. */
  private long progress() {
    return squeezedIn + host.parts.placer().advances();
  }

  private Placer.Rank rank(Part part) {
    return new Placer.Rank(part.bulk(), kept.waitsSince(part, host.now()));
  }

  private @Nullable Obstacle admit(Offer offer, Placer.Waiter waiter) {
    Part part = offer.part;
    Leader leader = offer.leader;
    if (!leader.equals(leaderFor(part))) {
      return Obstacle.NOT_LEADER;
    }
    if (host.now() - offer.attempt.expiresNanos() >= 0) {
      return Obstacle.EXPIRED;
    }

    Receipt receipt = leader.member.log().receipt(part.original());
    if (receipt == null && part.stage() != Stage.WITHDRAWN) {
      // A change of leader can have dropped the receipt for which it was taken without its writes.
      return part.ops().size() < part.numbers().length
          ? Obstacle.INCOMPLETE
          : admitNew(leader, offer, waiter);
    }
    if (receipt == null ? !leader.admits() : !leader.writable()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    if (receipt == null) {
      receipt = new Receipt(part.original(), List.of(Receipt.Item.DEFERRED));
      leader.append(leader.marks(), List.of(), receipt);
    }
    leader.acknowledgeLater(
        new Receipt(part.request(), receipt.items()), offer::released, offer::tell);
    return null;
  }

  private @Nullable Obstacle admitNew(Leader leader, Offer offer, Placer.Waiter waiter) {
    WriteAttempt attempt = offer.attempt;
    Part part = offer.part;
    int[] candidates = leader.moves().candidates();
    Obstacle obstacle =
        candidates.length == 0 ? Obstacle.TOO_FEW_REPLICAS : obstacle(leader, attempt, part);
    if (obstacle != null) {
      return obstacle;
    }
    offer.cameAt = Math.min(offer.cameAt, leader.queue.cameAt(part, leader.clockNanos()));
    Dates dates = offer.dates();
    if (requestOf(part) != null
        && (part.isBarrier() ? dates.canImprove() : dates.isVague(part.bulk()))) {
      return Obstacle.VAGUE;
    } else if (leader.queue.holdsUp(offer, waiter)) {
      offer.endJob();
      return Obstacle.UNEVEN;
    } else if (part.isBarrier()) {
      raiseBarrier(leader, part, dates, offer::tell);
    } else {
      IdQueue.Turn turn = leader.queue.turnOf(offer);
      obstacle =
          log(
              leader,
              offer,
              new Sequencer(leader, candidates, turn, offer.stored, offer.deletes, dates, waiter));
      host.parts.placer().tried(waiter);
    }
    if (obstacle == Obstacle.OVERTAKEN || obstacle == Obstacle.VAGUE) {
      leader.queue.keepPlace(offer, dates.now());
    } else if (obstacle != Obstacle.UNEVEN || offer.lackedRoom) {
      leader.queue.givePlaceUp(part);
    }
    return obstacle;
  }

  private static WriteOp.@Nullable Arrival requestOf(Part part) {
    return part.ops().isEmpty() ? part.settler() : part.ops().getLast().arrival();
  }

  private @Nullable Obstacle log(Leader leader, Offer offer, Sequencer sequencer) {
    Receipt receipt = sequencer.log();

    if (receipt == null) {
      if (sequencer.lacksTurn()) {
        pace.rest(); // So few may be in flight that the time of each limits the rate.
      }
      if (sequencer.lacksRoom()) {
        offer.lackedRoom = true;
        offer.endJob(); // It waits at no cost, and must hold up no other.
        leader.queue.leave(offer);
      } else if (sequencer.obstacle() == Obstacle.UNEVEN) {
        leader.queue.claims(offer);
      }
      return sequencer.lacksRoom() && offer.waitlist(!sequencer.lacksTurn())
          ? Obstacle.WAITLISTED
          : sequencer.obstacle();
    }
    squeezedIn += offer.lackedRoom || sequencer.lacksRoom() ? 1 : 0;
    offer.logged(receipt, sequencer.retried());
    return null;
  }

  private void raiseBarrier(Leader leader, Part part, Dates dates, Consumer<Verdict> router) {
    long lastLoggedAt = leader.member.log().lastMarks().clockNanos();
    Stamps start =
        part.settler() == null || !part.settlesAll()
            ? null
            : dates.start(part.settler(), leader.barriers.leadsSince, lastLoggedAt);
    if (part.settlesAll()) {
      leader.barriers.raiseAll(dates.now());
    }
    if (part.deleting() != null) {
      Asked asked = dates.asked(part.settler());
      leader.member.deletes.add(
          new Delete(
              part.indexId(),
              leader.serverNanos(asked.latest()),
              asked.router(),
              asked.routerNanos(),
              new GroupTime(dates.epoch(), asked.latest()),
              part.deleting()));
    }
    part.settled()
        .forEach(id -> leader.barriers.raise(new ListingId(part.indexId(), id), dates.now()));
    leader.confirmLater(part.request(), start, router);
  }

  private @Nullable Obstacle obstacle(Leader leader, WriteAttempt attempt, Part part) {
    if (!hasMapping(part) && !leader.absent.answers(part, attempt.mapVersion())) {
      return host.map.version() >= attempt.mapVersion() ? Obstacle.NO_INDEX : Obstacle.NOT_LEADER;
    }
    if (isOutdated(part)) {
      return Obstacle.OLD_MAPPING;
    }
    if (!leader.admits()) {
      return Obstacle.TOO_FEW_REPLICAS;
    }
    if (isSealed(part)) {
      return Obstacle.OVERLOADED;
    }
    boolean backlog = leader.member.log().unappliedBytes() > GROUP_BACKLOG_BYTES;
    return backlog || leader.congested() ? Obstacle.OVERLOADED : null;
  }

  /** Whether a seal holds it back. Its router sends it again for longer than a seal stands. */
  private boolean isSealed(Part part) {
    return sealed.contains(part.indexId(), host.map) && !part.isBarrier();
  }

  private boolean hasMapping(Part part) {
    IndexInfo index = host.map.index(part.indexId());
    return index != null
        && part.ops().stream().allMatch(op -> op.mappingVersion() <= index.mappingVersion());
  }

  /** The one rule for every write, however often it was sent and however long it has waited. */
  private boolean isOutdated(Part part) {
    IndexInfo index = host.map.index(part.indexId());
    return index != null
        && part.ops().stream()
            .filter(op -> op.mappingVersion() < index.mappingVersion())
            .anyMatch(op -> op.mappingVersion() < host.index.oldestWritableMapping(index));
  }

  /** The parts of one attempt run out together, and are then declined and renewed together. */
  private void declineSoon(Asker asker, Verdict verdict) {
    if (untold.isEmpty()) {
      host.loop.execute(
          () -> {
            untold.forEach((each, verdicts) -> reply(each.router, each.attempt, verdicts));
            untold.clear();
          });
    }
    untold.computeIfAbsent(asker, _ -> new ArrayList<>()).add(verdict);
  }

  private void reply(Address to, RequestId attempt, List<Verdict> verdicts) {
    host.parts
        .network()
        .send(to, new WriteReply(attempt, host.self, host.now(), host.map.version(), verdicts));
  }

  /** Each try at a part checks everything again, its expiry included. */
  private final class Offer implements Parked.Attempt, IdQueue.Contender, WritePace.Ready {
    private final Address from;
    private final WriteAttempt attempt;
    private final Sent sending;
    private final Part part;
    private final StoredVersions stored;
    private final LaterDeletes deletes;
    private final ActiveParts workload;
    private final ActiveParts.Job job;
    private final long progressBefore = progress();
    private final boolean waited;
    private boolean lackedRoom;
    private final Leader leader;
    private boolean logged;

    /** When its part was first held or tried, on that leader's clock. */
    private long cameAt = Long.MAX_VALUE;

    Offer(
        Address from,
        WriteAttempt attempt,
        Sent sending,
        Part part,
        Leader leader,
        boolean waited) {
      this.waited = waited;
      this.from = from;
      this.attempt = attempt.withoutParts();
      this.sending = sending;
      this.part = part;
      this.leader = leader;
      stored = new StoredVersions(leader, part);
      deletes = new LaterDeletes(leader, part, dates());
      workload = leader.workload;
      job = workload.begin(part, host.now());
    }

    @Override
    public @Nullable Obstacle admit(Placer.Waiter waiter) {
      Obstacle obstacle = logged ? null : Admissions.this.admit(this, waiter);
      if (obstacle != Obstacle.UNEVEN) {
        leader.queue.leave(this);
      }
      return obstacle;
    }

    @Override
    public void admit() {
      parked.offer(this, rank(part));
    }

    @Override
    public boolean hasWaited() {
      return waited;
    }

    /** Or it would seem to overtake the attempts that are sent while it waits. */
    @Override
    public void held() {
      cameAt = leader.clockNanos();
    }

    @Override
    public Part part() {
      return part;
    }

    @Override
    public long cameAt() {
      return cameAt;
    }

    @Override
    public long askedAt() {
      return dates().asked(requestOf(part)).latest();
    }

    @Override
    public Reservations.Router router() {
      return leader.routerOf(attempt, sending);
    }

    Dates dates() {
      return leader.datesOf(attempt, part, sending, cameAt);
    }

    @Override
    public CoalescedEdits.@Nullable Rider asRider() {
      return host.now() - attempt.expiresNanos() < 0
              && leader.member.log().receipt(part.original()) == null
              && obstacle(leader, attempt, part) == null
          ? new CoalescedEdits.Rider(part, new ArrivalOrder(dates(), deletes), this::rode)
          : null;
    }

    private void rode(Receipt receipt) {
      logged(receipt, Set.of());
      leader.queue.dismiss(this);
      leader.queue.givePlaceUp(part);
    }

    void logged(Receipt receipt, Set<WriteOp.Chain> retried) {
      logged = true;
      leader.queue.logged(this, receipt, retried);
      leader.lastWrites.note(part.indexId(), leader.clockNanos());
      Waitlist waitlist = waitlists.isEmpty() ? null : waitlists.get(new Lane(part));
      if (waitlist != null) {
        waitlist.logged(part);
      }
      kept.keepUndecided(part, receipt.items(), host.now());
      leader.acknowledgeLater(receipt, this::released, this::tell);
    }

    @Override
    public void decline(Obstacle obstacle) {
      endJob();
      if (leader.queue.leave(this)) {
        leader.queue.keepPlace(this, leader.clockNanos());
        tellDeclined(Obstacle.OVERTAKEN);
      } else if (!logged) {
        boolean queued = obstacle == Obstacle.UNEVEN && part.bulk() && progress() > progressBefore;
        tellDeclined(queued ? Obstacle.QUEUED : obstacle);
      }
    }

    /** Puts the part on its index's waitlist, unless it may be parked. */
    boolean waitlist(boolean lacksRoom) {
      return waitlists
          .computeIfAbsent(new Lane(part), _ -> new Waitlist(host.loop))
          .takes(part, kept.cameNanos(part, host.now()), lacksRoom, this::tellDeclined);
    }

    private void tellDeclined(Obstacle why) {
      if (why == Obstacle.WAITLISTED) {
        kept.keepLonger(part, host.now());
      }
      declineSoon(new Asker(from, attempt.attempt()), new Verdict.Declined(part.request(), why));
    }

    void endJob() {
      job.end();
      waiting.ended(workload, part);
    }

    /** A write that only waits to be due makes room for the next. */
    void released() {
      job.acknowledged(host.now());
      endJob();
    }

    void tell(Verdict verdict) {
      if (verdict instanceof Verdict.Done) {
        released(); // A barrier logs nothing.
      }
      reply(from, attempt.attempt(), List.of(verdict));
    }
  }

  public void tick() {
    host.loop.requireInLoop();
    pace.tick();
    parked.expire();
    waiting.expire();
    waitlists.values().forEach(Waitlist::tick);
    waitlists.values().removeIf(Waitlist::isEmpty);
    kept.forgetOld(host.now());
    clocks.forgetOld(host.now());
    sealed.forgetOld(host.now());
    while (!expiries.isEmpty()
        && host.now() - expiries.firstEntry().getValue() > Timing.ATTEMPT_MEMORY) {
      expiries.pollFirstEntry();
    }
  }
}
