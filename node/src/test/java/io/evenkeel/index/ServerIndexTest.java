package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A running index follows its store's writes, copies and definitions. */
class ServerIndexTest extends OneIndexedServer {
  @Test
  void aWriteBecomesSearchableWithoutBeingAskedTo() {
    server.start().refresh();
    write("a", "nurse", 0);

    IndexedServer.await(server::allSearchable);

    assertThat(ids(IndexedServer.OWN, "nurse")).containsExactly("a");
  }

  @Test
  void writesThatComeDuringFoldsAreKept() {
    server.start();
    var random = new Random(1);
    for (int write = 0; write < 60_000; write++) {
      String id = "id" + random.nextInt(9_000);
      server.write(id, random.nextInt(5) == 0 ? null : source("nurse"), random.nextInt(3));
      if (write % 10_000 == 0) {
        assertAgreesWithStore();
        server.skip(Duration.ofSeconds(30));
      }
    }
    server.fold();
    assertAgreesWithStore();
    assertThat(server.index().<Integer>readServed(served -> served.segments().size()))
        .isLessThan(5);
  }

  @Test
  void aViewOutlivesTheFilesThatItReads() throws IOException {
    server.start();
    writeMany(FOLDED, "nurse");
    server.fold();
    List<Path> before = files().toList();
    try (View view = server.index().open(server.current(), everything())) {
      writeMany(FOLDED, "driver");
      server.fold();
      assertThat(files()).doesNotContainAnyElementsOf(before);
      Plan nurses = Plan.of(new Node.Term("title", "nurse", 1, 1), 10);
      assertThat(IndexedServer.search(view, nurses).total()).isEqualTo(FOLDED);
    }
  }

