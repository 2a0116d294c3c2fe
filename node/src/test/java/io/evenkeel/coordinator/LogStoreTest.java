package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.MapState;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.sim.SimDisk;
import io.evenkeel.wire.Hashes;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStoreTest {
  private static final RaftMember SELF = new RaftMember(0, 0);
  private static final Roster ROSTER = Roster.founding(List.of(SELF));

  private final SimDisk disk = new SimDisk();

  @Test
  void aFileKeepsVotesEntriesAndTruncations(@TempDir Path folder) {
    LogStore store = filled(new FileDisk(folder.resolve("new/data")));
    store.truncateLogEntriesFrom(3);
    store.persistLogEntries(List.of(entry(3, 2)));
    store.enterTerm(7);

    LogStore reopened = open(new FileDisk(folder.resolve("new/data")));
    assertThat(reopened.term()).isEqualTo(7);
    assertThat(reopened.restored().getLogEntries())
        .containsExactly(entry(1, 1), entry(2, 1), entry(3, 2));
  }

  @Test
  void anyTornOrDamagedByteLeavesAPrefixThatCanGrowAgain() {
    filled(disk);
    byte[] whole = disk.read();
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      for (byte[] contents : List.of(damaged, Arrays.copyOf(whole, at))) {
        disk.replace(contents);
        LogStore store = open(disk);
        if (store != null) {
          long next = store.last().index() + 1;
          assertThat(next).isLessThanOrEqualTo(4);
          store.persistLogEntries(List.of(entry(next, 9)));
          assertThat(open(disk).last()).isEqualTo(new Position(9, next));
        }
      }
    }
  }

  @Test
  void aFileThatIsDamagedBeforeItsLastRecordVouchesForNothing() {
    filled(disk);
    byte[] whole = disk.read();
    int lastRecord = 8 + RecordFile.CODEC.encode(entry(4, 1)).length;
    for (int at = 0; at < whole.length - lastRecord; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      disk.replace(damaged);
      assertThat(open(disk)).as("byte " + at).isNull();
    }
  }

  @Test
  void aCheckpointKeepsLaterEntriesOnlyIfTheyFollowFromIt() {
    filled(disk).persistSnapshotChunk(checkpoint(new Position(1, 2)).chunk());
    assertThat(open(disk).last()).isEqualTo(new Position(1, 4));

    filled(disk).persistSnapshotChunk(checkpoint(new Position(2, 2)).chunk());
    assertThat(open(disk).last()).isEqualTo(new Position(2, 2));
  }

  @Test
  void aStoreOfAnotherFormatOrClusterIsRefusedAndLeftAlone() {
    filled(disk);
    assertThatThrownBy(() -> LogStore.open(new RecordFile(disk), "other", 0))
        .hasMessageContaining("belongs to");
    assertThatThrownBy(() -> LogStore.open(new RecordFile(disk), "cluster", 1))
        .hasMessageContaining("belongs to");

    byte[] newer = ByteBuffer.wrap(disk.read()).put(0, RecordFile.fileHeader(99)).array();
    disk.replace(newer);
    assertThatThrownBy(() -> open(disk)).hasMessageContaining("format 99");
    assertThat(disk.read()).isEqualTo(newer);
  }

  @Test
  void theRecordsOfAReleasedFormatNeverChange() {
    String layout = RecordFile.CODEC.describe(RecordFile.FORMER_FORMAT);

    assertThat(Hashes.of(layout)).as(layout).isEqualTo(664332768771444238L);
    assertThat(Hashes.of(RecordFile.CODEC.describe(17))).isEqualTo(-7868282989284238984L);
  }

  /** Until a format is released, its number here may be renewed. */
  @Test
  void theRecordsChangeOnlyWithTheFormatNumber() {
    String layout = RecordFile.CODEC.describe();

    assertThat(RecordFile.FORMAT + ":" + Hashes.of(layout))
        .as(layout)
        .isEqualTo("18:3715329230257513843");
  }

  @Test
  void theFormatRisesWithTheFeatureLevelAndNeverFalls() {
    var level = new FeatureLevel(16, 18);
    var identity = new Stored.Identity("cluster", SELF, ROSTER);
    LogStore store = LogStore.create(new RecordFile(disk, level), identity, List.of());
    store.persistLogEntries(List.of(entry(1, 1)));
    assertThat(disk.read()).startsWith(RecordFile.fileHeader(9));

    level.raise(17);
    store.persistLogEntries(List.of(entry(2, 1)));

    assertThat(disk.read()).startsWith(RecordFile.fileHeader(17));
    assertThat(open(disk).restored().getLogEntries()).containsExactly(entry(1, 1), entry(2, 1));
    assertThat(disk.read()).startsWith(RecordFile.fileHeader(17));

    level.raise(18);
    store.persistLogEntries(List.of(entry(3, 1)));

    assertThat(open(disk).restored().getLogEntries()).hasSize(3);
    assertThat(disk.read()).startsWith(RecordFile.fileHeader(18));
  }

  private static LogStore filled(DurableFile disk) {
    LogStore store =
        LogStore.create(
            new RecordFile(disk), new Stored.Identity("cluster", SELF, ROSTER), List.of());
    store.persistLogEntries(List.of(entry(1, 1), entry(2, 1), entry(3, 1), entry(4, 1)));
    store.flush();
    return store;
  }

  private static LogStore open(DurableFile disk) {
    LogStore store = LogStore.open(new RecordFile(disk), "cluster", 0);
    if (store != null) {
      store.rewrite();
    }
    return store;
  }

  private static Stored.Entry entry(long index, int term) {
    return new Stored.Entry(index, term, Operation.Batch.EMPTY);
  }

  private static Stored.Checkpoint checkpoint(Position position) {
    return new Stored.Checkpoint(position, ROSTER, MapState.Snapshot.EMPTY);
  }
}
