package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;

/** Replaced listings give their space back, though their keys are too few to be compacted. */
class GarbageTest {
  private static final int LISTINGS = 100;
  private static final int SOURCE_BYTES = 128 << 10;
  private static final long INDEX = 7;
  private static final Marks MARKS = new Marks(1, List.of(new Marks.Counter(INDEX, 1)), 0, 0);

  @TempDir Path parent;
  private final SplittableRandom random = new SplittableRandom(1);
  private GroupState state = GroupState.EMPTY;
  private RocksDisk disk;
  private RecordStore store;

  @BeforeEach
  void load() throws RocksDBException {
    open();
    write(LISTINGS, false);
    tidy();
  }

  private void open() {
    disk = RocksDisk.open(parent.resolve("records"));
    store = new RecordStore(disk, "ours");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void editsAndDeletesFreeTheirOldVersions(boolean deletes, boolean restarts) throws Exception {
    write(70, deletes);
    if (restarts) {
      close();
      open();
    }
    tidy();

    long liveBytes = (long) SOURCE_BYTES * (deletes ? LISTINGS - 70 : LISTINGS);
    assertThat(blobFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(liveBytes, liveBytes * 8 / 7);
    assertThat(FilledStore.ids(store, 0)).hasSize(LISTINGS);
  }

  @Test
  void aFewEditsRewriteNoListingAndShowInTheFigures() throws Exception {
    List<Path> loaded = blobFiles();
    write(10, false);
    close();
    open();
    tidy();

    assertThat(blobFiles()).containsAll(loaded);
    StoreFigures figures = store.figures();
    assertThat(figures.garbageBytes() / SOURCE_BYTES).isEqualTo(10);
    assertThat(figures.blobBytes() / SOURCE_BYTES).isEqualTo(LISTINGS + 10);
  }

  private void write(int count, boolean deletes) {
    long position = state.applied().position() + 1;
    var edits = new ArrayList<Edit>();
    for (int i = 0; i < count; i++) {
      String id = "id-" + i;
      byte[] source = new byte[SOURCE_BYTES];
      random.nextBytes(source);
      long seqNo = position * LISTINGS + i;
      var listing =
          new Listing(
              INDEX,
              Hashes.of(id),
              id,
              deletes ? null : source,
              1,
              false,
              seqNo,
              1,
              1,
              Owner.of(0));
      edits.add(new Edit.Write(listing, position == 1));
    }
    var entry = new Entry(new LogPoint(1, position), MARKS, edits, null);
    var application =
        new Application(store, 0, state, List.of(LiveEntry.unanalysed(entry)), new Overwrites(0));
    RecordStore.writeNow(disk, application.batch());
    application.release();
    state = application.state();
    disk.flush();
  }

  private void tidy() throws RocksDBException {
    for (int round = 0; round < 4; round++) {
      disk.tidy();
    }
  }

  private List<Path> blobFiles() throws IOException {
    return new RocksFolder(parent.resolve("records"))
        .files().stream().filter(file -> file.toString().endsWith(".blob")).toList();
  }
}
