package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapMerger;
import io.evenkeel.rescue.DamagedStore;
import io.evenkeel.wire.Hashes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new store gets back from a damaged one. */
class RescueTest extends FilledStore {
  private void meetTheDamage() {
    assertThatThrownBy(
            () -> {
              try (RecordStore store = open()) {
                ids(store, 0);
              }
            })
        .isInstanceOf(StoreException.class);
  }

  @Test
  void badBitsInListingsCostThoseListingsAlone() throws IOException {
    List<String> harmed = IDS.subList(0, 20);
    for (String id : harmed) {
      flipAfter(file(".blob"), id, 200);
    }
    meetTheDamage();

    try (RecordStore store = open()) {
      assertThat(ids(store, 0))
          .hasSize(LISTINGS - harmed.size())
          .doesNotContainAnyElementsOf(harmed);
      assertThat(store.flaw(0)).isEqualTo(Flaw.HOLES);
      assertThat(ids(store, 1)).hasSize(LISTINGS);
      assertThat(store.flaw(store.slot(1))).isEqualTo(Flaw.NONE);
    }
  }

  @Test
  void aBadBlockOfKeysCostsThatBlockAlone() throws IOException {
    Path table = file(".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 4] ^= 1;
    Files.write(table, bytes);
    meetTheDamage();

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSizeBetween(LISTINGS - 150, LISTINGS - 1);
      assertThat(rows(store, 0, Keys.UNCONFIRMED)).hasSize(LISTINGS - ids(store, 0).size());
      assertThat(store.flaw(0)).isEqualTo(Flaw.HOLES);
      assertThat(ids(store, 1)).hasSize(LISTINGS);
    }
  }

