package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.rescue.Rescue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a rescue that fails leaves of the store that it was filling. */
class UnfinishedRescueTest {
  private static final int MIB = 1 << 20;
  private static final int ROWS = 20;

  @TempDir Path dir;
  private RocksFolder folder;
  private RocksFolder source;

  /**
   * A rescue stamps the store last, so rows without a stamp are those of one that has not ended.
   */
  @BeforeEach
  void beginARescue() throws IOException {
    folder = new RocksFolder(dir.resolve("records"));
    try (RecordStore store = open()) {
      RecordStore.writeNow(store.disk(), RecordStore.begin(1, GroupState.EMPTY));
    }
    folder.setAside("a bad byte");
    source = folder.asides().getFirst();
    var random = new Random(1);
    try (RocksDisk disk = RocksDisk.open(folder.path())) {
      for (int hash = 0; hash < ROWS; hash++) {
        byte[] row = new byte[MIB];
        random.nextBytes(row);
        RecordStore.writeNow(disk, List.of(RecordStore.put(Keys.listing(0, 1, hash, "a"), row)));
      }
    }
  }

  private RecordStore open() {
    return Rescue.openStore(folder.path(), "cluster");
  }

  private void failWhileLocking(RocksFolder locked) throws IOException {
    try (var _ = new SyncMark(locked.path())) {
      assertThatThrownBy(this::open).isInstanceOf(StoreException.class);
    }
  }

  @Test
  void itsRowsGiveTheirRoomBackOnceItsSourceIsDeleted() throws IOException {
    failWhileLocking(source);
    source.delete();

    try (var _ = open()) {
      assertThat(folder.bytes()).isLessThan(MIB);
    }
  }

  @Test
  void theNextTryStartsEmptyAndReadsTheSource() throws IOException {
    failWhileLocking(source);
    assertThat(folder.bytes()).isZero();

    try (RecordStore store = open()) {
      assertThat(store.groups()).containsExactly(1);
    }
  }

  @Test
  void theStoreOfAnotherProcessThatIsRescuingIsLeftAlone() throws IOException {
    failWhileLocking(folder);

    assertThat(folder.bytes()).isGreaterThan(ROWS * MIB);
  }

  @Test
  void aStoreThatWasFilledToTheEndIsKept() throws IOException {
    open().close();
    Files.createDirectories(source.path().resolve("UNRESCUED/stuck"));
    assertThatThrownBy(this::open).isInstanceOf(StoreException.class);
    source.delete();

    try (RecordStore store = open()) {
      assertThat(store.groups()).containsExactly(1);
    }
  }
}
