package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.placement.GroupMover.Planned;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.Mover;
import io.evenkeel.replication.Placer;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Feeds one led group's planner from the record store, and hands its batches to replication. */
final class LedGroup {
  /**
   * What all the groups of one server share.
   *
   * @param levels false under hash placement, where only a leaving server's listings move
   */
  record Tools(Loop loop, RecordReader records, Mover mover, Placer placer, boolean levels) {}

  final RecentWrites recent = new RecentWrites();
  private final int id;
  private final Tools tools;
  private final GroupMover planner;
  private CompletableFuture<Integer> batch = CompletableFuture.completedFuture(0);

  private final Turns turns;
  private final Cursor evacuation = new Cursor();
  private final Cursor levelling = new Cursor();
  private boolean evacuating;

  LedGroup(int id, Tools tools, Loads loads) {
    this.id = id;
    this.tools = tools;
    this.turns = new Turns(id);
    this.planner = new GroupMover(loads, tools.loop().nowNanos());
  }

  /** Plans and starts a batch, unless the last is still under way. */
  void step(ClusterMap map, IndexInfo index, Handovers handovers) {
    int[] candidates = tools.mover().candidates(id);
    if (!batch.isDone() || candidates.length == 0) {
      return;
    }
    boolean free = turns.begin(tools.mover().headroom(id), hasLostOwner(map));
    planner.heed(!free, handovers);
    try {
      List<Move> moves =
          plan(map, index, candidates, free).stream()
              .map(move -> new Move(move.listing().listing().id(), move.target()))
              .toList();
      if (free) {
        turns.end(!moves.isEmpty(), !map.group(id).leavingOwners().isEmpty());
      }
      if (!moves.isEmpty()) {
        batch = tools.mover().move(id, moves);
      }
    } finally {
      evacuation.close();
      levelling.close();
    }
  }

  private boolean hasLostOwner(ClusterMap map) {
    Group group = map.group(id);
    return group.leavingOwners().stream().anyMatch(server -> !map.serves(server, group));
  }

  private List<Planned<StoredListing>> plan(
      ClusterMap map, IndexInfo index, int[] candidates, boolean free) {
    Group group = map.group(id);
    Schema schema = Schema.parse(index.definition());
    long settled = tools.mover().settledGeneration(id);
    long now = tools.loop().nowNanos();
    List<Integer> leaving = group.leavingOwners();
    boolean lost = hasLostOwner(map);
    // An evacuation can take minutes, so an urgent word gets every other turn.
    evacuating =
        free
            && GroupMover.evacuates(leaving, lost, candidates.length >= group.members().size())
            && !(evacuating && tools.levels() && planner.isUrgent(candidates, now));
    if (evacuating) {
      return planner.evacuate(
          leaving,
          lost,
          listing -> tools.placer().place(id, listing.idHash(), candidates, listing.words()),
          () -> evacuation.next(index, schema, settled),
          now);
    }
    if (!tools.levels()) {
      return List.of();
    }
    return planner.level(
        candidates,
        () -> recent.newestFirst(index.id(), schema, settled),
        () -> levelling.next(index, schema, settled),
        now);
  }

  /** A place in the group's listings. Its scan is open only while a batch is planned. */
  private final class Cursor {
    private long nextHash;
    private RecordReader.@Nullable Scan scan;

    @Nullable StoredListing next(IndexInfo index, Schema schema, long settled) {
      if (scan == null) {
        scan = tools.records().scanFrom(id, index.id(), nextHash);
      }
      Listing listing = scan.next();
      if (listing == null) {
        nextHash = 0;
        return null;
      }
      nextHash = listing.hash() + 1;
      return new StoredListing(listing, settled, () -> StoredListing.wordsOf(listing, schema));
    }

    void close() {
      if (scan != null) {
        scan.close();
        scan = null;
      }
    }
  }
}
