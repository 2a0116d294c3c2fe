package io.evenkeel.replication.moves;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.member.FullDisks;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Proposer;
import io.evenkeel.replication.member.Settling;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.store.Edit;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A leader's placement duties: who may be given listings, one batch of moves at a time, and its
 * publication. A batch is under way while the log's generation is above the map's, so whoever leads
 * next finishes it.
 */
public final class Moves {
  /** What other threads may know. Immutable. */
  public record Offer(int[] candidates, long settledGeneration, float headroom) {
    public static final Offer NONE = new Offer(new int[0], 0, 1);
  }

  private final Member member;
  private final Leading leader;
  private final Host host;
  private final Proposer proposer;
  final Graves graves = new Graves();
  private volatile Offer offer = Offer.NONE;
  private long awaitedPosition;
  private @Nullable CompletableFuture<Integer> batch;
  private int batchSize;

  public Moves(Member member, Leading leader) {
    this.member = member;
    this.leader = leader;
    host = member.host;
    proposer = new Proposer(host);
    awaitedPosition = member.log().last().position();
  }

  public Offer offer() {
    return offer;
  }

  /**
   * The settled owners among the members that are in sync or being readmitted, and are not
   * draining; failing those, any of them. May be empty.
   */
  public int[] candidates() {
    Group group = member.group();
    List<Integer> present =
        group.members().stream()
            .filter(server -> group.owners().contains(server) && isPresent(server))
            .toList();
    int[] owners =
        BalanceRoles.takers(host.map, present).stream()
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    int[] settled = Arrays.stream(owners).filter(member.settling::ownerSettled).toArray();
    return settled.length > 0 ? settled : owners;
  }

  private boolean isPresent(int server) {
    return member.group().replicaOn(server) != null
        || host.parts.placer().isReadmitting(host.map.server(server).replica());
  }

  /** The marks for an entry that gives the server a listing, which older maps may not look for. */
  public Marks giving(Marks marks, int server) {
    return member.log().state().hasShare(server, member.host.map)
        ? marks
        : marks.notBefore(member.settling.ownerSince(server));
  }

  /** The step of a write that puts a listing in place of that listing or tombstone. */
  public Placer.Step stepOver(WriteOp op, long hash, Listing before) {
    if (before.owner().server() == Owner.NOBODY) {
      return new Placer.Step(op, hash, before, null, 0);
    }
    var staying = new Placer.Step(op, hash, before, before.owner(), 0);
    if (!before.deleted() || !host.parts.placer().choosesAnew()) {
      return staying;
    }
    if (graves.isCold(before)) {
      return new Placer.Step(op, hash, before, null, 0);
    }
    OptionalLong next = graves.generationAfter(before);
    if (next.isEmpty()) {
      graves.awaited(host.now());
      return staying;
    }
    // An owner remembers one move, so the tombstone's own must have settled.
    return next.getAsLong() <= member.group().generation()
            && before.owner().generation() <= member.settling.generation().value()
        ? new Placer.Step(op, hash, before, null, next.getAsLong())
        : staying;
  }

  /** The marks for an entry that takes an id from its tombstone's server. */
  public Marks forgettingTombstones(Marks marks) {
    return marks.notBefore(member.settling.generation().mapVersion());
  }

  /** Notes that a listing's delete is being logged. */
  public void deleting() {
    host.loop.requireInLoop();
    graves.dug(host.now());
  }

  private boolean mayLogBatch() {
    return mayLog() && !underWay() && batch == null;
  }

  boolean mayLog() {
    return leader.established()
        && member.writable()
        && FullDisks.limit(member) != DiskSpace.Level.EXHAUSTED;
  }

  public boolean underWay() {
    return member.log().lastMarks().generation() > member.group().generation();
  }

  public CompletableFuture<Integer> move(List<Move> moves) {
    host.loop.requireInLoop();
    if (!mayLogBatch()) {
      return completedFuture(0);
    }
    long generation = member.group().generation() + 1;
    Marks marks = leader.marks().withGeneration(generation);
    Settling.Seen settled = member.settling.generation();
    int[] candidates = candidates();
    var edits = new LinkedHashMap<ListingId, Edit>();
    var analyses = new LinkedHashMap<ListingId, byte[]>();
    for (Move move : moves) {
      long hash = Hashes.of(move.id());
      Listing listing = member.log().listingAt(Long.MAX_VALUE, move.indexId(), hash, move.id());
      if (listing != null
          && marks.has(move.indexId())
          && (move.seqNo() == Move.ANY_VERSION || move.seqNo() == listing.seqNo())
          && listing.owner().server() != move.target()
          && listing.owner().server() != Owner.NOBODY
          && listing.owner().generation() <= settled.value()
          && Arrays.binarySearch(candidates, move.target()) >= 0) {
        Owner owner = listing.owner().movedTo(move.target(), generation);
        edits.put(listing.fullId(), new Edit.Reown(move.indexId(), hash, move.id(), owner));
        analyses.put(listing.fullId(), move.analysisOf(listing));
        marks = giving(marks, move.target());
        if (listing.owner().generation() > 0) {
          // The owner before its last move is forgotten now.
          marks = marks.notBefore(settled.mapVersion());
        }
      }
    }
    return edits.isEmpty()
        ? completedFuture(0)
        : log(marks, List.copyOf(edits.values()), List.copyOf(analyses.values()));
  }

  private CompletableFuture<Integer> log(Marks marks, List<Edit> edits, List<byte[]> analyses) {
    leader.append(marks, edits, null, analyses);
    graves.batchLogged(marks);
    awaitedPosition = member.log().last().position();
    leader.askWhatIsSearchable();
    batchSize = edits.size();
    batch = new CompletableFuture<>();
    return batch;
  }

  public void tick() {
    host.loop.requireInLoop();
    float headroom = host.neighbours.leastHeadroom(member.group().inSync());
    offer = new Offer(candidates(), member.settling.generation().value(), headroom);
    advance();
    graves.settle(offer.settledGeneration());
    GroupState state = member.log().state();
    if (graves.needBatch(state.size() - state.ownerless(), host.map.groups().size(), host.now())
        && mayLogBatch()) {
      var _ =
          log(leader.marks().withGeneration(member.group().generation() + 1), List.of(), List.of());
    }
  }

  /** Takes the batch's next step at once, because writes may be waiting for it. */
  public void advance() {
    host.loop.requireInLoop();
    if (!underWay()) {
      finish(batchSize);
    } else if (member.indexed() >= awaitedPosition && leader.followersCanSearch(awaitedPosition)) {
      Group group = member.group();
      long generation = member.log().lastMarks().generation();
      proposer.submit(new Command.PublishGeneration(group.id(), group.epoch(), generation));
    }
  }

  private void finish(int moved) {
    CompletableFuture<Integer> finished = batch;
    batch = null;
    if (finished != null) {
      finished.complete(moved);
    }
  }

  public void close() {
    host.loop.requireInLoop();
    offer = Offer.NONE;
    finish(0);
  }
}
