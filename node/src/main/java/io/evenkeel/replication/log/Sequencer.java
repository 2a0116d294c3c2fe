package io.evenkeel.replication.log;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Rerun;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.log.ArrivalOrder.Verdict;
import io.evenkeel.replication.member.FullDisks;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.Change;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Receipt;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides the writes of one part, in order, against everything logged before, and logs them. */
final class Sequencer {
  /** Reading the listings that are replaced must not hold up the heartbeats. */
  static final int MOST_REPLACED_BYTES = 512 << 10;

  private static final int MOST_PREVIEWED = 512;

  /**
   * Edits of one listing that follow each other in a part. An entry is applied whole, so only the
   * last that is allowed is placed, stored and indexed. All get their versions.
   *
   * @param rewrites how many are allowed after the first
   * @param following the part's writes after these
   */
  private record Run(WriteOp last, int rewrites, List<WriteOp> following) {
    boolean goesOn() {
      return !following.isEmpty()
          && following.getFirst().id().equals(last.id())
          && following.getFirst().source() != null
          && last.source() != null;
    }
  }

  private final Member member;
  private final Leader leader;
  private final int[] candidates;
  private final Part part;
  private final boolean stepsBack;
  private final StoredVersions versions;
  private final ArrivalOrder order;
  private final Dates dates;
  private final Placer.Waiter waiter;
  private final Map<String, Listing> written = new HashMap<>();
  private final List<Edit> edits = new ArrayList<>();
  private final List<byte[]> analyses = new ArrayList<>();
  private final List<CoalescedEdits> coalescings = new ArrayList<>();
  private final Reruns reruns;
  private final Set<String> decided = new HashSet<>();
  private final Set<String> passedOver = new HashSet<>();

  /** The part ends before a second write of one of these, which its router may have to refuse. */
  private final Set<WriteOp.Chain> refused = new HashSet<>();

  /** Those that have lost a race, and that their router is to make again. */
  private final Set<WriteOp.Chain> retried = new LinkedHashSet<>();

  private final DiskSpace.Level space;
  private final boolean lacksMemory;
  private Obstacle obstacle = Obstacle.UNEVEN;
  private boolean noTurn;
  private long replacedBytes;
  private int rewritesLeft;
  private Marks marks;

  Sequencer(
      Leader leader,
      int[] candidates,
      IdQueue.Turn turn,
      StoredVersions versions,
      LaterDeletes deletes,
      Dates dates,
      Placer.Waiter waiter) {
    this.versions = versions;
    order = new ArrivalOrder(dates, deletes);
    this.waiter = waiter;
    part = turn.part();
    stepsBack = turn.stepsBack();
    this.dates = dates;
    reruns = new Reruns(dates.routerNow());
    member = leader.member;
    this.leader = leader;
    this.candidates = candidates;
    marks = leader.marks();
    space = FullDisks.limit(member);
    lacksMemory = FullDisks.lacksMemory(member);
  }

  /**
   * Logs the part and returns its receipt. Conflicts are logged too: the version in their way may
   * not be committed yet, and a repeat of the part must not succeed after its client saw a 409.
   *
   * <p>If a write has to wait or to be sent again, only those before it are logged, and the router
   * sends the rest as a new part, with any that the placer passed over. If that is all of them,
   * nothing is logged and there is no receipt.
   */
  @Nullable Receipt log() {
    member.host.loop.requireInLoop();
    if (space == DiskSpace.Level.EXHAUSTED
        || (!part.ops().isEmpty() && part.ops().stream().allMatch(this::lacksRoom))) {
      obstacle = Obstacle.DISK_FULL; // Even receipts would fill the disk.
      return null;
    }
    part.settled().forEach(this::settle);
    var items = new ArrayList<Receipt.Item>();
    for (WriteOp op : part.ops()) {
      Receipt.Item item = decide(op, part.ops().subList(items.size() + 1, part.ops().size()));
      if (item == null) {
        break;
      }
      items.add(item);
      if (replacedBytes >= MOST_REPLACED_BYTES && rewritesLeft == 0) {
        break;
      }
    }
    if (items.size() == passedOver.size() && !part.ops().isEmpty()) {
      return null;
    }
    var receipt = new Receipt(part.request(), List.copyOf(items));
    leader.append(marks, edits, receipt, analyses);
    coalescings.forEach(CoalescedEdits::logReceipts);
    return receipt;
  }

  /** Why nothing was logged. */
  Obstacle obstacle() {
    return obstacle;
  }

