package io.evenkeel.replication.moves;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.member.Host;
import io.evenkeel.replication.member.Member;
import io.evenkeel.replication.member.Proposer;
import io.evenkeel.replication.member.ReadAhead;
import io.evenkeel.store.Edit;
import io.evenkeel.store.GroupLog;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A leader's tidying: discarding a deleted index's listings, taking the owners off old tombstones,
 * moving newer ones off an owner that is leaving, and dropping that owner once its share is empty.
 */
public final class Upkeep {
  private static final int TOMBSTONES_AT_ONCE = 1000;
  private static final int DISOWNED_AT_ONCE = 250;

  /** About what that many cost each member. */
  private static final long DISOWNING_COST = 10 * Timing.MILLI;

  /** Tombstones that have gone cold are saved up this long, since each entry costs a sync. */
  private static final long DISOWNED_EVERY = 10 * Timing.SECOND;

  private static final long PERIOD = 250 * Timing.MILLI;

  private final Member member;
  private final Leading leader;
  private final Moves moves;
  private final Host host;
  private final GroupLog log;
  private final Proposer proposer;
  private final Strays strays;
  private long ranNanos;
  private boolean reading;

  /** By index id, in the order in which they take turns to read. */
  private final LinkedHashMap<Long, Tombstones> byIndex = new LinkedHashMap<>();

  /** For each leaving owner, the last entry that may have given it a listing. */
  private final Map<Integer, Long> leavingAt = new HashMap<>();

  public Upkeep(Member member, Leading leader, Moves moves) {
    this.moves = moves;
    this.member = member;
    this.leader = leader;
    host = member.host;
    log = member.log();
    proposer = new Proposer(host);
    strays = new Strays(member, leader, moves);
    ranNanos = host.now();
  }

  public void tick() {
    host.loop.requireInLoop();
    if (!log.lastMarks().hasIndexesOf(host.map)) {
      leader.append(leader.marks(), List.of(), null);
    }
    Marks applied = log.state().marks();
    if (host.now() - ranNanos < PERIOD || !applied.hasIndexesOf(host.map)) {
      return;
    }
    ranNanos = host.now();
    byIndex.keySet().removeIf(indexId -> !applied.has(indexId));
    for (Marks.Counter counter : applied.counters()) {
      byIndex.computeIfAbsent(counter.indexId(), Tombstones::new);
    }
    strays.tick();
    releaseOwners();
    byIndex.values().forEach(Tombstones::disownSome);
  }

  private void releaseOwners() {
    Group group = member.group();
    List<Integer> leaving = group.leavingOwners();
    leavingAt.keySet().retainAll(leaving);
    leaving.forEach(owner -> leavingAt.putIfAbsent(owner, log.last().position()));
    if (leaving.isEmpty() || moves.underWay()) {
      return;
    }
    for (int owner : leaving) {
      if (!log.state().hasShare(owner, host.map)
          && log.applied() >= requireNonNull(leavingAt.get(owner))) {
        proposer.submit(
            new Command.DropOwner(
                group.id(), group.epoch(), group.generation(), owner, host.map.version()));
        return;
      }
    }
    // The indexes in which a leaving owner still has something take turns.
    byIndex.values().stream()
        .filter(
            each ->
                leaving.stream()
                    .anyMatch(
                        log.state().shares().getOrDefault(each.indexId, Map.of())::containsKey))
        .findFirst()
        .ifPresent(
            each -> {
              byIndex.putLast(each.indexId, each);
              each.evacuateSome();
            });
  }

  /** How far the moving of one index's tombstones has come, by their sequence numbers. */
  private final class Tombstones {
    final long indexId;
    private long evacuatedBelow;
    private boolean evacuatingLasting;

    /** For the lasting ones and for the others, the number below which none has an owner. */
    private final Map<Boolean, Long> disownedBelow = new HashMap<>(Map.of(false, 0L, true, 0L));

    private boolean disowningLasting;
    private long disowningGeneration;
    private long disownedGeneration;
    private long disownAtNanos = host.now();