  @Test
  void aStoreThatLostSyncedWritesOrWasCondemnedIsReadButDoubted() throws IOException {
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          List.of(RecordStore.put(Keys.of(9, Keys.RECEIPT), "synced".getBytes(ISO_8859_1))));
    }
    flipAfter(file(".log"), "synced", 0);
    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      assertThat(store.flaw(0)).isEqualTo(Flaw.UNTRUSTED);
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.NONE)));
      var _ = store.condemn("it is wrong");
    }
    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      assertThat(store.flaw(0)).isEqualTo(Flaw.UNTRUSTED);
    }
  }

  @Test
  void noWriteIsReportedSyncedBeforeTheMarkThatWouldShowItsLoss(@TempDir Path scratch)
      throws IOException {
    Path events = scratch.resolve("forces.jfr");
    try (RecordStore store = open();
        var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      for (int i = 0; i < 20; i++) {
        RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.NONE)));
      }
      recording.stop();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(each -> folder.resolve(SyncMark.NAME).toString().equals(each.getString("path")))
        .as("syncs of the mark")
        .hasSizeGreaterThanOrEqualTo(20);
  }

  @Test
  void aBadByteInTheWriteAheadLogCostsOneListing() throws IOException {
    List<String> ids = List.of("new-1", "new-2", "new-3");
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing("before", 1, LISTINGS)));
      RecordStore.writeNow(
          store.disk(),
          ids.stream()
              .flatMap(
                  id ->
                      GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing(id, 1, LISTINGS))
                          .stream())
              .toList());
    }
    flipAfter(file(".log"), "new-1", 0);

    try (RecordStore store = open()) {
      Set<String> found = ids(store, 0);
      found.addAll(liveSpares(store));
      assertThat(found).contains("before");
      assertThat(found).as("the listings after the bad byte").contains("new-3");
    }
  }

  @Test
  void scatteredDamageInTheWriteAheadLogGivesNoAlteredListing() throws IOException {
    List<Listing> written =
        IntStream.range(1_000, 3_000).mapToObj(i -> listing("new-" + i, 1, LISTINGS)).toList();
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          written.stream()
              .flatMap(each -> GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, each).stream())
              .toList());
    }
    byte[] log = Files.readAllBytes(file(".log"));
    new Random(1).ints(300, 0, log.length).forEach(at -> log[at] ^= 1);
    Files.write(file(".log"), log);

    try (RecordStore store = open()) {
      Function<Listing, ByteBuffer> row = each -> ByteBuffer.wrap(RecordStore.LISTING.encode(each));
      assertThat(spares(store, 0).stream().filter(each -> !IDS.contains(each.id())).map(row))
          .hasSizeGreaterThan(1_690)
          .isSubsetOf(written.stream().map(row).toList());
    }
  }

  @Test
  void damageCostsOnlyItsOwnBlockOfABatch() throws IOException {
    List<String> ids = IntStream.range(1_000, 3_000).mapToObj(i -> "new-" + i).toList();
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          ids.stream()
              .flatMap(
                  id ->
                      GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing(id, 1, LISTINGS))
                          .stream())
              .toList());
    }
    flipAfter(file(".log"), "new-1001", 0);

    try (RecordStore store = open()) {
      assertThat(liveSpares(store)).containsAll(ids.subList(1_000, 2_000)).isSubsetOf(ids);
    }
  }

  @Test
  void aCopyWhoseNewestStateIsLostReportsTheEpochOfItsNewestListing() throws IOException {
    var later = new Listing(INDEX, 1, "later", new byte[1], 1, false, LISTINGS, 5, 1, Owner.of(0));
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, later));
    }
    Files.delete(folder.resolve("CURRENT"));

    try (RecordStore store = open()) {
      assertThat(store.read(Keys.of(0, Keys.STATE), RecordStore.STATE))
          .extracting(GroupState::applied)
          .isEqualTo(new LogPoint(5, 10));
      assertThat(liveSpares(store)).contains("later");
    }
  }

  /** The history also has entries that were never committed, and of groups that have left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noListingIsTakenFromTheHistoryOfEntries(boolean opens) throws IOException {
    try (RecordStore store = open()) {
      List<Edit> edits = List.of(new Edit.Write(listing("replaced", 2, LISTINGS), false));
      var entry = new Entry(new LogPoint(2, 10), STATE.marks(), edits, null, 1L);
      var steps = new EntryHistory(store).keep(0, 0, STATE.applied(), STATE.marks(), entry);
      assertThat(steps.apply(new byte[0])).isNotEmpty();
      RecordStore.writeNow(store.disk(), steps.apply(RecordStore.ENTRY.encode(entry)));
    }
    if (opens) {
      flipAfter(file(".blob"), IDS.getFirst(), 200);
      meetTheDamage();
    } else {
      Files.delete(folder.resolve("CURRENT"));
    }

    try (RecordStore store = open()) {
      assertThat(logOf(store, 0).last()).isEqualTo(STATE.applied());
      goOnFrom(store, 0);
      assertThat(ids(store, 0)).isEqualTo(Set.copyOf(IDS.subList(opens ? 1 : 0, LISTINGS)));
    }
  }

  @Test
  void aFolderThatCannotBeRenamedIsEmptiedAndKeepsItsPlace() throws IOException {
    Path volume = Files.move(folder, parent.resolve("volume"));
    Files.createSymbolicLink(folder, volume);
    flipAfter(file(".blob"), IDS.getFirst(), 200);
    meetTheDamage();

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS - 1);
    }
    assertThat(folder).isSymbolicLink();
    assertThat(parent.resolve("records.damaged-1")).isNotEmptyDirectory();
  }

  @Test
  void aCopyOfAFileLacksOnlyItsBadSector() throws IOException {
    byte[] bytes = new byte[200_000];
    new Random(1).nextBytes(bytes);
    var copy = new ByteArrayOutputStream();

    try (var file =
        new SeekableInMemoryByteChannel(bytes) {
          @Override
          public int read(ByteBuffer into) throws IOException {
            if (position() <= 5_000 && position() + into.remaining() > 5_000) {
              throw new IOException("Input/output error");
            }
            return super.read(into);
          }
        }) {
      RocksFolder.copyReadable(file, Channels.newChannel(copy)::write);
    }

    Arrays.fill(bytes, 4_096, 8_192, (byte) 0);
    assertThat(copy.toByteArray()).isEqualTo(bytes);
  }

  @Test
  void aReadThatFailsAgainAfterReopeningIsDamage() throws IOException {
    Path blob = file(".blob");
    Files.delete(blob);
    Files.createDirectory(blob); // It opens, and every read of it is an I/O error.
    for (int run = 0; run < 2; run++) {
      assertThat(parent.resolve("records.damaged-1")).doesNotExist();
      try (RocksDisk disk = RocksDisk.open(folder)) {
        IntStream.range(0, 11).forEach(_ -> disk.checkFiles());
        assertThat(disk.failure()).isDone();
      }
    }

    open().close();

    assertThat(parent.resolve("records.damaged-1")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreOfFormat3KeepsItsMapAndListings(boolean damaged) throws IOException {
    ClusterMap example = FirstAssignment.example(3, 2, 3, 1);
    var map =
        new ClusterMap(
            9,
            example.servers(),
            example.groups(),
            List.of(),
            List.of("nurse"),
            new Lineage(5, List.of()));
    byte[] row = KeptMap.encode(new KeptMap.Kept("server-0", map));
    int laterBytes = 4; // The date of the pins, the registry and the growth.
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          List.of(
              RecordStore.put(Keys.keptMap(), Arrays.copyOf(row, row.length - laterBytes)),
              RecordStore.stamp(3, "ours", new byte[0])));
    }
    if (damaged) {
      try (RocksDisk disk = RocksDisk.open(folder)) {
        assertThat(disk.purge()).isTrue(); // No stamp but that one is left in the files.
      }
      new RocksFolder(folder).markDamaged("a bad byte", false);
    }

    try (RecordStore store = open()) {
      assertThat(new KeptMap(store).read("server-0")).isEqualTo(map);
      assertThat(ids(store, 1)).hasSize(LISTINGS);
      assertThat(store.disk().get(Disk.Table.RECORDS, Keys.stamp()))
          .isEqualTo(RecordStore.stampOf(RecordStore.PLAIN_FORMAT, "ours", new byte[0]));
    }
  }

  @Test
  void aStoreWhoseMapCannotBeReadTakesThatOfItsCluster() throws IOException {
    ClusterMap example = FirstAssignment.example(60, 2, 3, 1);
    var map =
        new ClusterMap(
            9,
            example.servers(),
            example.groups(),
            List.of(),
            List.of(),
            new Lineage(5, List.of()));
    try (RecordStore store = open()) {
      new KeptMap(store).write("server-0", map);
    }
    open().close();
    Path blob = file(".blob");
    byte[] bytes = Files.readAllBytes(blob);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blob, bytes);
    try (RecordStore store = open()) {
      assertThatThrownBy(() -> new KeptMap(store).read("server-0"))
          .isInstanceOf(StoreException.class);
    }

    try (RecordStore store = open()) {
      assertThat(ids(store, 1)).hasSize(LISTINGS);
      assertThat(MapMerger.covers(map, new KeptMap(store).read("server-0"))).isTrue();
    }
  }

  @Test
  void soundWritesAfterABadRecordInTheLogAreReadBack() throws IOException {
    try (RecordStore store = open()) {
      byte[] large = "early".repeat(20_000).getBytes(ISO_8859_1);
      RecordStore.writeNow(store.disk(), List.of(RecordStore.put(Keys.of(9, Keys.RECEIPT), large)));
      RecordStore.writeNow(
          store.disk(),
          GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing("harmed", 1, 1)));
      RecordStore.writeNow(
          store.disk(), GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing("late", 1, 2)));
      log(store, new LogPoint(1, 10), listing("logged", 1, 3));
      log(store, new LogPoint(1, 11), listing("replaced", 1, 4));
      log(store, new LogPoint(2, 11), listing("late", 2, 4));
    }
    flipAfter(file(".log"), "early", 0);
    flipAfter(file(".log"), "harmed", 0);

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      assertThat(store.flaw(0)).isEqualTo(Flaw.UNTRUSTED);
      assertThat(spares(store, 0))
          .extracting(Listing::id, Listing::term)
          .containsOnly(tuple("late", 2L), tuple("logged", 1L));

      goOnFrom(store, 0);
      assertThat(ids(store, 0)).hasSize(LISTINGS + 2).contains("late", "logged");
      assertThat(store.get(0, INDEX, Hashes.of("late"), "late").term()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST", ".sst"})
  void aStoreThatCannotBeOpenedGivesWhatItsFilesHave(String harmed) throws IOException {
    String edited = IDS.getFirst();
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(), GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing(edited, 1, 1)));
    }
    open().close();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(each -> each.toString().contains(harmed)).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, Math.max(0, bytes.length - 60), bytes.length, (byte) 7);
        Files.write(file, bytes);
      }
    }

    try (RecordStore store = open()) {
      for (int group : List.of(0, 1)) {
        assertThat(store.flaw(store.slot(group))).isEqualTo(Flaw.UNTRUSTED);
        assertThat(store.read(Keys.of(group, Keys.STATE), RecordStore.STATE)).isEqualTo(STATE);
        assertThat(spares(store, group)).extracting(Listing::id).hasSameElementsAs(IDS);
      }
      assertThat(spares(store, 0))
          .filteredOn(listing -> listing.seqNo() == 1)
          .extracting(Listing::id)
          .containsExactly(edited);

      for (int group : List.of(0, 1)) {
        goOnFrom(store, group);
        assertThat(ids(store, group)).hasSameElementsAs(IDS);
      }
      assertThat(store.get(0, INDEX, Hashes.of(edited), edited).seqNo()).isEqualTo(1);
    }
  }

  @Test
  void whatWasRescuedDoesNotDependOnTheWriteAheadLog() throws IOException {
    new RocksFolder(folder).markDamaged("by a test", false);
    open().close();

    assertTheLogHasNoListing();
  }

  @Test
  void norDoesACopy() throws Exception {
    try (RecordStore store = open();
        var image = new GroupImage(store, 0)) {
      var durable = new CompletableFuture<Void>();
      GroupImage.addToCopy(store, 0, image.next(1 << 20), () -> {});
      GroupImage.finishCopy(store, 0, STATE, () -> durable.complete(null));
      durable.join();
      ((RocksDisk) store.disk()).tidy();
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(1, Flaw.NONE)));
    }

    assertTheLogHasNoListing();
  }

  private void assertTheLogHasNoListing() throws IOException {
    assertThat(Files.readString(file(".log"), ISO_8859_1)).doesNotContain("<id-");
    try (RecordStore store = open()) {
      assertThat(List.of(ids(store, 0), ids(store, 1))).containsOnly(Set.copyOf(IDS));
    }
  }

  @Test
  void aStoreThatWasRescuedIsInTheWayOnlyOnAFullDisk() throws IOException {
    new RocksFolder(folder).markDamaged("by a test", false);
    open().close();

    assertThat(DamagedStore.beside(folder, "ours", "server-0", 1 << 30)).isEmpty();
    assertThat(DamagedStore.beside(folder, "theirs", "server-0", 1)).isEmpty();
    assertThat(DamagedStore.beside(folder, "ours", "server-0", 1))
        .extracting(DamagedStore::states)
        .containsExactly(Map.of(0, STATE, 1, STATE));
  }

  @Test
  void aCopyWhoseFlawCannotBeReadIsDoubted() throws IOException {
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.UNTRUSTED)));
    }
    open().close();
    flipAfter(file(".sst"), "", 5);
    new RocksFolder(folder).markDamaged("by a test", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.UNTRUSTED);
    }
  }

  @Test
  void aTableFileGivesEveryBlockButTheBadOnes() throws IOException {
    try (RecordStore store = open()) {
      for (String id : IDS) {
        store
            .disk()
            .write(GroupRepair.rowsOf(RecordStore.LISTING::encode, 2, listing(id, 1, 1)), () -> {});
      }
    }
    open().close();
    Path table = file(".sst");
    byte[] bytes = Files.readAllBytes(table);
    Arrays.fill(bytes, 10, 20, (byte) 0);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, Arrays.copyOf(bytes, bytes.length - 1));

    try (RecordStore store = open()) {
      assertThat(spares(store, 2))
          .hasSizeBetween(LISTINGS - 160, LISTINGS - 80)
          .allMatch(each -> IDS.contains(each.id()) && each.hash() == Hashes.of(each.id()));
    }
  }
}