  Set<WriteOp.Chain> retried() {
    return retried;
  }

  /** Whether it stopped at a write that must wait for its turn. */
  boolean lacksTurn() {
    return noTurn;
  }

  /** Whether the placer found no room for some write. */
  boolean lacksRoom() {
    return noTurn || !passedOver.isEmpty();
  }

  private boolean lacksRoom(WriteOp op) {
    return space.isFull() && op.source() != null;
  }

  /** Only a router of feature level 17 asks for this, for a noop. */
  private void settle(String id) {
    Listing stored = member.log().listingAt(Long.MAX_VALUE, part.indexId(), Hashes.of(id), id);
    WriteOp noop = WriteOp.delete(part.indexId(), 0, id, Condition.NEVER);
    touch(noop.arrived(requireNonNull(part.settler())), stored);
  }

  /** Leaves the stamps of an outcome that changes nothing, so that no earlier write follows it. */
  private void touch(WriteOp op, @Nullable Listing stored) {
    var id = new ListingId(op.indexId(), op.id());
    WriteOp.Arrival request = requireNonNull(op.arrival());
    Footprint footprint = leader.footprintOf(id, stored);
    Footprint.Step step = order.stepOf(op, false, footprint);
    Stamps stamps;
    if (stored == null) {
      stamps = dates.written(request, footprint.stamps(), step.last());
      leader.missed.note(id, stamps);
    } else {
      stamps = dates.touched(request, stored.stamps(), step.last());
      leader.footprints.log(position(), id, stored.stamps(), step, stamps);
      written.put(op.id(), stored.withStamps(stamps));
      edits.add(new Edit.Touch(op.indexId(), stored.hash(), op.id(), stamps));
      analyses.add(Change.UNANALYSED);
    }
    leader.recent.add(op.indexId(), Hashes.of(op.id()), stamps);
    leader.barriers.raise(id, dates.cameAt());
  }

  /** A failed condition is true whenever its request came, so it is never late. */
  private Receipt.Item conflict(WriteOp op, @Nullable Listing stored) {
    if (op.reportsConflictWith(stored)) {
      touch(op, stored);
    } else {
      leader.barriers.raise(new ListingId(op.indexId(), op.id()), dates.cameAt());
    }
    if (op.retriesAfter(stored)) {
      refused.add(op.chain());
      retried.add(op.chain());
    }
    return Versions.conflict(stored);
  }

  /** The queries of later deletes were run on the source that its router made, and no other. */
  private WriteOp rerun(@Nullable Listing stored, WriteOp sent) {
    return order.deletes().isEmpty() ? reruns.on(stored, sent) : sent;
  }

  private long position() {
    return member.log().last().position() + 1;
  }

