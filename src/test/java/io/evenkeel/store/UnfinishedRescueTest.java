package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedRescueTest {
  /** A rescue stamps the store last, so rows without a stamp are those of one that failed. */
  @Test
  @KnownBug(value = "rescue-fills-the-disk", sometimes = true)
  void itsRowsGiveTheirRoomBackOnceItsSourceIsDeleted(@TempDir Path dir) throws IOException {
    Path folder = dir.resolve("records");
    var random = new Random(1);
    try (RocksDisk disk = RocksDisk.open(folder)) {
      for (int hash = 0; hash < 20; hash++) {
        byte[] row = new byte[1 << 20];
        random.nextBytes(row);
        RecordStore.writeNow(disk, List.of(RecordStore.put(Keys.listing(0, 1, hash, "a"), row)));
      }
    }

    try (var _ = RecordStore.open(folder, "cluster");
        Stream<Path> files = Files.list(folder)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(10 << 20);
    }
  }
}
