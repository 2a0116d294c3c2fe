package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.sim.SimWorld;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real store whose log is not shipped, until its entries have nearly filled the disk. */
class LongOutageTest {
  @Test
  void theEntriesGiveTheirRoomBackBeforeWritesAreRefused(@TempDir Path dir) throws Exception {
    Process child = Tmpfs.run(dir, "size=1g", getClass(), List.of(), dir.toString());
    String output = child.inputReader().readAllAsString();

    assertThat(child.waitFor()).as(output).isZero();
  }

  /** Runs where that folder is such a disk. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    try (RocksDisk disk = RocksDisk.open(dir.resolve("records"))) {
      var history = new EntryHistory(new RecordStore(disk, "cluster"));
      history.start(new SimWorld(1).boot(new Address("server", 1)), () -> KeptEntries.NOW_MILLIS);
      history.keepAfter(() -> 5);
      var random = new Random(1);
      byte[] first = Keys.history(1, 0, 0, 1, 0);
      int entries = 0;
      do {
        var row = new byte[100_000];
        random.nextBytes(row);
        var _ = history.take(List.of(new Disk.Row(Keys.history(1, 0, 0, 1, entries++), row)));
        RecordStore.writeNow(disk, List.of());
        assertThat(disk.space().isFull()).as("full at entry %d", entries).isFalse();
      } while (disk.get(Disk.Table.LOG, first) != null);
      assertThat(entries).as("entries that were kept").isGreaterThan(5_000);

      RecordStore.writeNow(disk, List.of());
      disk.tidy();
      assertThat(DiskSpace.of(dir).level()).isEqualTo(DiskSpace.Level.AMPLE);
    }
  }
}