  /** Returns null if the write has to wait. */
  private Receipt.@Nullable Item decide(WriteOp sent, List<WriteOp> following) {
    if (passedOver.contains(sent.id()) || refused.contains(sent.chain())) {
      return null;
    }
    long hash = Hashes.of(sent.id());
    Listing before = stored(sent, hash);
    WriteOp op = rerun(before, sent);
    replacedBytes += Rerun.cost(sent);
    var id = new ListingId(op.indexId(), op.id());
    if (decided.add(op.id()) && isOvertaken(id)) {
      obstacle = Obstacle.OVERTAKEN;
      return null;
    }
    if (stepsBack) {
      refused.add(op.chain());
      retried.add(op.chain());
      return Receipt.Item.OUT_OF_TURN;
    }
    if (!op.onlyAsks() && !Versions.allow(op, before)) {
      return conflict(op, before);
    }
    Footprint footprint = leader.footprintOf(id, before);
    // The rest of a run was judged when it was foreseen.
    Verdict verdict = rewritesLeft > 0 ? Verdict.IN_TIME : judge(op, footprint);
    if (verdict == Verdict.SUPERSEDED || (verdict == Verdict.LATE && isStoredCopy(op, before))) {
      // It is acknowledged with this entry, which follows that of the write that replaces it.
      return Versions.superseded(op, requireNonNull(before));
    }
    if (verdict == Verdict.LATE && op.start() == null && dates.canImprove()) {
      obstacle = Obstacle.VAGUE;
      return null;
    }
    if (verdict == Verdict.LATE) {
      refused.add(op.chain());
      return order.isSurelyLate(op, footprint) ? Receipt.Item.SURELY_LATE : Receipt.Item.LATE;
    }
    if (op.condition() instanceof Condition.Unchanged) {
      touch(op, before);
      return before == null || before.deleted()
          ? Versions.conflict(before)
          : new Receipt.Item(Receipt.Fate.UPDATED, before.version(), before.seqNo(), before.term());
    }
    if (op.onlyAsks()) {
      return Versions.conflict(before);
    }
    if (lacksRoom(op) || (lacksMemory && op.source() != null)) {
      refused.add(op.chain());
      return lacksRoom(op) ? Receipt.Item.DISK_FULL : Receipt.Item.MEMORY_FULL;
    }
    Owner owner;
    boolean first = before == null;
    if (rewritesLeft > 0) {
      rewritesLeft--;
      var rewritten = (Edit.Write) edits.removeLast();
      analyses.removeLast();
      owner = rewritten.listing().owner();
      first = rewritten.first();
    } else {
      replacedBytes += before == null ? 0 : before.sourceLength();
      Run run = runFrom(op, hash, before, following);
      CoalescedEdits coalesced = coalesceBefore(op, before);
      owner = owner(run, hash, before, coalesced == null ? 0 : coalesced.edits());
      if (owner == null) {
        return passedOver.contains(op.id()) ? Receipt.Item.DEFERRED : null;
      }
      rewritesLeft = run.rewrites;
      if (coalesced != null) {
        coalescings.add(coalesced);
        footprint = coalesced.leaveSteps(position());
        before = coalesced.latest();
        marks =
            marks.withNextSeqNo(op.indexId(), marks.nextSeqNo(op.indexId()) + coalesced.edits());
      }
    }
    Footprint.Step step = order.stepOf(op, true, footprint);
    Stamps stamps = dates.written(op.arrival(), footprint.stamps(), step.last());
    Listing after = versionAfter(before, stamps, op, hash, marks.nextSeqNo(op.indexId()), owner);
    marks = marks.withNextSeqNo(op.indexId(), after.seqNo() + 1);
    written.put(op.id(), after);
    edits.add(new Edit.Write(after, first));
    analyses.add(op.analysis());
    leader.recent.add(op.indexId(), hash, after.stamps());
    leader.footprints.log(position(), id, footprint.stamps(), step, stamps);
    leader.barriers.raise(id, dates.cameAt());
    return new Receipt.Item(
        Versions.fate(op, before), after.version(), after.seqNo(), after.term());
  }

  private @Nullable CoalescedEdits coalesceBefore(WriteOp first, @Nullable Listing before) {
    if (!leader.queue.hasWaiting()
        || before == null
        || before.deleted()
        || written.containsKey(first.id())) {
      return null;
    }
    var coalesced = new CoalescedEdits(leader, before);
    coalesced.board(part, dates, first, marks.nextSeqNo(first.indexId()));
    return coalesced;
  }

  /** A reindex outlasts footprints, and should go on beside a feed that writes to both indexes. */
  private static boolean isStoredCopy(WriteOp op, @Nullable Listing stored) {
    return op.isCopy() && stored != null && stored.hasSource(op.source());
  }

  private Footprint footprintOf(WriteOp op, @Nullable Listing stored) {
    return leader.footprintOf(new ListingId(op.indexId(), op.id()), stored);
  }

  private Listing versionAfter(
      @Nullable Listing before, Stamps stamps, WriteOp op, long hash, long seqNo, Owner owner) {
    return new Listing(
        op.indexId(),
        hash,
        op.id(),
        op.source(),
        Versions.next(op, before),
        op.condition() instanceof Condition.External || (before != null && before.external()),
        seqNo,
        member.group().epoch(),
        op.mappingVersion(),
        owner,
        stamps);
  }

  /** Foresees how {@link #decide} will judge the writes to that id which follow an allowed one. */
  private Run runFrom(WriteOp op, long hash, @Nullable Listing before, List<WriteOp> following) {
    var run = new Run(op, 0, following);
    Listing replaced = before;
    Footprint footprint = footprintOf(op, before);
    long cost = 0;
    // An edit is searchable when it is acknowledged, so it must not be logged as a new listing.
    while (before != null && !before.deleted() && run.goesOn() && cost < MOST_REPLACED_BYTES) {
      long seqNo = marks.nextSeqNo(op.indexId()) + run.rewrites;
      Footprint.Step step = order.stepOf(run.last, true, footprint);
      Stamps stamps = dates.written(run.last.arrival(), footprint.stamps(), step.last());
      Listing latest =
          versionAfter(replaced, stamps, run.last, hash, seqNo, Owner.of(Owner.NOBODY));
      cost += Rerun.cost(run.following.getFirst());
      WriteOp next = rerun(latest, run.following.getFirst());
      Footprint left = footprint.after(step, stamps);
      if (refused.contains(next.chain()) || !isInTime(next, left)) {
        break;
      }
      if (Versions.allow(next, latest)) {
        replaced = latest;
        footprint = left;
        run = new Run(next, run.rewrites + 1, rest(run.following));
      } else if (next.reportsConflictWith(latest) || next.retriesAfter(latest)) {
        break; // Its conflict leaves stamps, or bears on the writes that follow.
      } else {
        run = new Run(run.last, run.rewrites, rest(run.following));
      }
    }
    return run;
  }

