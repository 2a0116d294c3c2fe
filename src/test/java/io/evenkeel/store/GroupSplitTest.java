package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Ranges;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.util.List;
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
      RecordStore.writeNow(store.disk(), new Spares(store.disk(), 0).keep(newer, true));
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.HOLES)));
      split(store);
    }

    try (RecordStore store = open()) {
      assertThat(spares(store, 0)).extracting(Listing::id).containsExactly(LOWER.getFirst());
      assertThat(spares(store, CHILD)).extracting(Listing::id).containsExactly(UPPER.getFirst());
      assertThat(List.of(logOf(store, 0), logOf(store, CHILD)))
          .allMatch(log -> log.flaw() == Flaw.DOUBTED);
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
