package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.Ranges;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Splits of real stores, and of damaged ones. The simulators have the rest. */
class GroupSplitTest extends FilledStore {
  /** Group 0 holds every hash here, and gives those from a quarter on to this. */
  private static final int CHILD = 2;

  private static final List<String> LOWER =
      IDS.stream().filter(id -> Hashes.of(id) >>> 62 == 0).toList();
  private static final List<String> UPPER = IDS.stream().filter(id -> !LOWER.contains(id)).toList();

  @Test
  void aStopBeforeTheLastBatchLeavesTheWholeAndNothingElse() {
    try (RecordStore store = open()) {
      var _ = copyUpperHalf(store);
    }
    open().close();

    try (RecordStore store = open()) {
      assertThat(store.groups()).containsExactly(0, 1);
      assertThat(ids(store, 0)).hasSize(LISTINGS);
    }
  }

  @Test
  void bothHalvesAreRescuedWhole() throws IOException {
    try (RecordStore store = open()) {
      split(store);
    }
    new RocksFolder(folder).markDamaged("a bad byte", false);

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).containsExactlyInAnyOrderElementsOf(LOWER);
      assertThat(ids(store, CHILD)).containsExactlyInAnyOrderElementsOf(UPPER);
      assertThat(List.of(logOf(store, 0), logOf(store, CHILD)))
          .allMatch(log -> log.flaw() == Flaw.NONE && log.state().depth() == 1);
    }
  }

  @Test
  void aFlawedCopyGivesTwoDoubtedOnesEachWithItsOwnSpares() {
    try (RecordStore store = open()) {
      List<Listing> newer =
          List.of(listing(LOWER.getFirst(), 2, 1), listing(UPPER.getFirst(), 2, 2));
      RecordStore.writeNow(store.disk(), store.spares(0).keep(newer, true));
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.HOLES)));
      split(store);
    }

    try (RecordStore store = open()) {
      assertThat(spares(store, 0)).extracting(Listing::id).containsExactly(LOWER.getFirst());
      assertThat(spares(store, CHILD)).extracting(Listing::id).containsExactly(UPPER.getFirst());
      assertThat(List.of(logOf(store, 0), logOf(store, CHILD)))
          .allMatch(log -> log.flaw() == Flaw.UNTRUSTED);
    }
  }

  @Test
  void aWholeThatDamageBroughtBackDoesNotReplaceItsUpperHalf() {
    try (RecordStore store = open()) {
      split(store);
      RecordStore.writeNow(store.disk(), RecordStore.begin(0, STATE));
    }
    try (RecordStore store = open()) {
      split(store);
    }

    try (RecordStore store = open()) {
      assertThat(ids(store, CHILD)).containsExactlyInAnyOrderElementsOf(UPPER);
    }
  }

  /** The store opens as it was before the split, and the later states are among its scraps. */
  @Test
  void damageJustBeforeASplitLeavesEachListingInItsOwnHalf() throws IOException {
    Ranges ranges = Ranges.equal(2).atDepth(1);
    try (RecordStore store = open()) {
      new KeptMap(store).write("server", mapOfTwoGroups());
      RecordStore.writeNow(store.disk(), List.of());
    }
    try (RecordStore store = open()) {
      split(store);
      apply(
          store,
          0,
          LiveEntry.unanalysed(new Entry(new LogPoint(2, 10), STATE.marks(), List.of(), null)));
    }
    flipAfter(file(".log"), "<id-", 0); // This costs the child its first rows.

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      for (int half : List.of(0, CHILD)) {
        assertThat(logOf(store, half).state().depth()).isOne();
        goOnFrom(store, half, listing -> ranges.groupOf(listing.hash()) == half);

        List<String> own =
            IDS.stream().filter(id -> ranges.groupOf(Hashes.of(id)) == half).toList();
        assertThat(ids(store, half)).containsExactlyInAnyOrderElementsOf(own);
        assertThat(logOf(store, half).state().size()).isEqualTo(own.size());
      }
    }
  }

  private static ClusterMap mapOfTwoGroups() {
    List<Integer> none = List.of();
    List<Group> groups =
        Stream.of(0, 1).map(id -> new Group(id, 1, 0, none, List.of(), none, 1, none, 0)).toList();
    return new ClusterMap(1, List.of(), groups, List.of(), List.of(), new Lineage(5, List.of()));
  }

  @Test
  void theScrubFindsNoDifferenceBetweenASplitBeforeAMoveAndOneAfterIt() throws IOException {
    String id = UPPER.getFirst();
    var move = new Edit.Reown(INDEX, Hashes.of(id), id, Owner.of(0).movedTo(1, 1));
    var entry =
        LiveEntry.unanalysed(
            new Entry(new LogPoint(1, 10), STATE.marks().withGeneration(1), List.of(move), null));
    var digests = new ArrayList<List<GroupSlice.Digest>>();
    for (boolean movesFirst : List.of(true, false)) {
      parent = Files.createDirectory(parent.resolve("next"));
      fillAStore();
      try (RecordStore store = open()) {
        if (movesFirst) {
          apply(store, 0, entry);
        }
        split(store);
      }
      try (RecordStore store = open()) {
        if (!movesFirst) {
          apply(store, CHILD, entry);
          apply(
              store,
              0,
              LiveEntry.unanalysed(
                  new Entry(entry.entry().point(), entry.entry().marks(), List.of(), null)));
        }
        var all = new GroupSlice.Part(0, 1, 0, -1);
        digests.add(
            Stream.of(0, CHILD)
                .map(
                    group ->
                        new GroupSlice(store, group, logOf(store, group).state(), all).digest())
                .toList());
      }
    }
    assertThat(digests.getFirst()).isEqualTo(digests.getLast());
  }

  private static void apply(RecordStore store, int group, LiveEntry entry) {
    GroupState state = logOf(store, group).state();
    RecordStore.writeNow(
        store.disk(),
        new Application(store, store.slot(group), state, List.of(entry), new Overwrites(0))
            .batch());
  }

  private static void split(RecordStore store) {
    RecordStore.writeNow(store.disk(), copyUpperHalf(store).ending());
  }

  private static GroupSplit copyUpperHalf(RecordStore store) {
    var split = new GroupSplit(store, Ranges.equal(2), 0, 0);
    while (split.hasMore()) {
      RecordStore.writeNow(store.disk(), split.next(20_000));
    }
    return split;
  }
}