    Tombstones(long indexId) {
      this.indexId = indexId;
    }

    void evacuateSome() {
      read(evacuatingLasting, evacuatedBelow, TOMBSTONES_AT_ONCE, this::evacuate);
    }

    /** Costs nothing until another batch has settled, as one does after any delete. */
    void disownSome() {
      if (moves.graves.settledGeneration() <= disownedGeneration) {
        disownAtNanos = host.now() + DISOWNED_EVERY;
      } else if (host.now() - disownAtNanos >= 0 && moves.mayLog()) {
        read(
            disowningLasting,
            requireNonNull(disownedBelow.get(disowningLasting)),
            DISOWNED_AT_ONCE,
            this::disown);
      }
    }

    /**
     * Takes the owners off the oldest tombstones, up to the first that needs one. The entry rules
     * out the searches that could still find their listings, so the ids may come back anywhere.
     */
    private void disown(NavigableMap<Long, String> some) {
      Marks marks = moves.forgettingTombstones(leader.marks());
      if (!moves.mayLog() || !marks.has(indexId)) {
        return;
      }
      long generation = moves.graves.settledGeneration();
      var edits = new ArrayList<Edit>();
      boolean more = some.size() == DISOWNED_AT_ONCE;
      for (var each : some.entrySet()) {
        String id = each.getValue();
        Listing listing = log.listingAt(Long.MAX_VALUE, indexId, Hashes.of(id), id);
        if (listing != null && listing.isOwnedTombstone() && listing.seqNo() == each.getKey()) {
          if (!moves.graves.needsNoOwner(listing)) {
            more = false;
            break;
          }
          edits.add(new Edit.Reown(indexId, listing.hash(), id, Owner.nobodySince(generation)));
        }
        disownedBelow.put(disowningLasting, each.getKey() + 1);
      }
      if (!edits.isEmpty()) {
        leader.append(marks, edits, null);
      }
      if (more) {
        disownAtNanos = host.now() + (long) (DISOWNING_COST / moves.offer().headroom());
      } else if (disowningLasting) {
        disownedGeneration = disowningGeneration;
        disownAtNanos = host.now() + DISOWNED_EVERY;
      } else {
        disowningGeneration = generation;
      }
      disowningLasting ^= !more;
    }

    /** Reads the next few off the loop, unless a read is under way, and then goes on with them. */
    private void read(
        boolean lasting, long from, int most, Consumer<NavigableMap<Long, String>> then) {
      if (reading) {
        return;
      }
      reading = true;
      host.offLoop(
          () -> {
            var some = host.store.tombstones(member.id, indexId, lasting, from, most);
            ReadAhead.of(host.store, member.id, indexId, List.copyOf(some.values()));
            return some;
          },
          some -> {
            reading = false;
            if (!leader.deposed() && host.map.index(indexId) != null) {
              then.accept(some);
            }
          });
    }

    /** Those of the stored tombstones that are still deleted, if only by a later delete. */
    private Stream<Listing> stillDeleted(Map<Long, String> tombstones) {
      return tombstones.values().stream()
          .mapMulti(
              (id, sink) -> {
                Listing listing = log.listingAt(Long.MAX_VALUE, indexId, Hashes.of(id), id);
                if (listing != null && listing.deleted()) {
                  sink.accept(listing);
                }
              });
    }

    /** Moves those of a few tombstones whose owner is leaving. After the last, it starts again. */
    private void evacuate(NavigableMap<Long, String> some) {
      List<Integer> leaving = member.group().leavingOwners();
      int[] candidates = moves.candidates();
      if (some.size() < TOMBSTONES_AT_ONCE) {
        evacuatingLasting = !evacuatingLasting;
        evacuatedBelow = 0;
      } else {
        evacuatedBelow = some.lastKey() + 1;
      }
      if (candidates.length > 0) {
        moves.move(
            stillDeleted(some)
                .filter(each -> leaving.contains(each.owner().server()))
                .map(each -> new Move(indexId, each.id(), Placer.byHash(each.hash(), candidates)))
                .toList());
      }
    }
  }
}
