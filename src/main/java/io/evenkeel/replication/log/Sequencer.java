package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.member.FullDisks;
import io.evenkeel.replication.member.Member;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.Edit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Receipt;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides the writes of one part, in order, against everything logged before, and logs them. */
final class Sequencer {
  /** Reading the listings that are replaced must not hold up the heartbeats. */
  static final int MOST_REPLACED_BYTES = 512 << 10;

  private static final int MOST_PREVIEWED = 512;

  private final Member member;
  private final Leader leader;
  private final int[] candidates;
  private final Part part;
  private final StoredVersions versions;
  private final Dates dates;
  private final Placer.Waiter waiter;
  private final Map<String, Listing> written = new HashMap<>();
  private final List<Edit> edits = new ArrayList<>();
  private final List<byte[]> analyses = new ArrayList<>();
  private final Set<String> decided = new HashSet<>();
  private final Set<String> passedOver = new HashSet<>();

  /** The part ends before a second write of one of these, which its router may have to refuse. */
  private final Set<WriteOp.Chain> refused = new HashSet<>();

  private final DiskSpace.Level space;
  private Obstacle obstacle = Obstacle.UNEVEN;
  private boolean noTurn;
  private long replacedBytes;
  private Marks marks;

  Sequencer(
      Leader leader,
      int[] candidates,
      Part part,
      StoredVersions versions,
      Dates dates,
      Placer.Waiter waiter) {
    this.versions = versions;
    this.waiter = waiter;
    this.part = part;
    this.dates = dates;
    member = leader.member;
    this.leader = leader;
    this.candidates = candidates;
    marks = leader.marks();
    space = FullDisks.limit(member);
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
    if (space == DiskSpace.Level.EXHAUSTED
        || (!part.ops().isEmpty() && part.ops().stream().allMatch(this::lacksRoom))) {
      obstacle = Obstacle.DISK_FULL; // Even receipts would fill the disk.
      return null;
    }
    part.settled().forEach(this::touch);
    var items = new ArrayList<Receipt.Item>();
    for (WriteOp op : part.ops()) {
      Receipt.Item item = decide(op, part.ops().subList(items.size() + 1, part.ops().size()));
      if (item == null) {
        break;
      }
      items.add(item);
      if (replacedBytes >= MOST_REPLACED_BYTES) {
        break;
      }
    }
    if (items.size() == passedOver.size() && !part.ops().isEmpty()) {
      return null;
    }
    var receipt = new Receipt(part.request(), List.copyOf(items));
    leader.append(marks, edits, receipt, analyses);
    return receipt;
  }

  /** Why nothing was logged. */
  Obstacle obstacle() {
    return obstacle;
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

  private void touch(String id) {
    long hash = Hashes.of(id);
    Listing stored = member.log().listingAt(Long.MAX_VALUE, part.indexId(), hash, id);
    if (stored == null) {
      leader.barriers.raise(new ListingId(part.indexId(), id), dates.now());
    } else {
      edits.add(
          new Edit.Touch(part.indexId(), hash, id, dates.touched(part.settler(), stored.stamps())));
    }
  }

  /** Returns null if the write has to wait. */
  private Receipt.@Nullable Item decide(WriteOp op, List<WriteOp> following) {
    if (passedOver.contains(op.id()) || refused.contains(op.chain())) {
      return null;
    }
    long hash = Hashes.of(op.id());
    Listing before = stored(op, hash);
    var id = new ListingId(op.indexId(), op.id());
    if (decided.add(op.id()) && isOvertaken(id, before)) {
      obstacle = Obstacle.OVERTAKEN;
      return null;
    }
    if (!Versions.allow(op, before)) {
      leader.barriers.raise(id, dates.now());
      return Versions.conflict(before);
    }
    if (isLate(op, before, dates)) {
      if (part.stage() == Stage.FRESH && !isLate(op, before, dates.ifSentNow())) {
        obstacle = Obstacle.VAGUE;
        return null;
      }
      refused.add(op.chain());
      return Receipt.Item.LATE;
    }
    if (lacksRoom(op)) {
      refused.add(op.chain());
      return Receipt.Item.DISK_FULL;
    }
    byte[] replaced = before == null ? null : before.source();
    replacedBytes += replaced == null ? 0 : replaced.length;
    Owner owner = owner(op, hash, before, following);
    if (owner == null) {
      return passedOver.contains(op.id()) ? Receipt.Item.DEFERRED : null;
    }
    var after =
        new Listing(
            op.indexId(),
            hash,
            op.id(),
            op.source(),
            Versions.next(op, before),
            op.condition() instanceof Condition.External || (before != null && before.external()),
            marks.nextSeqNo(op.indexId()),
            member.group().epoch(),
            op.mappingVersion(),
            owner,
            dates.written(op.arrival(), before == null ? null : before.stamps()));
    marks = marks.withNextSeqNo(op.indexId(), after.seqNo() + 1);
    written.put(op.id(), after);
    edits.add(new Edit.Write(after, before == null));
    analyses.add(op.analysis());
    return new Receipt.Item(
        Versions.fate(op, before), after.version(), after.seqNo(), after.term());
  }

  private @Nullable Listing stored(WriteOp op, long hash) {
    Listing listing = written.get(op.id());
    return listing != null ? listing : versions.latest(leader, hash, op.id());
  }

  private boolean isOvertaken(ListingId id, @Nullable Listing before) {
    return leader.barriers.bars(id, dates.sentAt())
        || (before != null && dates.isOvertaken(before.stamps()));
  }

  private static boolean isLate(WriteOp op, @Nullable Listing before, Dates by) {
    WriteOp.Arrival arrival = op.arrival();
    return before != null
        && arrival != null
        && arrival.yields()
        && by.isLate(arrival, before.stamps());
  }

  private static boolean isWordless(WriteOp op, @Nullable Listing before) {
    return op.source() == null && (before == null || before.deleted());
  }

  /** It stops at an id that comes a second time, since what that replaces is not stored yet. */
  private List<Placer.Step> preview(WriteOp first, List<WriteOp> following) {
    var steps = new ArrayList<Placer.Step>();
    var ids = new HashSet<>(List.of(first.id()));
    long bytes = 0;
    for (WriteOp op : following) {
      if (steps.size() >= MOST_PREVIEWED
          || passedOver.contains(op.id())
          || refused.contains(op.chain())
          || bytes >= MOST_REPLACED_BYTES
          || !ids.add(op.id())) {
        break;
      }
      long hash = Hashes.of(op.id());
      Listing before = stored(op, hash);
      if (!decided.contains(op.id()) && isOvertaken(new ListingId(op.indexId(), op.id()), before)) {
        break;
      }
      bytes += before == null || before.source() == null ? 0 : before.source().length;
      if (Versions.allow(op, before) && !isLate(op, before, dates) && !isWordless(op, before)) {
        steps.add(stepOf(op, hash, before));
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
  private @Nullable Owner owner(
      WriteOp op, long hash, @Nullable Listing before, List<WriteOp> following) {
    Placer placer = isWordless(op, before) ? Placer.BY_HASH : member.host.parts.placer();
    Placer.Step step = stepOf(op, hash, before);
    long position = member.log().last().position() + 1;
    int server =
        placer.admit(
            new Placer.Write(
                member.id,
                position,
                marks.nextSeqNo(op.indexId()),
                candidates,
                step,
                following,
                () -> preview(op, following),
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
