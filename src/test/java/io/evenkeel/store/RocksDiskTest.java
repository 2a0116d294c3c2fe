package io.evenkeel.store;

import static io.evenkeel.store.Disk.Table.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    byte[] value = new byte[20_000];
    new SplittableRandom(1).nextBytes(value);
    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(key(1), value)));
    }
    // Opening moves what the write-ahead log holds into table and blob files.
    RocksDisk.open(folder()).close();
  }

  private Path fileEndingIn(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder())) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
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

  @Test
  void deletedRecordsGiveTheirSpaceBackWithoutFurtherWrites() throws IOException {
    byte[] value = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(value);
    try (RocksDisk disk = RocksDisk.open(folder())) {
      for (int i = 0; i < 120; i++) {
        sync(disk, List.of(RecordStore.put(key(i), value)));
      }
      sync(disk, List.of(new Disk.Step.DeleteRange(RECORDS, key(0), key(200))));
      disk.tidy();
    }

    try (Stream<Path> files = Files.list(folder())) {
      assertThat(files).noneMatch(file -> file.toString().endsWith(".blob"));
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
    RecordStore.open(folder(), "ours").close();
    assertThatThrownBy(() -> RecordStore.open(folder(), "theirs"))
        .hasMessage("the record store belongs to cluster ours, not to theirs");

    try (Disk disk = RocksDisk.open(folder())) {
      sync(disk, List.of(RecordStore.put(Keys.STAMP, new byte[] {0, 0, 0, 99})));
    }
    assertThatThrownBy(() -> RecordStore.open(folder(), "ours"))
        .hasMessage("the record store has format 99, and this release reads only format 1");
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
}
