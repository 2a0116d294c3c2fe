package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.DiskReserve;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A real store on a disk that has less room than a compaction or an opening takes. */
class FullStoreTest {
  private static final int ROWS = 100;

  @Test
  void deletesMakeRoomAndItOpensAgainWithNone(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(getClass(), dir);
  }

  @Test
  void aMegabyteOfSmallWritesFitsInAReserveOfTwelve(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(SmallWrites.class, dir);
  }

  /** Like a server's epochs and maps, which it stores however full its disk is. */
  static final class SmallWrites {
    private SmallWrites() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        for (int i = 0; i < 200; i++) {
          writeWithNoRoom(disk, dir);
        }
      }
    }
  }

  @Test
  void withTheReserveSpentItIsReadUntilThereIsRoomToOpenItAgain(@TempDir Path dir)
      throws Exception {
    passesOnASmallDisk(SpentReserve.class, dir);
  }

  static final class SpentReserve {
    private SpentReserve() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      Path records = dir.resolve("records");
      Path spare = Files.write(dir.resolve("spare"), new byte[50 << 20]);
      try (RecordStore store = Rescue.openStore(records, "cluster")) {
        var disk = (RocksDisk) store.disk();
        writeUntilItFails(disk, dir);

        assertThat(store.failure()).isNotDone();
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(0))).hasSize(5_000);
        assertThat(disk.space()).isEqualTo(DiskSpace.Level.EXHAUSTED);

        Files.delete(spare);
        store.failure().get(1, TimeUnit.MINUTES);
      }
      try (RocksDisk disk = RocksDisk.open(records)) {
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(0))).hasSize(5_000);
      }
    }
  }

  @Test
  void withTheReserveSpentItOpensAgainAndAgainAndStoresNewEpochs(@TempDir Path dir)
      throws Exception {
    passesOnASmallDisk(Restarts.class, dir);
  }

  static final class Restarts {
    private Restarts() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      for (int run = 1; run <= 10; run++) {
        try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
          for (int earlier = 1; earlier < run; earlier++) {
            assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(earlier))).hasSize(100_000);
          }
          leave(0, dir);
          RecordStore.writeNow(disk, List.of(RecordStore.put(Keys.slot(run), new byte[100_000])));
          writeUntilItFails(disk, dir);
        }
        leave(0, dir);
      }
    }
  }

  @Test
  void theFilesOfAnOpeningThatWasCutShortMakeRoomForTheNext(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(CutOpening.class, dir);
  }

  static final class CutOpening {
    private CutOpening() {}

    public static void main(String[] args) throws IOException {
      Path dir = Path.of(args[0]);
      Path records = dir.resolve("records");
      try (RocksDisk disk = RocksDisk.open(records)) {
        write(disk, ROWS);
        writeWithNoRoom(disk, dir);
      }
      Files.move(records.resolve(DiskReserve.NAME), records.resolve("000100.sst"));
      Files.move(records.resolve("START-RESERVE"), records.resolve("000101.blob"));
      leave(0, dir);

      try (RocksDisk disk = RocksDisk.open(records)) {
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(0))).hasSize(5_000);
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(ROWS - 1))).hasSize(100_000);
        assertThat(Files.size(records.resolve("START-RESERVE"))).isGreaterThan(8 << 20);
      }
    }
  }

  @Test
  void itGrowsOnlyWithRoomToSpareAndARewriteDoesNotMakeItFull(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(NearlyFull.class, dir);
  }

  @Test
  void whatAnotherProgramTakesOfTheRoomForOpeningIsReplaced(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(TakenLoan.class, dir);
  }

  static final class TakenLoan {
    private TakenLoan() {}

    public static void main(String[] args) throws IOException {
      Path dir = Path.of(args[0]);
      var reserves = new Reserves(dir);
      reserves.fill();
      leave(0, dir);
      Runnable repay = reserves.lendToOpen(1 << 20);
      try {
        for (int round = 0; round < 5; round++) {
          Files.write(dir.resolve("other-" + round), new byte[1 << 20]);
          assertThat(Wait.until(Duration.ofSeconds(30), () -> DiskSpace.of(dir).has(1 << 20)))
              .as("there is room for the next write")
              .isTrue();
        }
      } finally {
        repay.run();
      }
    }
  }

  @Test
  void anOpeningWhoseRoomWasTakenIsRepeatedOnHalfOfTheReserves(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(LostTries.class, dir);
  }

  static final class LostTries {
    private LostTries() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      new Reserves(dir).fill();
      leave(0, dir);

      assertThat(triesToOpen(3, dir)).isEqualTo(4);
      assertThatThrownBy(() -> triesToOpen(100, dir)).isInstanceOf(RocksDBException.class);
      assertThat(Files.size(dir.resolve("START-RESERVE"))).isGreaterThan(8 << 20);
    }

    private static int triesToOpen(int lost, Path dir) throws Exception {
      var reserves = new Reserves(dir);
      var tries = new AtomicInteger();
      return reserves.openDespiteOthers(
          () -> {
            if (tries.incrementAndGet() > lost) {
              return tries.get();
            }
            String name = reserves.forWrites.heldBytes() > 0 ? DiskReserve.NAME : "START-RESERVE";
            var _ = new DiskReserve(dir, name, 0).lend(1280 << 10);
            leave(0, dir);
            throw new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.NoSpace, ""));
          });
    }
  }

  @Test
  void theLastFreeRoomIsKeptForAnAppendThatCountsOnIt(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(LastRoom.class, dir);
  }

  static final class LastRoom {
    private LastRoom() {}

    public static void main(String[] args) throws IOException {
      Path dir = Path.of(args[0]);
      Path log = Files.createFile(dir.resolve("log"));
      leave(1 << 20, dir);
      new Reserves(dir).forWrites.drawToAppend(log, 5_000);
      leave(0, dir);

      assertThat(Files.write(log, new byte[5_000], StandardOpenOption.APPEND)).hasSize(5_000);
    }
  }

  static final class NearlyFull {
    private static final int MANY_ROWS = 1_000;

    private NearlyFull() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        write(disk, MANY_ROWS);
        assertThat(disk.spaceToGrow()).isEqualTo(DiskSpace.Level.AMPLE);

        leave(70 << 20, dir);
        assertThat(freshLevel(disk)).isEqualTo(DiskSpace.Level.AMPLE);
        assertThat(disk.spaceToGrow()).isEqualTo(DiskSpace.Level.LOW);

        leave(24 << 20, dir);
        // As for a copy that is being sent. It keeps the files that are rewritten.
        try (var _ = disk.cursor(Disk.Table.RECORDS, Keys.slot(0), Keys.slot(MANY_ROWS))) {
          for (int row = 0; row < MANY_ROWS; row += 2) {
            RecordStore.writeNow(disk, List.of(RecordStore.delete(Keys.slot(row))));
          }
          var group = RecordStore.delete(Keys.slot(400), Keys.slot(500));
          RecordStore.writeNow(disk, List.of(group));
          for (int round = 0; round < 5; round++) {
            disk.tidy();
          }

          assertThat(DiskSpace.of(dir).freeBytes()).isBetween(4L << 20, 20L << 20);
          assertThat(freshLevel(disk).isFull()).isFalse();
          assertThat(DiskSpace.of(dir).plus(disk.borrowedBytes()).level().isFull()).isFalse();
        }
      }
    }

    /** A reading is kept for 10 ms. */
    private static DiskSpace.Level freshLevel(RocksDisk disk) throws InterruptedException {
      Thread.sleep(20);
      return disk.space();
    }
  }

  @Test
  void aDroppedRangeGivesItsRoomBackThoughTheTablesCouldNotBeRewritten(@TempDir Path dir)
      throws Exception {
    passesOnASmallDisk(LargeTables.class, dir);
  }

  @Test
  @KnownBug(
      value = "k24-full-disk-keeps-servers-down",
      failsAt = "cannot open the record store",
      sometimes = true)
  void itOpensBesideAProgramThatTakesEveryFreedBlockAtOnce(@TempDir Path dir) throws Exception {
    passesOnASmallDisk(GreedyNeighbour.class, dir);
  }

  @Test
  void writesAreRefusedBeforeTheInodesRunOut(@TempDir Path dir) throws Exception {
    Process child =
        Tmpfs.run(dir, "size=400m,nr_inodes=2000", FewInodes.class, List.of(), dir.toString());
    String output = child.inputReader().readAllAsString();

    assertThat(child.waitFor()).as(output).isZero();
  }

  static final class FewInodes {
    private FewInodes() {}

    public static void main(String[] args) throws IOException {
      Path dir = Path.of(args[0]);
      assertThat(levelWith(1750, dir)).isEqualTo(DiskSpace.Level.LOW);
      assertThat(levelWith(150, dir)).isEqualTo(DiskSpace.Level.FULL);
      assertThat(levelWith(70, dir)).isEqualTo(DiskSpace.Level.EXHAUSTED);
    }

    private static DiskSpace.Level levelWith(int moreFiles, Path dir) throws IOException {
      for (int i = 0; i < moreFiles; i++) {
        Files.createTempFile(dir, "other", "");
      }
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        return disk.space();
      }
    }
  }

  static final class GreedyNeighbour {
    private GreedyNeighbour() {}

    public static void main(String[] args) throws IOException {
      Path dir = Path.of(args[0]);
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        writeWithNoRoom(disk, dir);
      }
      var log = Files.newOutputStream(dir.resolve("other.log"));
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  try {
                    log.write(new byte[4 << 20]);
                  } catch (IOException _) {
                    Thread.onSpinWait();
                  }
                }
              });
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(0))).hasSize(5_000);
      }
    }
  }

  /** Small listings, and entries that are kept for a repository, are all in table files. */
  static final class LargeTables {
    private LargeTables() {}

    public static void main(String[] args) throws Exception {
      Path dir = Path.of(args[0]);
      try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
        for (int batch = 0; batch < 300; batch++) {
          var steps = new ArrayList<Disk.Step>();
          for (int row = 1000 * batch; row < 1000 * (batch + 1); row++) {
            steps.add(RecordStore.put(Keys.slot(row), new byte[200]));
          }
          steps.add(new Disk.Step.Put(Disk.Table.LOG, Keys.history(batch), new byte[200_000]));
          RecordStore.writeNow(disk, steps);
        }
        disk.purge();
        leave(10 << 20, dir);
        RecordStore.writeNow(disk, List.of(RecordStore.delete(Keys.slot(1), Keys.slot(300_000))));
        disk.tidy();
        assertThat(DiskSpace.of(dir).freeBytes()).isGreaterThan(60L << 20);
        assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(0))).hasSize(200);
        assertThat(disk.get(Disk.Table.LOG, Keys.history(0))).hasSize(200_000);
      }
    }
  }

  private static void write(RocksDisk disk, int rows) {
    byte[] value = new byte[100_000];
    new Random(1).nextBytes(value);
    for (int row = 0; row < rows; row++) {
      RecordStore.writeNow(disk, List.of(RecordStore.put(Keys.slot(row), value)));
    }
    disk.flush();
  }

  private static void writeUntilItFails(RocksDisk disk, Path dir) {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 5_000; i++) {
                writeWithNoRoom(disk, dir);
              }
            })
        .hasMessageContaining("No space left");
  }

  private static void passesOnASmallDisk(Class<?> main, Path dir) throws Exception {
    Process child = Tmpfs.run(dir, "size=400m", main, List.of(), dir.toString());
    String output = child.inputReader().readAllAsString();

    assertThat(child.waitFor()).as(output).isZero();
  }

  /** Runs where that folder is such a disk. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    Path records = dir.resolve("records");
    try (RocksDisk disk = RocksDisk.open(records)) {
      write(disk, ROWS);
      leave(5 << 20, dir);
      for (int row = 0; row < ROWS / 2; row++) {
        RecordStore.writeNow(disk, List.of(RecordStore.delete(Keys.slot(row))));
      }
      disk.tidy();

      assertThat(DiskSpace.of(dir).freeBytes()).isBetween(9L << 20, 11L << 20);
    }
    leave(0, dir);
    try (RocksDisk disk = RocksDisk.open(records)) {
      assertThat(disk.get(Disk.Table.RECORDS, Keys.slot(ROWS - 1))).hasSize(100_000);
      while (disk.space() != DiskSpace.Level.EXHAUSTED) {
        writeWithNoRoom(disk, dir);
      }
      // A server must still store new epochs and maps.
      for (int i = 0; i < 12; i++) {
        writeWithNoRoom(disk, dir);
      }
    }
  }

  private static void writeWithNoRoom(RocksDisk disk, Path dir) throws IOException {
    leave(0, dir);
    RecordStore.writeNow(disk, List.of(RecordStore.put(Keys.slot(0), new byte[5_000])));
  }

  private static void leave(long freeBytes, Path dir) throws IOException {
    try (var out = Files.newOutputStream(Files.createTempFile(dir, "filler", ""))) {
      while (DiskSpace.of(dir).freeBytes() > freeBytes) {
        try {
          out.write(new byte[4096]);
        } catch (IOException e) {
          // The store's own threads can take the last page first.
          assertThat(e).hasMessageContaining("No space left");
        }
      }
    }
  }
}
