package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.DiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EntryHistoryTest {
  private final KeptEntries kept = new KeptEntries();

  private static GroupState at(long epoch, long position) {
    var marks = new Marks(1, List.of(new Marks.Counter(1, position)), 0, 0);
    return new GroupState(new LogPoint(epoch, position), marks, 0, Map.of());
  }

  private void add(GroupState before, GroupState after, long millis) {
    kept.add(before, new Entry(after.applied(), after.marks(), List.of(), null, millis));
  }

  private Optional<List<Long>> times(long afterPosition, GroupState state) {
    return kept.history()
        .writesTo(1, state, _ -> 0, (point, _) -> point.position() > afterPosition)
        .map(entries -> entries.map(Entry::millis).toList());
  }

  @Test
  void anEntryThatWasReplacedIsPassedOver() {
    add(at(1, 0), at(1, 1), 10);
    add(at(1, 1), at(1, 2), 20);
    add(at(1, 1), at(2, 2), 30);
    assertThat(times(0, at(2, 2))).contains(List.of(10L, 30L));
  }

  @Test
  void anEntryWithoutATimeIsNotKeptAndLeavesAGap() {
    add(at(1, 0), at(1, 1), 0);
    assertThat(kept.hasRows()).isFalse();
    add(at(1, 1), at(1, 2), 20);
    assertThat(times(0, at(1, 2))).isEmpty();
    assertThat(times(1, at(1, 2))).contains(List.of(20L));
  }

  @Test
  void entriesStayForAsLongAsALogIsBehind() {
    var shipped = new AtomicLong(5);
    kept.history().keepAfter(shipped::get);
    add(at(1, 0), at(1, 1), 10);
    kept.pass(EntryHistory.PERIOD.multipliedBy(10));
    assertThat(times(0, at(1, 1))).contains(List.of(10L));

    shipped.set(KeptEntries.NOW_MILLIS);
    kept.pass(EntryHistory.PERIOD.multipliedBy(2));
    assertThat(kept.hasRows()).isFalse();
  }

  @Test
  void evenOnALowDisk() {
    kept.history().keepAfter(() -> 5);
    add(at(1, 0), at(1, 1), 10);
    assertThat(times(0, at(1, 1))).contains(List.of(10L));

    kept.disk.space = DiskSpace.Level.LOW;
    kept.pass(EntryHistory.PERIOD.multipliedBy(10));

    assertThat(times(0, at(1, 1))).as("the unshipped entry").contains(List.of(10L));
  }

  @Test
  void andHoweverManyTheyAre() {
    kept.history().keepAfter(() -> 5);
    add(at(1, 0), at(1, 1), 10);
    // Each replaces the last, so they take little memory.
    var large = List.of(new Disk.Row(Keys.history(1, 9, 0, 1, 1), new byte[64 << 20]));
    for (long bytes = 0; bytes < 3 * EntryHistory.PERIOD_BYTES; bytes += 64 << 20) {
      assertThat(kept.history().take(large)).isEmpty();
      kept.pass(Duration.ofSeconds(1));
    }
    assertThat(times(0, at(1, 1))).contains(List.of(10L));
  }

  @Test
  void theyMakeRoomAtOnceWhenTheDiskIsNearlyFull() {
    kept.history().keepAfter(() -> 5);
    add(at(1, 0), at(1, 1), 10);
    kept.pass(EntryHistory.PERIOD.multipliedBy(3));
    add(at(1, 1), at(1, 2), 20);

    kept.disk.space = DiskSpace.Level.FULL;
    kept.disk.partTaken = 0.01;
    assertThat(kept.history().hasDroppedUnshipped()).isFalse();
    kept.pass(Duration.ofSeconds(25));
    assertThat(kept.hasRows()).isFalse();
    assertThat(kept.history().hasDroppedUnshipped()).isTrue();
  }

  @Test
  void aFewAreKeptOnAFullDiskUntilItsReserveIsSpent() {
    kept.history().keepAfter(() -> 5);
    kept.disk.space = DiskSpace.Level.FULL;
    kept.disk.partTaken = 0.001;
    kept.pass(Duration.ofSeconds(2));
    add(at(1, 0), at(1, 1), 10);
    kept.pass(EntryHistory.PERIOD.multipliedBy(3));
    assertThat(times(0, at(1, 1))).contains(List.of(10L));

    kept.disk.space = DiskSpace.Level.EXHAUSTED;
    kept.pass(Duration.ofSeconds(25));
    assertThat(kept.hasRows()).isFalse();
  }

  @Test
  void entriesOutlastAnyOutageAndAreDeletedAfterTwoPeriodsOfRunning() {
    add(at(1, 0), at(1, 1), 10);
    kept.pass(EntryHistory.PERIOD);
    add(at(1, 1), at(1, 2), 20);
    kept.restartAfter(Duration.ofDays(1));
    kept.pass(EntryHistory.PERIOD.minusSeconds(30));
    assertThat(times(0, at(1, 2))).contains(List.of(10L, 20L));

    kept.pass(Duration.ofMinutes(1));
    assertThat(times(0, at(1, 2))).isEmpty();
    assertThat(times(1, at(1, 2))).contains(List.of(20L));
    kept.pass(EntryHistory.PERIOD);
    assertThat(kept.hasRows()).isFalse();
  }
}
