package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rescue.Rescue;
import io.evenkeel.wire.Hashes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log keeps entries 3 to 6 of epoch 2, entry N writes the id N, and 5 are applied. */
class EditedScanTest {
  private static final int GROUP = 3;
  private static final long INDEX = 7;
  private static final Marks MARKS = new Marks(1, List.of(new Marks.Counter(INDEX, 9)), 4, 0);

  @TempDir Path folder;
  private RecordStore store;

  @BeforeEach
  void fill() {
    store = Rescue.openStore(folder, "cluster");
    List<Entry> entries = new ArrayList<>();
    for (int position = 1; position <= 6; position++) {
      entries.add(entry(position));
    }
    var steps =
        new ArrayList<>(
            new Application(
                    store,
                    GROUP,
                    GroupState.EMPTY,
                    entries.stream().limit(5).map(LiveEntry::unanalysed).toList())
                .batch());
    steps.add(RecordStore.put(Keys.of(GROUP, Keys.LOG_START), RecordStore.POINT.encode(at(2))));
    entries.subList(2, 6).forEach(entry -> steps.add(logged(entry)));
    write(steps);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void itShowsWhatWasEditedSinceAPointAndWhatIsAskedFor() {
    assertThat(scanned(at(5))).isEmpty();
    assertThat(scanned(at(3), "1", "never written")).containsExactlyInAnyOrder("1", "4", "5");
  }

  /** A log that was trimmed to a point looks like one that a copy began there. */
  @Test
  void theOldestPointIsThatOfTheFirstEntryThatIsKept() {
    assertThat(store.scanEdited(GROUP, INDEX, at(2), List.of())).isNull();

    write(
        List.of(
            RecordStore.put(Keys.of(GROUP, Keys.LOG_START), RecordStore.POINT.encode(at(1))),
            logged(entry(2))));
    assertThat(scanned(at(2))).containsExactlyInAnyOrder("3", "4", "5");
  }

  @Test
  void aFlawedCopyGivesNoPointToGoOnFrom() {
    write(List.of(RecordStore.mark(GROUP, Flaw.HOLES)));

    try (var scan = store.scan(GROUP, INDEX)) {
      assertThat(scan.point()).isEqualTo(LogPoint.ORIGIN);
    }
    assertThat(store.scanEdited(GROUP, INDEX, at(5), List.of())).isNull();
  }

  @Test
  void aPointFromBeforeTheListingsWereReplacedIsRefused() {
    write(RecordStore.begin(GROUP, new GroupState(at(5), MARKS, 0, Map.of())));

    assertThat(store.scanEdited(GROUP, INDEX, at(5), List.of())).isNull();
  }

  @Test
  void aPointThatIsLoggedButNoLongerAppliedNamesTheIdsToUndo() {
    RecordReader.Edited edited = store.scanEdited(GROUP, INDEX, at(6), List.of());
    try (var scan = edited.scan()) {
      assertThat(edited.ids()).containsExactly("6");
      assertThat(edited.generation()).isEqualTo(MARKS.generation());
      assertThat(scan.point()).isEqualTo(at(5));
      assertThat(scan.next()).isNull();
    }
  }

  @Test
  void aPointThatTheLogLacksIsRefused() {
    for (LogPoint point :
        List.of(at(1), at(7), new LogPoint(1, 2), new LogPoint(1, 4), new LogPoint(3, 5))) {
      assertThat(store.scanEdited(GROUP, INDEX, point, List.of())).as("%s", point).isNull();
    }
    assertThat(store.scanEdited(GROUP + 1, INDEX, LogPoint.ORIGIN, List.of())).isNull();
  }

  @Test
  void itIsNotChangedByLaterWrites() {
    try (var scan = store.scanEdited(GROUP, INDEX, at(4), List.of()).scan()) {
      write(RecordStore.wipe(GROUP));

      assertThat(scan.next().id()).isEqualTo("5");
    }
  }

  private List<String> scanned(LogPoint point, String... more) {
    List<String> ids = new ArrayList<>();
    try (var scan = store.scanEdited(GROUP, INDEX, point, List.of(more)).scan()) {
      for (Listing listing; (listing = scan.next()) != null; ) {
        ids.add(listing.id());
      }
    }
    return ids;
  }

  private void write(List<Disk.Step> steps) {
    var done = new CompletableFuture<Void>();
    store.disk().write(steps, () -> done.complete(null));
    done.join();
  }

  private static Entry entry(int position) {
    return new Entry(at(position), MARKS, List.of(write("" + position)), null);
  }

  private static Disk.Step logged(Entry entry) {
    byte[] key = Keys.entry(GROUP, entry.position());
    return new Disk.Step.Put(Disk.Table.LOG, key, RecordStore.ENTRY.encode(entry));
  }

  private static Edit write(String id) {
    return new Edit.Write(
        new Listing(INDEX, Hashes.of(id), id, new byte[2], 1, false, 1, 2, 1, Owner.of(0)), true);
  }

  private static LogPoint at(long position) {
    return new LogPoint(2, position);
  }
}