  private static List<WriteOp> rest(List<WriteOp> ops) {
    return ops.subList(1, ops.size());
  }

  private @Nullable Listing stored(WriteOp op, long hash) {
    Listing listing = written.get(op.id());
    return listing != null ? listing : versions.latest(hash, op.id());
  }

  private boolean isOvertaken(ListingId id) {
    return leader.barriers.bars(id, dates.sentAt());
  }

  private boolean isInTime(WriteOp op, Footprint footprint) {
    return judge(op, footprint) == Verdict.IN_TIME;
  }

  private Verdict judge(WriteOp op, Footprint footprint) {
    WriteOp.Arrival request = op.arrival();
    return request != null && leader.absent.answers(op)
        ? leader.absent.decide(op, request, dates, order.deletes())
        : order.judge(op, footprint);
  }

  private static boolean isWordless(WriteOp op, @Nullable Listing before) {
    return op.source() == null
        && (before == null || before.deleted() || op.condition() instanceof Condition.Unchanged);
  }

  /** It stops at an id that comes a second time, since what that replaces is not stored yet. */
  private List<Placer.Step> preview(WriteOp first, List<WriteOp> following) {
    var steps = new ArrayList<Placer.Step>();
    var ids = new HashSet<>(List.of(first.id()));
    long bytes = 0;
    for (List<WriteOp> left = following; !left.isEmpty(); ) {
      WriteOp op = left.getFirst();
      left = rest(left);
      if (steps.size() >= MOST_PREVIEWED
          || passedOver.contains(op.id())
          || refused.contains(op.chain())
          || bytes >= MOST_REPLACED_BYTES
          || !ids.add(op.id())) {
        break;
      }
      long hash = Hashes.of(op.id());
      Listing before = stored(op, hash);
      if (!decided.contains(op.id()) && isOvertaken(new ListingId(op.indexId(), op.id()))) {
        break;
      }
      bytes += before == null ? 0 : before.sourceLength();
      bytes += Rerun.cost(op);
      op = rerun(before, op);
      if (Versions.allow(op, before)
          && isInTime(op, footprintOf(op, before))
          && !isWordless(op, before)) {
        Run run = runFrom(op, hash, before, left);
        steps.add(stepOf(run.last, hash, before));
        left = run.following;
      }
    }
    return steps;
  }

  private Placer.Step stepOf(WriteOp op, long hash, @Nullable Listing before) {
    return before == null || op.source() == null
        ? new Placer.Step(op, hash, before, before == null ? null : before.owner(), 0)
        : leader.moves().stepOver(op, hash, before);
  }

  /** Returns null if the write is not to be logged yet. */
  private @Nullable Owner owner(Run run, long hash, @Nullable Listing before, int riders) {
    WriteOp op = run.last;
    Placer placer = isWordless(op, before) ? Placer.BY_HASH : member.host.parts.placer();
    Placer.Step step = stepOf(op, hash, before);

    int server =
        placer.admit(
            new Placer.Write(
                member.id,
                position(),
                marks.nextSeqNo(op.indexId()) + riders + run.rewrites,
                candidates,
                step,
                run.following,
                () -> preview(op, run.following),
                waiter));
    if (server == Placer.PASS_OVER) {
      passedOver.add(op.id());
    }
    noTurn = server == Placer.NO_TURN;
    if (server < 0) {
      return null;
    }
    if (op.source() == null && !isWordless(op, before)) {
      leader.moves().deleting();
    }
    if (step.kept() != null) {
      return step.kept();
    }
    if (before != null) {
      marks = leader.moves().forgettingTombstones(marks);
    }
    if (Arrays.binarySearch(candidates, server) < 0) {
      throw new IllegalStateException("server " + server + " was not a candidate");
    }
    marks = leader.moves().giving(marks, server);
    return step.ownerOn(server);
  }
}