  @Test
  void aViewIsNotChangedByLaterWrites() {
    server.start();
    write("a", "nurse", 0);
    server.refresh();
    try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
      server.write("a", null, 0);
      write("b", "nurse", 0);
      server.refresh();

      assertThat(IndexedServer.search(view, ALL).hits()).extracting(Hit::id).containsExactly("a");
    }
  }

  @Test
  void aViewHasOnlyTheWantedShares() {
    server.start();
    writeMany(100, "nurse");
    server.refresh();

    assertThat(ids(List.of(new Share(0, 0), new Share(2, 0)), "nurse"))
        .containsExactlyInAnyOrderElementsOf(
            server.live().stream()
                .filter(listing -> listing.owner().server() == 0)
                .map(Listing::id)
                .filter(id -> IndexedServer.groupOf(id) % 2 == 0)
                .toList());
  }

  @Test
  void aCopiedGroupReplacesListingsThatHadTheSameSequenceNumber() {
    server.start();
    write("a", "nurse", 0);
    server.refresh();
    int group = IndexedServer.groupOf("a");
    var other = new Listing(1, Hashes.of("a"), "a", source("cook"), 1, false, 1, 1, 1, Owner.of(0));

    server.replaceGroup(group, List.of(other), 1);
    server.refresh();

    assertThat(ids(IndexedServer.OWN, "nurse")).isEmpty();
    assertThat(ids(IndexedServer.OWN, "cook")).containsExactly("a");
  }

  @Test
  void orThatDifferOnlyInTheirTerm() {
    server.start();
    write("a", "nurse", 0);
    server.refresh();
    var other =
        new Listing(1, Hashes.of("a"), "a", source("nurse"), 1, false, 1, 9, 1, Owner.of(0));

    server.replaceGroup(IndexedServer.groupOf("a"), List.of(other), 1);
    server.refresh();

    assertThat(server.search(IndexedServer.OWN, Plan.of(Node.ALL, 10)).hits())
        .map(Hit::term)
        .containsExactly(9L);
  }

  @Test
  void aDroppedGroupLeavesBothIndexes() {
    server.start();
    writeMany(100, "nurse");
    server.refresh();

    server.replaceGroup(2, List.of(), 0);

    assertAgreesWithStore();
  }

  @Test
  void aResetGroupIsRefusedUntilItIsReconciled() {
    server.start().refresh();
    IndexedServer store = server;
    synchronized (store) { // Keeps the indexer from opening its scan.
      server.index().reset(2);

      assertThat(server.index().searchablePosition(2)).isEqualTo(ServerIndex.NOT_READY);
      try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
        assertThat(view.refused()).containsExactly(2);
      }
    }
    assertAgreesWithStore();
  }

  @Test
  void changesThatOverflowTheBacklogAreReadFromTheStore() {
    server.limitBacklog(2_000).start();
    writeMany(2_000, "nurse");
    writeMany(500, "driver");

    assertAgreesWithStore();
  }

  @Test
  void aGroupThatIsSearchedStaysReadyWhenTheBacklogIsFull() {
    server.limitBacklog(2_000).start().refresh();
    var scanning = new CompletableFuture<Void>();
    server.beforeScan = _ -> scanning.complete(null);
    IndexedServer store = server;
    synchronized (store) { // Holds the indexer at the start of a scan.
      server.index().reset(2);
      scanning.join();
      writeMany(100, "nurse");

      try (View view = server.index().open(server.current(), IndexedServer.OWN)) {
        assertThat(view.refused()).containsExactly(2);
      }
      assertThat(server.indexes().hasRoom(0)).isFalse();
      assertThat(server.indexes().keepsUp()).isFalse();
    }

    assertAgreesWithStore();
    IndexedServer.await(() -> server.indexes().hasRoom(0));
  }

  @Test
  void anIndexCreatedAgainStartsEmptyWithItsOwnMapping() {
    server.start();
    writeMany(50, "nurse");
    server.refresh();
    ClusterMap old = server.current();

    server.replaceIndex(null);
    server.replaceIndex(
        IndexedServer.indexInfo(2, "{\"properties\":{\"title\":{\"type\":\"keyword\"}}}"));
    write("a", "Night Nurse", 0);

    assertAgreesWithStore();
    assertThat(ids(IndexedServer.OWN, "Night Nurse")).containsExactly("a");
    try (View view = server.index().open(old, IndexedServer.OWN)) {
      assertThat(view.refused()).hasSize(IndexedServer.GROUPS);
    }
  }

  @Test
  void movesOfADeletedIndexDoNotHoldUpTheNextOne() {
    server.start();
    write("a", "nurse", 0);
    server.move(IndexedServer.groupOf("a"), Map.of("a", 1));
    server.refresh();
    server.publishNextGeneration(IndexedServer.groupOf("a"));

    server.replaceIndex(IndexedServer.indexInfo(2, Sample.MAPPINGS));
    write("a", "cook", 0);

    assertAgreesWithStore();
  }

  @Test
  void aScanWaitsForTheMappingOfItsListings() {
    server.start().refresh();
    int group = IndexedServer.groupOf("a");
    var ahead = new Listing(1, Hashes.of("a"), "a", source("cook"), 1, false, 1, 1, 2, Owner.of(0));
    server.replaceGroup(group, List.of(ahead), 1);
    server.write("b", source("nurse"), 0);
    assertThat(server.index().searchablePosition(group)).isEqualTo(ServerIndex.NOT_READY);

    server.publishIndex(new IndexInfo(1, "jobs", server.info().definition(), 2, 0));

    assertAgreesWithStore();
  }

  @Test
  void anIndexThatIsNotReadyKeepsNoOtherFromAnswering() {
    server.start().refresh();
    server.addIndex(IndexedServer.indexInfo(2, Sample.MAPPINGS));
    int group = IndexedServer.groupOf("a");
    // The write below must not replace it, or a scan that came late would find nothing amiss.
    String id =
        Stream.iterate("b", text -> text + "b")
            .filter(text -> IndexedServer.groupOf(text) == group)
            .findFirst()
            .orElseThrow();
    var ahead = new Listing(2, Hashes.of(id), id, source("cook"), 1, false, 1, 1, 2, Owner.of(0));
    server.replaceGroup(group, List.of(ahead), 1);
    ServerIndexes indexes = server.indexes();
    long version = server.current().version();
    IndexedServer.await(() -> indexes.searchablePosition(group, 1, version) == 1);

    server.write("a", source("nurse"), 0);

    assertThat(indexes.searchablePosition(group, 1, version))
        .as("with no wait, since the write is not its own")
        .isEqualTo(2);
    try (View view = indexes.open(1, server.current(), IndexedServer.OWN)) {
      assertThat(view.refused()).doesNotContain(group);
      assertThat(IndexedServer.search(view, ALL).total()).isZero();
    }
    assertThat(indexes.searchablePosition(group)).isEqualTo(ServerIndex.NOT_READY);
    assertThat(indexes.readyPosition(group)).isEqualTo(2);
    assertThat(indexes.searchablePosition(group, List.of(1L))).as("to a refresh").isEqualTo(2);
    assertThat(indexes.searchablePosition(group, List.of(2L))).isEqualTo(ServerIndex.NOT_READY);
  }
}
