package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.Hashes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A rescue brings back no listing whose tombstone an earlier release had forgotten. */
class ForgottenDeletionsTest extends FilledStore {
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
      pool(store, pooled, true);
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
      RecordStore.writeNow(
          store.disk(), GroupRepair.rowsOf(RecordStore.LISTING::encode, 0, listing));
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
      pool(store, pooled, true);

      assertThat(liveSpares(store)).hasSameElementsAs(IDS.subList(1, LISTINGS));
      goOnFrom(store, 0);
      try (var rest = store.cursor(Keys.of(0, Keys.HOLES), Keys.slot(1))) {
        assertThat(rest.next()).isNull();
      }
    }
  }

  @Test
  void aForgottenListingIsNotRescuedEvenIfTheTableOfKeysIsLost() throws Exception {
    compactAForgottenDeletion();
    loseTheKeys();

    try (RecordStore store = open()) {
      goOnFrom(store, 0);

      assertThat(ids(store, 0)).isEmpty();
      assertThat(setAside()).hasSameSizeAs(IDS).hasSameElementsAs(IDS);
    }
  }

  @Test
  void anotherMembersKeysConfirmTheOthersThoughThisOneIsDamagedTwice() throws Exception {
    compactAForgottenDeletion();
    loseTheKeys();
    open().close();
    Files.delete(folder.resolve("CURRENT"));

    try (RecordStore store = open()) {
      pool(store, IDS.stream().skip(1).map(id -> listing(id, 0, 0)).toList(), true);
      goOnFrom(store, 0);

      assertThat(ids(store, 0)).hasSameElementsAs(IDS.subList(1, LISTINGS));
      assertThat(store.get(0, INDEX, Hashes.of(IDS.get(1)), IDS.get(1)).term()).isOne();
      assertThat(setAside()).containsExactly(IDS.getFirst());
    }
  }

  @Test
  void aDiskThatMissedTheDeleteRevivesNothingInACopyThatCanProveNothing() throws Exception {
    forgetADeletion();
    open().close();
    new RocksFolder(folder).markDamaged("by a test", true);

    try (RecordStore store = open()) {
      pool(store, IDS.stream().map(id -> listing(id, 1, 0)).toList(), false);
      goOnFrom(store, 0);

      assertThat(ids(store, 0)).hasSameElementsAs(IDS.subList(1, LISTINGS));
      assertThat(setAside()).containsExactly(IDS.getFirst());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norWhenTheGroupGoesOnFromThatDisk(boolean damagedMeanwhile) throws IOException {
    try (RecordStore store = open()) {
      var repair = new GroupRepair(store, 0, logOf(store, 0));
      RecordStore.writeNow(store.disk(), repair.fallShortOf(new LogPoint(2, 20), true));
    }
    if (damagedMeanwhile) {
      new RocksFolder(folder).markDamaged("by a test", false);
    }
    try (RecordStore store = open()) {
      pool(store, IDS.stream().skip(1).map(id -> listing(id, 1, 0)).toList(), true);
      goOnFrom(store, 0);

      assertThat(ids(store, 0)).hasSameElementsAs(IDS.subList(1, LISTINGS));
      assertThat(logOf(store, 0).state().size()).isEqualTo(LISTINGS - 1);
      assertThat(setAside()).containsExactly(IDS.getFirst());
    }
  }

  @Test
  void whatIsSetAsideIsALineOfAnExport() throws IOException {
    byte[] source = "{\r\n\"title\": \"Infirmière\"}".getBytes(UTF_8);
    var listing = new Listing(INDEX, 1, "é\"\n", source, 5, true, 0, 1, 1, Owner.of(0));
    try (RecordStore store = open()) {
      SetAside.write(
          store.disk()::writeBeside, SetAside.name(INDEX, 3, new LogPoint(1, 9)), List.of(listing));
    }

    assertThat(Files.readString(parent.resolve("unconfirmed/index-7-group-3-1-9.jsonl")))
        .isEqualTo(
            """
            {"_id":"é\\"\\n","_version":5,"version_type":"external","_source":{  "title": "Infirmière"}}
            """);
  }

  private void loseTheKeys() throws IOException {
    Files.delete(file(".sst"));
    Files.delete(folder.resolve("CURRENT"));
  }

  private static void pool(RecordStore store, List<Listing> listings, boolean confirmed) {
    var repair = new GroupRepair(store, 0, logOf(store, 0));
    RecordStore.writeNow(store.disk(), repair.pool(listings, confirmed));
  }

  private List<String> setAside() throws IOException {
    var ids = new ArrayList<String>();
    for (Path file : new RocksFolder(parent.resolve(SetAside.FOLDER)).files()) {
      Files.readAllLines(file, ISO_8859_1).forEach(line -> ids.add(line.split("\"", 5)[3]));
    }
    return ids;
  }

  @Test
  void aStoreThatCannotBeRewrittenIsUsedAsItIs() throws IOException {
    forgetADeletion();
    for (int start = 0; start < 3; start++) {
      try (RecordStore store =
          RecordStore.open(folder, "ours", _ -> {}, this::purgeWithNoNewBlobFile)) {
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
}
