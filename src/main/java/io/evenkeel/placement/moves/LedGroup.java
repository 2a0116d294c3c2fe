package io.evenkeel.placement.moves;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.placement.counts.Words;
import io.evenkeel.placement.moves.KnownListings.Known;
import io.evenkeel.placement.moves.Planner.Planned;
import io.evenkeel.replication.Placer;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** One group that this server leads: it gives the planner the group's listings. */
final class LedGroup {
  /** How many stored listings one batch may analyse in its search, and how many it may read. */
  private static final int MOST_ANALYSED = 600;

  private static final int MOST_READ = 4_000;

  final KnownListings known;
  final Planner<Known> planner;

  private final int id;
  private final MoveDriver.Tools tools;
  private final Map<Long, Pass> levelling = new HashMap<>();
  private final Cursor evacuation = new Cursor();

  LedGroup(int id, MoveDriver.Tools tools, long knownBytes) {
    this.id = id;

    this.tools = tools;
    known = new KnownListings(knownBytes);
    planner = new Planner<>(tools.loads(), id, tools.loop().nowNanos());
  }

  /** Plans the next batch. */
  List<Planned<Known>> plan(ClusterMap map, int[] candidates, long settled, float headroom) {
    Group group = map.group(id);
    levelling.keySet().removeIf(map::hasDeleted);

    List<Integer> leaving = group.leavingOwners();
    boolean lost = leaving.stream().anyMatch(server -> !map.serves(server, group));
    boolean evacuates = Planner.evacuates(lost, candidates.length, group.members().size());
    var situation =
        new Planner.Situation(
            group.generation() + 1, candidates, evacuates ? leaving : List.of(), lost, headroom);
    long now = tools.loop().nowNanos();
    var batch = new ArrayList<Planned<Known>>();
    if (tools.steers()) {
      batch.addAll(planner.level(situation, new Search(map.indexes(), settled), now));
    }
    if (!situation.leaving().isEmpty()) {
      Planner.Replacer<Known> replacer =
          tools.steers()
              ? planner.byRule(situation)
              : listing -> Placer.byHash(Hashes.of(listing.id().id()), candidates);
      batch.addAll(planner.evacuate(situation, new Sweep(map, settled), replacer, now));
    }
    return batch;
  }

  /** Reads and analyses these stored listings, as far as there is room to remember them. */
  void learn(List<String> ids, IndexInfo index) {
    long room = known.room();
    for (int i = 0; i < ids.size() && room > 0; i++) {
      Listing listing = tools.records().get(id, index.id(), Hashes.of(ids.get(i)), ids.get(i));
      room -= listing == null || listing.deleted() ? 0 : learn(listing, index).words().length;
    }
  }

  Known learn(Listing listing, IndexInfo index) {
    byte[] source = Objects.requireNonNull(listing.source());
    long[] words = known.wordsOf(listing);
    if (words == null) {
      Schema schema = Schema.parse(index.definition());
      words = Words.inTurn(listing, () -> schema.wordHashes(source, listing.mappingVersion()));
    }
    var learnt =
        new Known(listing.fullId(), listing.seqNo(), listing.owner(), words, source.length);
    known.add(learnt);
    return learnt;
  }

  /** How far the search has read the stored listings of one index. */
  private final class Pass {
    final Cursor cursor = new Cursor();

    /** The evictions when it last began to read them, and when it had read all. */
    long evictionsAtStart;

    long evictionsWhenAllKnown = -1;
  }

  /** The listings in memory, which are the likeliest cause of a new excess, and then the rest. */
  private final class Search implements Planner.Stock<Known> {
    private final List<IndexInfo> indexes;
    private final long settled;
    private int analysed;

    Search(List<IndexInfo> indexes, long settled) {
      this.indexes = indexes;
      this.settled = settled;
    }

    @Override
    public Search in(IntPredicate wantedSpaces) {
      return new Search(
          indexes.stream()
              .filter(index -> wantedSpaces.test(Schema.parse(index.definition()).wordSpace()))
              .toList(),
          settled);
    }

    @Override
    public void offer(IntPredicate wantedFrom, Predicate<Known> visitor) {
      if (indexes.stream()
          .allMatch(
              index -> known.movable(index.id(), wantedFrom, settled).stream().allMatch(visitor))) {
        indexes.forEach(index -> offerStored(index, wantedFrom, visitor));
      }
    }

    private void offerStored(IndexInfo index, IntPredicate wantedFrom, Predicate<Known> visitor) {
      Pass pass = levelling.computeIfAbsent(index.id(), _ -> new Pass());
      if (pass.evictionsWhenAllKnown == known.evictions()) {
        return;
      }
      analysed = 0;
      boolean ended =
          pass.cursor.read(
              List.of(index),
              (listing, _) -> {
                if (known.wordsOf(listing) != null) {
                  return true;
                }
                Known learnt = learn(listing, index);
                boolean offered = isFree(listing, settled) && wantedFrom.test(learnt.owner());
                return (!offered || visitor.test(learnt))
                    && ++analysed < MOST_ANALYSED / indexes.size();
              });
      if (ended) {
        pass.evictionsWhenAllKnown = pass.evictionsAtStart;
        pass.evictionsAtStart = known.evictions();
      }
    }
  }

  /** Every stored listing of the servers that are leaving. */
  private final class Sweep implements Planner.Stock<Known> {
    private final ClusterMap map;
    private final long settled;

    Sweep(ClusterMap map, long settled) {
      this.map = map;
      this.settled = settled;
    }

    @Override
    public void offer(IntPredicate wantedFrom, Predicate<Known> visitor) {
      evacuation.read(
          map.indexes(),
          (listing, index) ->
              !(isFree(listing, settled) && wantedFrom.test(listing.owner().server()))
                  || visitor.test(learn(listing, index)));
    }
  }

  private static boolean isFree(Listing listing, long settled) {
    return listing.owner().generation() <= settled;
  }

  /** A place in the group's stored listings, which lie index after index. */
  private final class Cursor {
    private long indexId;
    private long nextHash;

    /** Goes on until the reader returns false, and says whether it came to the end. */
    boolean read(List<IndexInfo> indexes, BiPredicate<Listing, IndexInfo> reader) {
      for (IndexInfo index : indexes) {
        if (index.id() > indexId) {
          indexId = index.id();
          nextHash = 0;
        }
        if (index.id() == indexId && !readToEnd(index, reader)) {
          return false;
        }
      }
      indexId = 0;
      return true;
    }

    private boolean readToEnd(IndexInfo index, BiPredicate<Listing, IndexInfo> reader) {
      try (RecordReader.Scan scan = tools.records().scanFrom(id, indexId, nextHash)) {
        for (int read = 0; read < MOST_READ; read++) {
          Listing listing = scan.next();
          if (listing == null) {
            return true;
          }
          nextHash = listing.hash() + 1;
          if (!listing.deleted() && !reader.test(listing, index)) {
            break;
          }
        }
        return false;
      }
    }
  }
}
