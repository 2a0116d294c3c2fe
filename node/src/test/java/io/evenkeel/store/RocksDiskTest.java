package io.evenkeel.store;

import static io.evenkeel.store.Disk.Table.RECORDS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Niceness;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.testing.Syncs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

class RocksDiskTest {
  @TempDir Path parent;

  private Path folder() {
    return parent.resolve("records");
  }

  private static void sync(Disk disk, List<Disk.Step> batch) {
    var done = new CompletableFuture<Void>();
    disk.writeAndSync(batch, () -> done.complete(null));
    done.join();
  }

  private static List<String> rows(Disk.Cursor cursor) {
    var rows = new ArrayList<String>();
    try (cursor) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        rows.add(HexFormat.of().formatHex(row.key()) + "=" + Arrays.hashCode(row.value()));
      }
    }
    return rows;
  }

  private static List<String> rows(Disk disk, Disk.Table table) {
    return rows(disk.cursor(table, new byte[] {0}, new byte[] {-1, -1}));
  }

  private static long birthmark(Path store) {
    try (Disk disk = RocksDisk.open(store)) {
      sync(disk, List.of(new Disk.Step.Put(RECORDS, new byte[] {1}, new byte[] {2})));
      return disk.birthmark();
    }
  }

  @Test
  void aRestartKeepsTheBirthmarkAndACopyOfTheFilesDoesNot() throws IOException {
    long first = birthmark(folder());
    assertThat(birthmark(folder())).isEqualTo(first);
    Path renamed = Files.move(folder(), parent.resolve("renamed"));
    assertThat(birthmark(renamed)).isEqualTo(first);

    Files.createDirectory(folder());
    for (Path file : new RocksFolder(renamed).files()) {
      Files.copy(file, folder().resolve(file.getFileName()));
    }
    assertThat(birthmark(folder())).isNotEqualTo(first);
  }

  private static Disk.Step randomStep(RandomGenerator random) {
    Disk.Table table = random.nextBoolean() ? RECORDS : Disk.Table.LOG;
    int key = random.nextInt(240);
    byte[] value = new byte[random.nextInt(600)];
    random.nextBytes(value);
    return switch (random.nextInt(12)) {
      case 0 -> new Disk.Step.DeleteRange(table, key(key), key(key + 1 + random.nextInt(9)));
      case 1, 2 -> new Disk.Step.Delete(table, key(key));
      default -> new Disk.Step.Put(table, key(key), value);
    };
  }

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }

  @Test
  void theRealDiskAndTheSimulatedOneAgreeAlsoAfterReopening() {
    var world = new SimWorld(1);
    Disk simulated = new MemoryDisk().mount(world.boot(new Address("server", 1)));
    for (int opening = 0; opening < 3; opening++) {
      try (Disk real = RocksDisk.open(folder())) {
        for (int round = 0; round < 10; round++) {
          var batch = Stream.generate(() -> randomStep(world.random())).limit(50).toList();
          sync(real, batch);
          simulated.write(batch, () -> {});
          world.runFor(Duration.ofSeconds(1));
          for (Disk.Table table : Disk.Table.values()) {
            assertThat(rows(real, table)).isNotEmpty().isEqualTo(rows(simulated, table));
          }
        }
      }
    }
  }

  @Test
  void itKnowsWhatARangeTakesAlsoAfterReopening() {
    var random = new SplittableRandom(1);
    var batch = new ArrayList<Disk.Step>();
    for (int i = 0; i < 200; i++) {
      byte[] value = new byte[20_000];
      random.nextBytes(value);
      batch.add(new Disk.Step.Put(Disk.Table.LOG, key(i), value));
    }
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, batch);
    }
    try (Disk disk = RocksDisk.open(folder())) {
      DiskSpace space = DiskSpace.of(folder());
      assertThat(disk.partTaken(Disk.Table.LOG, key(0), key(100)))
          .isBetween(space.partOf(1_000_000), space.partOf(3_000_000));
    }
  }

  @Test
  void aCursorShowsTheTableAsItWasWhenOpened() {
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(1), key(1))));
      Disk.Cursor cursor = disk.cursor(RECORDS, key(0), key(9));
      sync(disk, List.of(RecordStore.delete(key(1)), RecordStore.put(key(2), key(2))));
      cursor.seek(key(0));

      assertThat(rows(cursor)).singleElement().asString().startsWith("01=");
    }
  }

  @Test
  void readsAfterClosingFailAndDoNotCrash() {
    Disk disk = RocksDisk.open(folder());
    Disk.Cursor cursor = disk.cursor(RECORDS, key(0), key(9));
    disk.close();

    assertThatThrownBy(cursor::next).isInstanceOf(StoreException.class);
    assertThatThrownBy(() -> disk.get(RECORDS, key(1))).isInstanceOf(StoreException.class);
    cursor.close();
    assertThat(disk.failure()).isNotDone();
  }

  private void storeALargeValue() {
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(1), noise(20_000))));
    }
    // Opening moves what the write-ahead log holds into table and blob files.
    RocksDisk.open(folder()).close();
  }

  private List<Path> filesEndingIn(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder())) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private Path fileEndingIn(String suffix) throws IOException {
    return filesEndingIn(suffix).getFirst();
  }

  private void assertSetAsideAndEmpty() {
    try (Disk disk = RocksDisk.open(folder())) {
      assertThat(rows(disk, RECORDS)).isEmpty();
    }
    assertThat(parent.resolve("records.damaged-1")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatFindsDamageFailsTheDiskAndTheNextStartSetsItAside(boolean missing)
      throws IOException {
    storeALargeValue();
    Path blob = fileEndingIn(".blob");
    byte[] bytes = Files.readAllBytes(blob);
    bytes[bytes.length / 2] ^= 1;
    Files.write(blob, bytes);
    if (missing) {
      Files.delete(blob);
    }

    try (Disk disk = RocksDisk.open(folder())) {
      assertThatThrownBy(() -> disk.get(RECORDS, key(1))).isInstanceOf(StoreException.class);
      assertThat(disk.failure()).isDone();
    }
    assertSetAsideAndEmpty();
  }

  /** Leaves a blob file whose first value has since been replaced, and whose second has not. */
  private Path storeADeadAndALiveValue() throws IOException {
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(1), noise(300)), RecordStore.put(key(2), noise(300))));
    }
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(1), noise(1))));
    }
    return fileEndingIn(".blob");
  }

  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= (byte) (1 << at % 8);
    Files.write(file, bytes, StandardOpenOption.WRITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyByteOfABlobFileIsChecked(boolean direct) throws Exception {
    Path blob = storeADeadAndALiveValue();
    assumeTrue(!direct || DirectInput.canRead(blob), "the file system has no direct I/O");
    BlobFile.check(blob, direct);
    for (int at = 0; at < Files.size(blob); at++) {
      flip(blob, at);
      assertThatThrownBy(() -> BlobFile.check(blob, direct), "byte %d", at)
          .matches(RocksDiskTest::isDamage);
      flip(blob, at);
    }
    byte[] whole = Files.readAllBytes(blob);
    for (int length = 0; length < whole.length; length++) {
      Files.write(blob, Arrays.copyOf(whole, length));
      assertThatThrownBy(() -> BlobFile.check(blob, direct), "%d long", length)
          .matches(RocksDiskTest::isDamage);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_COMPRESSION", "SNAPPY_COMPRESSION", "ZSTD_COMPRESSION"})
  void aBlobFileWithAnotherCompressionIsSound(CompressionType compression) throws Exception {
    RocksSettings.loadLibrary(parent);
    try (var options =
            new Options()
                .setCreateIfMissing(true)
                .setEnableBlobFiles(true)
                .setBlobCompressionType(compression);
        var flush = new FlushOptions();
        RocksDB db = RocksDB.open(options, folder().toString())) {
      db.put(key(1), "a listing ".repeat(100).getBytes(UTF_8));
      db.flush(flush);
    }
    Path blob = fileEndingIn(".blob");

    assertThatCode(() -> BlobFile.check(blob, false)).doesNotThrowAnyException();
    var rescued = new ArrayList<Disk.Row>();
    BlobFile.soundRows(
        ByteBuffer.wrap(Files.readAllBytes(blob)).order(LITTLE_ENDIAN), rescued::add);
    assertThat(rescued).as("rows unpacked in the wrong way").isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  @EnabledOnOs(OS.LINUX)
  void aRoundReadsTheDeviceAndNotThePageCache(Disk.Table table) throws IOException {
    byte[] value = noise(3_000_000); // The log keeps it in a table file.
    try (RocksDisk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(new Disk.Step.Put(table, key(1), value)));
      disk.flush();
      assertThat(disk.get(table, key(1))).isEqualTo(value);
      long atFirst = bytesReadFromDevices();
      boolean direct = DirectInput.canRead(folder().resolve(RocksFolder.CURRENT));
      long before = bytesReadFromDevices();
      assumeTrue(direct && before > atFirst, "the folder is not on a device");

      IntStream.range(0, 22).forEach(_ -> disk.checkFiles());

      assertThat(bytesReadFromDevices() - before).isGreaterThanOrEqualTo(value.length);
      assertThat(disk.failure()).isNotDone();
    }
  }

  private static long bytesReadFromDevices() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  @Test
  void tablesHaveTheFormatThatTheLastReleaseOpens() throws Exception {
    storeALargeValue();
    byte[] table = Files.readAllBytes(fileEndingIn(".sst"));

    // The footer ends with the format and a magic number.
    assertThat(ByteBuffer.wrap(table).order(LITTLE_ENDIAN).getInt(table.length - 12)).isEqualTo(7);
  }

  private static boolean isDamage(Throwable thrown) {
    return thrown instanceof Exception e && RocksFolder.isDamage(e);
  }

  /** The places are in the file's header, in the replaced value, and in the footer. */
  @ParameterizedTest
  @ValueSource(ints = {2, 200, -2})
  void damageThatNoReadMeetsIsFoundWithinARound(int at) throws IOException {
    Path blob = storeADeadAndALiveValue();
    try (RocksDisk disk = RocksDisk.open(folder())) {
      List<String> before = rows(disk, RECORDS);
      IntStream.range(0, 11).forEach(_ -> disk.checkFiles());
      assertThat(disk.failure()).isNotDone();

      flip(blob, Math.floorMod(at, (int) Files.size(blob)));
      assertThat(rows(disk, RECORDS)).isEqualTo(before);
      IntStream.range(0, 11).forEach(_ -> disk.checkFiles());
      assertThat(disk.failure()).isDone();
    }
    assertSetAsideAndEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".blob"})
  void aRoundFindsDamageToAFileThatWasReadBefore(String suffix) throws IOException {
    storeALargeValue();
    try (RocksDisk disk = RocksDisk.open(folder())) {
      assertThat(disk.get(RECORDS, key(1))).isNotNull();
      flip(fileEndingIn(suffix), 10);
      IntStream.range(0, 11).forEach(_ -> disk.checkFiles());
      assertThat(disk.failure()).isDone();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT"})
  void aStoreWithAGarbledFileIsSetAside(String suffix) throws IOException {
    storeALargeValue();
    Files.writeString(fileEndingIn(suffix), "garbled");

    assertSetAsideAndEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT"})
  void aStoreWithAMissingFileIsSetAside(String suffix) throws IOException {
    storeALargeValue();
    Files.delete(fileEndingIn(suffix));

    assertSetAsideAndEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 6, 1})
  void droppedGroupsGiveTheirSpaceBackWithoutFurtherWrites(int dropped) throws Exception {
    try (RocksDisk disk = RocksDisk.open(folder())) {
      // As in a load, every blob file holds some of each of the eight groups.
      for (int i = 0; i < 96; i++) {
        sync(disk, List.of(RecordStore.put(Keys.of(i % 8, Keys.LISTING, i), noise(1 << 20))));
      }
      for (int group = 0; group < dropped; group++) {
        sync(disk, RecordStore.wipe(group));
      }
      for (int round = 0; round < 6; round++) {
        disk.tidy();
      }
      assertThat(rows(disk, RECORDS)).hasSize(12 * (8 - dropped));
    }
    long blobBytes =
        filesEndingIn(".blob").stream().mapToLong(file -> file.toFile().length()).sum();
    assertThat(blobBytes >> 20).isLessThanOrEqualTo(12 * (8 - dropped) + 4);
  }

  @Test
  void makingRoomForACopyOfAGroupThatWasNeverHereRewritesNothing() throws Exception {
    try (RocksDisk disk = RocksDisk.open(folder())) {
      for (int i = 0; i < 46; i++) {
        sync(disk, List.of(RecordStore.put(Keys.of(0, Keys.LISTING, i % 40), noise(1 << 20))));
      }
    }
    try (RocksDisk disk = RocksDisk.open(folder())) {
      List<Path> before = filesEndingIn(".blob");
      sync(disk, RecordStore.wipe(1));
      disk.tidy();

      assertThat(filesEndingIn(".blob")).isEqualTo(before);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheCompactionsThatNoWriteWaitsForGiveWay() {
    RocksDisk.open(folder()).close();

    assertThat(Niceness.of("rocksdb:bottom")).containsExactly(Niceness.lowered());
    assertThat(Niceness.of("rocksdb:low")).containsOnly(Niceness.own());
    assertThat(Niceness.of("rocksdb:high")).containsExactly(Niceness.own());
  }

  private static byte[] noise(int length) {
    byte[] value = new byte[length];
    new SplittableRandom(1).nextBytes(value);
    return value;
  }

  /** Leaves two live log files: one table has been flushed, and the other still needs the older. */
  private void storeAcrossTwoLogFiles(int laterWrites) throws Exception {
    try (RocksDisk disk = RocksDisk.open(folder())) {
      for (int i = 0; i < 20; i++) {
        sync(disk, List.of(RecordStore.put(key(i), noise(2_000))));
      }
      for (int i = 0; filesEndingIn(".log").size() < 2; i++) {
        sync(disk, List.of(new Disk.Step.Put(Disk.Table.LOG, key(i), noise(1 << 20))));
      }
      while (filesEndingIn(".sst").isEmpty()) {
        Thread.sleep(10);
      }
      for (int i = 0; i < laterWrites; i++) {
        sync(disk, List.of(RecordStore.put(key(20 + i), noise(2_000))));
      }
    }
    assertThat(filesEndingIn(".log")).hasSize(2);
  }

  /** Ways to lose synced writes from a log file. */
  enum Harm {
    DELETED,
    EMPTIED,
    HALVED,
    BIT_IN_THE_MIDDLE,
    BIT_IN_THE_LAST_WRITE;

    void inflict(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      switch (this) {
        case DELETED -> Files.delete(file);
        case EMPTIED -> Files.write(file, new byte[0]);
        case HALVED -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case BIT_IN_THE_MIDDLE, BIT_IN_THE_LAST_WRITE -> {
          bytes[this == BIT_IN_THE_MIDDLE ? bytes.length / 2 : bytes.length - 500] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void anOlderLogFileThatLostSyncedWritesIsDamage(Harm harm) throws Exception {
    storeAcrossTwoLogFiles(harm == Harm.DELETED ? 0 : 20);
    harm.inflict(filesEndingIn(".log").getFirst());

    assertSetAsideAndEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void theNewestLogFileThatLostSyncedWritesIsDamageAndIsKeptAsItWas(Harm harm) throws Exception {
    storeAcrossTwoLogFiles(20);
    Path older = filesEndingIn(".log").getFirst();
    long olderBytes = Files.size(older);
    harm.inflict(filesEndingIn(".log").getLast());

    assertSetAsideAndEmpty();
    assertThat(parent.resolve("records.damaged-1").resolve(older.getFileName()))
        .hasSize(olderBytes);
  }

  @Test
  void aDamagedLogIsNoticedWithoutTheMarkToo() throws Exception {
    storeAcrossTwoLogFiles(20);
    Files.delete(folder().resolve(SyncMark.NAME));
    Harm.BIT_IN_THE_MIDDLE.inflict(filesEndingIn(".log").getLast());

    assertSetAsideAndEmpty();
  }

  /** A power loss can keep any of the unsynced pages, so sound records may follow a torn one. */
  @ParameterizedTest
  @EnumSource(names = {"HALVED", "BIT_IN_THE_MIDDLE", "BIT_IN_THE_LAST_WRITE"})
  void whatHappensToWritesThatWereNeverSyncedIsNoDamage(Harm harm) throws IOException {
    byte[] markThen;
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(0), key(0))));
      markThen = Files.readAllBytes(folder().resolve(SyncMark.NAME));
      for (int i = 1; i < 100; i++) {
        disk.write(List.of(RecordStore.put(key(i), noise(2_000))), () -> {});
      }
    }
    Files.write(folder().resolve(SyncMark.NAME), markThen);
    harm.inflict(fileEndingIn(".log"));

    for (int opening = 0; opening < 3; opening++) {
      try (Disk disk = RocksDisk.open(folder())) {
        assertThat(disk.get(RECORDS, key(0))).isEqualTo(key(0));
        assertThat(disk.get(RECORDS, key(99))).isNull();
        sync(disk, List.of(RecordStore.put(key(100 + opening), key(0))));
      }
    }
    assertThat(parent.resolve("records.damaged-1")).doesNotExist();
  }

  @Test
  void aGroupWhoseLogHasAGapFailsTheStore() {
    try (RecordStore store = Rescue.openStore(folder(), "ours")) {
      var second = new Entry(new LogPoint(1, 2), Marks.NONE, List.of(), null);
      sync(store.disk(), RecordStore.begin(0, GroupState.EMPTY));
      sync(
          store.disk(),
          List.of(
              new Disk.Step.Put(
                  Disk.Table.LOG, Keys.entry(0, 2), RecordStore.ENTRY.encode(second))));

      assertThatThrownBy(() -> FilledStore.logOf(store, 0))
          .hasMessageContaining("lacks log entry 1");
      assertThat(store.failure()).isDone();
    }
  }

  @Test
  void aStoreThatIsInUseIsRefusedAndLeftAlone() {
    try (Disk first = RocksDisk.open(folder())) {
      assertThatThrownBy(() -> RocksDisk.open(folder())).hasMessageContaining("lock");
      sync(first, List.of(RecordStore.put(key(1), key(1))));
    }
    assertThat(parent.resolve("records.damaged-1")).doesNotExist();
  }

  @Test
  void aStoreOfAnotherClusterOrFormatIsRefused() {
    Rescue.openStore(folder(), "ours").close();
    assertThatThrownBy(() -> Rescue.openStore(folder(), "theirs"))
        .hasMessage("the record store belongs to cluster ours, not to theirs");

    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(Keys.stamp(), new byte[] {0, 0, 0, 99})));
    }
    assertThatThrownBy(() -> Rescue.openStore(folder(), "ours"))
        .hasMessage(
            "the record store has format 99, and this release reads only formats 1 to 7, and 17");
  }

  @Test
  void theNativeLibraryLeavesNoFileForAKilledProcessToLeak() throws IOException {
    RocksDisk.open(folder()).close();

    Path maps = Path.of("/proc/self/maps");
    assumeTrue(Files.exists(maps), "only Linux lists mappings");
    assertThat(Files.readAllLines(maps).stream().filter(line -> line.contains("librocksdbjni")))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("(deleted)"));
  }

  @Test
  void aNewStoresFoldersAreSyncedInTheirParents() throws Exception {
    Path data = parent.resolve("data");

    List<Path> synced =
        Syncs.during(
            () -> {
              RocksDisk.open(data.resolve("records")).close();
              return null;
            });

    assertThat(synced).contains(parent, data);
  }
}
