package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group takes as its members' disks fill. */
class FullDisksTest {
  private final Rig rig = new Rig();
  private final List<String> ids = rig.load("id", 100);

  private void fillAll(Level level) {
    rig.disks.values().forEach(disk -> disk.space = level);
    rig.run(1);
  }

  private WriteOp deletion(String id) {
    return WriteOp.delete(rig.indexId(), 1, id, Condition.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFullMemberIsLeftOutUntilItHasRoom(int full) {
    rig.disk(full).space = Level.FULL;
    rig.put("a", "one");
    rig.run(2);
    long epoch = rig.group().epoch();
    rig.put("a", "two");
    rig.run(40);

    assertThat(rig.group().inSyncServers()).hasSize(2).doesNotContain(full);
    assertThat(rig.group().epoch()).isEqualTo(epoch);
    rig.disk(full).space = Level.LOW;
    rig.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void disksThatFillTogetherKeepTheirCopiesAndTakeOnlyDeletes(int fullest) {
    fillAll(Level.LOW);
    rig.disk(fullest).space = Level.FULL;
    rig.run(1);

    Duration took =
        rig.time(() -> assertThat(rig.write(rig.op("a", "one"))).isEqualTo(WriteErrors.DISK_FULL));
    assertThat(took).isLessThan(Duration.ofSeconds(1));
    rig.delete(ids.getFirst(), Condition.NONE);
    assertThat(List.of("a", ids.getFirst())).map(rig::get).containsOnly("absent");
    assertThat(rig.group().inSync()).hasSize(3);

    fillAll(Level.LOW);
    rig.put("a", "one");
  }

  @Test
  void aBulksDeletesGoOnUnlessTheyFollowARefusedWriteOfTheirId() {
    fillAll(Level.FULL);

    List<WriteOp> ops =
        List.of(
            rig.op("id0", "edit"),
            deletion("id1"),
            deletion("id0"),
            deletion("id2"),
            rig.op("a", "new"));

    assertThat(rig.await(rig.router.write(ops)))
        .map(Rig::status)
        .containsExactly(429, 200, 429, 200, 429);
    assertThat(rig.get("id0")).startsWith("id0");
    assertThat(List.of("id1", "id2", "a")).map(rig::get).containsOnly("absent");
  }

  @Test
  void exhaustedDisksAreOnlyRead() {
    fillAll(Level.EXHAUSTED);

    assertThat(rig.write(deletion("id0"))).isEqualTo(WriteErrors.DISK_FULL);
    assertThat(rig.get("id0")).startsWith("id0");
  }

  @Test
  void serversDoNoHousekeepingOnExhaustedDisks() {
    rig.delete("id0", Condition.NONE);
    fillAll(Level.EXHAUSTED);
    List<Long> before = batches();
    rig.run(300);
    assertThat(batches()).isEqualTo(before);

    fillAll(Level.FULL);
    rig.run(30);
    assertThat(batches()).isNotEqualTo(before);
  }

  private List<Long> batches() {
    return rig.disks.values().stream().map(disk -> disk.batches).toList();
  }

  @Test
  void aFullDiskTakesNoCopy() {
    fillAll(Level.LOW);
    rig.run(5);
    rig.kill(2);
    rig.disks.put(2, new MemoryDisk());
    rig.disk(2).space = Level.FULL;
    rig.start(2);
    rig.run(20);
    assertThat(rig.contents(2, 0)).isEmpty();

    fillAll(Level.LOW);
    rig.settle();
  }
}
