package io.evenkeel.store;

import static io.evenkeel.store.Disk.Table.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Syncs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeldSyncsTest {
  private static final Duration FOR_EVER = Duration.ofDays(1);
  private static final byte[] KEY = {1};

  @TempDir Path parent;
  private final List<Integer> durable = new CopyOnWriteArrayList<>();

  private Disk open() {
    Disk disk = RocksDisk.open(parent.resolve("records"));
    RecordStore.writeNow(disk, List.of());
    return disk;
  }

  private static List<Disk.Step> put(int value) {
    return List.of(new Disk.Step.Put(LOG, KEY, new byte[] {(byte) value}));
  }

  private void hold(Disk disk, int value) {
    disk.syncWithin(FOR_EVER, () -> put(value), () -> durable.add(value));
  }

  private static void write(Disk disk, List<Disk.Step> batch) {
    var visible = new CompletableFuture<Void>();
    disk.write(batch, () -> visible.complete(null));
    visible.join();
  }

  @Test
  void aLaterWriteFollowsAHeldBatchAndDoesNotHaveItReported() {
    try (Disk disk = open()) {
      hold(disk, 1);
      write(disk, List.of());
      assertThat(disk.get(LOG, KEY)).containsExactly(1);

      hold(disk, 2);
      write(disk, put(3));
      write(disk, List.of());
      assertThat(durable).isEmpty();

      RecordStore.writeNow(disk, List.of());
      assertThat(durable).containsExactly(1, 2);
      assertThat(disk.get(LOG, KEY)).as("no held batch is written twice").containsExactly(3);
    }
  }

  @Test
  void heldBatchesShareOneSyncAndAreReportedInOrder() throws Exception {
    try (Disk disk = open()) {
      List<Path> synced =
          Syncs.onAnyThreadDuring(
              () -> {
                for (int i = 0; i < 20; i++) {
                  hold(disk, i);
                  write(disk, List.of());
                }
                RecordStore.writeNow(disk, List.of());
                return null;
              });

      assertThat(synced).containsOnlyOnce(parent.resolve("records").resolve(SyncMark.NAME));
      assertThat(durable).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }
  }

  @Test
  void aBatchThatIsDueSoonerDoesNotWaitForAnEarlierOne() {
    try (Disk disk = open()) {
      hold(disk, 1);
      write(disk, List.of());
      var done = new CompletableFuture<Void>();
      disk.syncWithin(Duration.ofMillis(30), () -> put(2), () -> done.complete(null));
      done.join();

      assertThat(durable).containsExactly(1);
    }
  }

  @Test
  void closingSyncsWhatIsHeld() {
    try (Disk disk = open()) {
      hold(disk, 1);
    }

    assertThat(durable).containsExactly(1);
    try (Disk disk = open()) {
      assertThat(disk.get(LOG, KEY)).containsExactly(1);
    }
  }
}
