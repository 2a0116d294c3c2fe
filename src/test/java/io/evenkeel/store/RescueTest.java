package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Layout;
import io.evenkeel.map.Lineage;
import io.evenkeel.map.MapMerger;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.testing.KnownBug;
import io.evenkeel.wire.Hashes;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** What a new store gets back from a damaged one. */
class RescueTest {
  private static final int LISTINGS = 500;
  private static final long INDEX = 7;
  private static final List<String> IDS =
      IntStream.range(0, LISTINGS).mapToObj(i -> "<id-" + i + ">").toList();
  private static final GroupState STATE =
      new GroupState(
          new LogPoint(1, 9),
          new Marks(1, List.of(new Marks.Counter(INDEX, LISTINGS)), 0, 0),
          0,
          Map.of(INDEX, Map.of(0, (long) LISTINGS)));

  @TempDir Path parent;
  private Path folder;

  /** Leaves groups 0 and 1 in a table and a blob file. The second is in its other slot. */
  @BeforeEach
  void fillAStore() {
    folder = parent.resolve("records");
    var random = new Random(1);
    var steps = new ArrayList<Disk.Step>();
    for (int slot : List.of(0, Keys.besides(1))) {
      steps.addAll(RecordStore.begin(slot, STATE));
      for (String id : IDS) {
        byte[] source = new byte[400];
        random.nextBytes(source);
        var listing = new Listing(INDEX, Hashes.of(id), id, source, 1, false, 0, 1, 1, Owner.of(0));
        steps.addAll(GroupRepair.rowsOf(slot, listing));
      }
    }
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), steps);
    }
    open().close();
  }

  private RecordStore open() {
    return RecordStore.open(folder, "ours");
  }

  private Path file(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList().getLast();
    }
  }

  /** Flips a bit a little after the first place where the file has that text. */
  private static void flipAfter(Path file, String text, int distance) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, ISO_8859_1).indexOf(text) + distance] ^= 1;
    Files.write(file, bytes);
  }

  private static Set<String> ids(RecordStore store, int group) {
    var ids = new HashSet<String>();
    try (var scan = store.scan(group, INDEX)) {
      for (Listing listing; (listing = scan.next()) != null; ) {
        ids.add(listing.id());
      }
    }
    return ids;
  }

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
      assertThat(spares(store, 0)).hasSize(LISTINGS - ids(store, 0).size());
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
      assertThat(store.flaw(0)).isEqualTo(Flaw.DOUBTED);
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.NONE)));
      var _ = store.condemn("it is wrong");
    }
    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      assertThat(store.flaw(0)).isEqualTo(Flaw.DOUBTED);
    }
  }

  @Test
  void aCopyWhoseNewestStateIsLostReportsTheEpochOfItsNewestListing() throws IOException {
    var later = new Listing(INDEX, 1, "later", new byte[1], 1, false, LISTINGS, 5, 1, Owner.of(0));
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(0, later));
    }
    Files.delete(folder.resolve("CURRENT"));

    try (RecordStore store = open()) {
      assertThat(store.read(Keys.of(0, Keys.STATE), RecordStore.STATE))
          .extracting(GroupState::applied)
          .isEqualTo(new LogPoint(5, 10));
      assertThat(liveSpares(store)).contains("later");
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
    ClusterMap example = Layout.example(3, 2, 3, 1);
    var map =
        new ClusterMap(
            9,
            example.servers(),
            example.groups(),
            List.of(),
            List.of("nurse"),
            new Lineage(5, List.of()));
    byte[] row = KeptMap.CODEC.encode(new KeptMap.Kept("server-0", map));
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          List.of(
              RecordStore.put(Keys.KEPT_MAP, Arrays.copyOf(row, row.length - 1)),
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
      assertThat(store.disk().get(Disk.Table.RECORDS, Keys.STAMP))
          .isEqualTo(RecordStore.stampOf(RecordStore.FORMAT, "ours", new byte[0]));
    }
  }

  @Test
  void aStoreWhoseMapCannotBeReadTakesThatOfItsCluster() throws IOException {
    ClusterMap example = Layout.example(60, 2, 3, 1);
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
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(0, listing("harmed", 1, 1)));
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(0, listing("late", 1, 2)));
      log(store, new LogPoint(1, 10), listing("logged", 1, 3));
      log(store, new LogPoint(1, 11), listing("replaced", 1, 4));
      log(store, new LogPoint(2, 11), listing("late", 2, 4));
    }
    flipAfter(file(".log"), "early", 0);
    flipAfter(file(".log"), "harmed", 0);

    try (RecordStore store = open()) {
      assertThat(ids(store, 0)).hasSize(LISTINGS);
      assertThat(store.flaw(0)).isEqualTo(Flaw.DOUBTED);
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
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(0, listing(edited, 1, 1)));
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
        assertThat(store.flaw(store.slot(group))).isEqualTo(Flaw.DOUBTED);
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
        .extracting(DamagedStore::applied)
        .containsExactly(Map.of(0, STATE.applied(), 1, STATE.applied()));
  }

  /** Leaves the store as an earlier release does that has forgotten the first id's tombstone. */
  private void forgetADeletion() {
    String id = IDS.getFirst();
    var oneLess =
        new GroupState(
            new LogPoint(1, 11), STATE.marks(), 0, Map.of(INDEX, Map.of(0, LISTINGS - 1L)));
    try (RecordStore store = open()) {
      RecordStore.writeNow(
          store.disk(),
          List.of(
              RecordStore.delete(Keys.listing(0, INDEX, Hashes.of(id), id)),
              RecordStore.put(Keys.of(0, Keys.STATE), RecordStore.STATE.encode(oneLess)),
              RecordStore.delete(Keys.PURGED),
              RecordStore.stamp(2, "ours", new byte[0])));
    }
  }

  private void assertOnlyTheOthersAreRescued() throws IOException {
    Files.delete(folder.resolve("CURRENT"));
    try (RecordStore store = open()) {
      assertThat(liveSpares(store)).hasSameElementsAs(IDS.subList(1, LISTINGS));
    }
  }

  private static List<String> liveSpares(RecordStore store) {
    return spares(store, 0).stream().filter(each -> !each.deleted()).map(Listing::id).toList();
  }

  @Test
  void aListingThatAnEarlierReleaseDeletedIsNotRescued() throws IOException {
    forgetADeletion();
    open().close();

    assertOnlyTheOthersAreRescued();
    try (RecordStore store = open()) {
      assertThat(spares(store, 0)).extracting(Listing::id).doesNotContain(IDS.getFirst());
    }
  }

  @Test
  void norIsItFromAStoreThatWasDamagedBeforeTheUpgrade() throws IOException {
    forgetADeletion();

    assertOnlyTheOthersAreRescued();
  }

  /** Leaves the first id's row in its blob file, and no trace of it in the one table. */
  private void compactAForgottenDeletion() throws RocksDBException {
    forgetADeletion();
    var tables = new ArrayList<ColumnFamilyHandle>();
    try (var settings = new RocksSettings(true);
        RocksDB db =
            RocksDB.open(settings.database(), folder.toString(), settings.tables(), tables)) {
      db.compactRange();
      tables.forEach(ColumnFamilyHandle::close);
    }
  }

  @Test
  void norWhenItsKeyHasBeenCompactedAway() throws Exception {
    compactAForgottenDeletion();

    assertOnlyTheOthersAreRescued();
  }

  @Test
  void aCopyWithHolesOverrulesOtherCopiesOfAForgottenListing() throws Exception {
    compactAForgottenDeletion();
    flipAfter(file(".blob"), IDS.get(1), 100);
    new RocksFolder(folder).markDamaged("by a test", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.HOLES);
      Listing tombstone = spares(store, 0).getFirst();
      assertThat(spares(store, 0)).extracting(Listing::id).containsExactly(IDS.getFirst());
      assertThat(Spares.newest(List.of(listing(IDS.getFirst(), 1, 0), tombstone)))
          .allMatch(Listing::deleted);
      assertThat(Spares.newest(List.of(tombstone, listing(IDS.getFirst(), 1, LISTINGS))))
          .noneMatch(Listing::deleted);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".blob", ".sst"})
  void aMemberThatIsBehindFillsTheHolesAndRevivesNothing(String damaged) throws IOException {
    forgetADeletion();
    open().close();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(damaged)).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 10_000) {
          bytes[bytes.length / 4] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
    new RocksFolder(folder).markDamaged("by a test", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.HOLES);
      assertThat(spares(store, 0)).extracting(Listing::id).doesNotContain(IDS.getFirst());
      var pooled = new ArrayList<>(IDS.stream().map(id -> listing(id, 1, 0)).toList());
      pooled.addAll(List.of(listing("later", 1, LISTINGS), listing("next-epoch", 2, 0)));
      RecordStore.writeNow(store.disk(), new GroupRepair(store, 0, logOf(store, 0)).pool(pooled));
      goOnFrom(store, 0);

      assertThat(pooled)
          .filteredOn(each -> store.get(0, INDEX, each.hash(), each.id()).deleted())
          .extracting(Listing::id)
          .containsExactly(IDS.getFirst());
      assertThat(store.disk().get(Disk.Table.RECORDS, Keys.of(0, Keys.HOLES))).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItWhenAllKeysAreReadableButNoListingIs(boolean withManifest) throws IOException {
    forgetADeletion();
    try (RecordStore store = open()) {
      long deleted = INDEX + 1;
      var listing = new Listing(deleted, 1, "other", null, 1, false, 0, 1, 1, Owner.of(0));
      RecordStore.writeNow(store.disk(), GroupRepair.rowsOf(0, listing));
      var drop =
          new Disk.Step.DeleteRange(
              Disk.Table.RECORDS,
              Keys.of(0, Keys.LISTING, deleted),
              Keys.of(0, Keys.LISTING, deleted + 1));
      RecordStore.writeNow(store.disk(), List.of(drop));
    }
    for (Path file : new RocksFolder(folder).files()) {
      if (file.toString().endsWith(".blob")) {
        String text = Files.readString(file, ISO_8859_1);
        Files.writeString(file, text.replace("<id-", "<ID-"), ISO_8859_1);
      }
    }
    new RocksFolder(folder).markDamaged("by a test", false);
    if (!withManifest) {
      Files.delete(folder.resolve("CURRENT"));
    }

    try (RecordStore store = open()) {
      assertThat(liveSpares(store)).isEmpty();
      List<Listing> pooled = IDS.stream().map(id -> listing(id, 1, 0)).toList();
      RecordStore.writeNow(store.disk(), new GroupRepair(store, 0, logOf(store, 0)).pool(pooled));

      assertThat(liveSpares(store)).hasSameElementsAs(IDS.subList(1, LISTINGS));
      goOnFrom(store, 0);
      try (var rest = store.cursor(Keys.of(0, Keys.HOLES), Keys.slot(1))) {
        assertThat(rest.next()).isNull();
      }
    }
  }

  @Test
  void aCopyWhoseFlawCannotBeReadIsDoubted() throws IOException {
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.DOUBTED)));
    }
    open().close();
    flipAfter(file(".sst"), "", 5);
    new RocksFolder(folder).markDamaged("by a test", false);

    try (RecordStore store = open()) {
      assertThat(store.flaw(0)).isEqualTo(Flaw.DOUBTED);
    }
  }

  @Test
  void aListingWhoseTableIsMissingIsNotTakenForDeleted() throws IOException {
    forgetADeletion();
    Files.delete(file(".sst"));
    Files.delete(folder.resolve("CURRENT"));

    try (RecordStore store = open()) {
      assertThat(liveSpares(store)).containsAll(IDS.subList(1, LISTINGS));
    }
  }

  @Test
  @KnownBug("upgraded-store-revives-deleted")
  void aForgottenListingIsNotRescuedEvenIfTheTableOfKeysIsLost() throws Exception {
    compactAForgottenDeletion();
    Files.delete(file(".sst"));

    assertOnlyTheOthersAreRescued();
  }

  @Test
  void aStoreThatCannotBeRewrittenIsUsedAsItIs() throws IOException {
    forgetADeletion();
    for (int start = 0; start < 3; start++) {
      try (RecordStore store = RecordStore.open(folder, "ours", this::purgeWithNoNewBlobFile)) {
        assertThat(ids(store, 0)).hasSize(LISTINGS - 1);
        assertThat(store.disk().get(Disk.Table.RECORDS, Keys.PURGED)).isNull();
        RecordStore.writeNow(store.disk(), List.of(RecordStore.mark(0, Flaw.NONE)));
      }
    }
    assertThat(parent.resolve("records.damaged-1")).doesNotExist();
  }

  /** Folders take the names that the next files would have. */
  private boolean purgeWithNoNewBlobFile(RocksDisk disk) {
    List<File> blockers =
        IntStream.range(0, 500)
            .mapToObj(number -> folder.resolve("%06d.blob".formatted(number)).toFile())
            .filter(File::mkdir)
            .toList();
    boolean purged = disk.purge();
    assertThat(blockers).allMatch(File::delete);
    return purged;
  }

  @Test
  void aTableFileGivesEveryBlockButTheBadOnes() throws IOException {
    try (RecordStore store = open()) {
      for (String id : IDS) {
        store.disk().write(GroupRepair.rowsOf(2, listing(id, 1, 1)), () -> {});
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

  private static GroupLog logOf(RecordStore store, int group) {
    var unheard =
        new GroupLog.Observer() {
          @Override
          public void applied(LogPoint point, List<Change> changes) {}

          @Override
          public void opened() {}

          @Override
          public void advanced() {}
        };
    return GroupLog.open(store, group, new SimWorld(1).boot(new Address("a", 1)), unheard);
  }

  /** Mends the copy as the member does that goes on when no sound one is left. */
  private static void goOnFrom(RecordStore store, int group) {
    GroupLog log = logOf(store, group);
    var repair = new GroupRepair(store, group, log);
    for (byte[] from = GroupRepair.FIRST_PAGE; from != null; ) {
      GroupRepair.Page page = repair.page(log.last().position(), true, from, 50_000);
      RecordStore.writeNow(store.disk(), repair.promote(page.listings()));
      from = page.next();
    }
    RecordStore.writeNow(store.disk(), repair.giveUpTheRest(1));
    assertThat(store.flaw(store.slot(group))).isEqualTo(Flaw.NONE);
    assertThat(spares(store, group)).isEmpty();
  }

  private static Listing listing(String id, long term, long seqNo) {
    return new Listing(
        INDEX, Hashes.of(id), id, new byte[1], 1, false, seqNo, term, 1, Owner.of(0));
  }

  private static void log(RecordStore store, LogPoint point, Listing listing) {
    var entry = new Entry(point, STATE.marks(), List.of(new Edit.Write(listing, false)), null);
    byte[] key = Keys.entry(0, point.position());
    RecordStore.writeNow(
        store.disk(),
        List.of(new Disk.Step.Put(Disk.Table.LOG, key, RecordStore.ENTRY.encode(entry))));
  }

  private static List<Listing> spares(RecordStore store, int group) {
    var spares = new ArrayList<Listing>();
    int slot = store.slot(group);
    try (var cursor = store.cursor(Keys.of(slot, Keys.SPARE), Keys.of(slot, Keys.SPARE + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        spares.add(RecordStore.LISTING.decode(row.value()));
      }
    }
    return spares;
  }
}
