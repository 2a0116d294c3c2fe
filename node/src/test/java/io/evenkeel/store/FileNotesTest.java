package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileNotesTest {
  private static final String LABEL = "0123456789ab";
  private static final Ranges TWO = Ranges.equal(2);
  private static final Ranges FOUR = TWO.atDepth(1);

  private final SimWorld world = new SimWorld(1);
  private final RecordStore store =
      new RecordStore(new MemoryDisk().mount(world.boot(new Address("server", 1))), "cluster");

  @Test
  void aNoteOutlastsASplitAndEndsWithItsCopy() {
    var _ = store.fileNotes.note(LABEL, 7, List.of(0), TWO);
    assertThat(stored(FOUR)).containsExactly(7L, 0L, 7L, 0L);

    var _ = store.fileNotes.note(LABEL, 9, List.of(0), FOUR);
    assertThat(stored(FOUR)).containsExactly(9L, 0L, 7L, 0L);

    store.drop(2, () -> {});
    assertThat(stored(FOUR)).containsExactly(9L, 0L, 0L, 0L);
  }

  @Test
  void aNoteOfTheLevelBeforeCountsForEveryGroupThatHasNotBeenReplaced() {
    var _ = store.fileNotes.note(LABEL, 5);
    var _ = store.fileNotes.note(LABEL, 7, List.of(0), TWO);
    assertThat(stored(TWO)).containsExactly(7L, 5L);

    store.drop(1, () -> {});
    assertThat(stored(TWO)).containsExactly(7L, 0L);
  }

  private List<Long> stored(Ranges ranges) {
    world.runFor(Duration.ofSeconds(1));
    var read = new FileNotes(store);
    return IntStream.range(0, ranges.count())
        .mapToObj(group -> read.millis(LABEL, group, ranges))
        .toList();
  }
}
