package io.evenkeel.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

/** It also fails if the build has stopped turning the checks on. */
class ExtentsTest {
  @Test
  void aVectorIsNotLoadedFromBeyondABlock() {
    try (Arena arena = Arena.ofConfined()) {
      long start = Extents.add(arena.allocate(1024).asSlice(0, 512), arena).address();
      Slots firstRun = Slots.range(0, Slots.RUN);
      var out = new Slots(Slots.RUN);
      out.setAnd(firstRun, start, -1);

      assertThat(out.count()).isEqualTo(Slots.RUN);
      assertThatThrownBy(() -> out.setAnd(firstRun, start + 8, 0)).hasMessageContaining("no block");
      assertThatThrownBy(() -> firstRun.addTo(out.words, start + 8))
          .hasMessageContaining("no block");
      assertThatThrownBy(() -> Vectors.places(start + 510, 'a')).hasMessageContaining("no block");
      assertThatThrownBy(() -> BoundVectors.addMapped(start + 260, 1, 1, new int[Slots.WORDS]))
          .hasMessageContaining("no block");
    }
  }

  @Test
  void onlyWhatLiesWhollyInALiveBlockCanBeTouched() {
    try (Arena outer = Arena.ofConfined()) {
      var memory = outer.allocate(64);
      long start = memory.address() + 16;
      try (Arena inner = Arena.ofConfined()) {
        var _ = Extents.add(memory.asSlice(16, 16), inner);
        Memory.put64(start + 8, 7);

        assertThat(Memory.i64(start + 8)).isEqualTo(7);
        assertThatThrownBy(() -> Memory.i64(start + 9)).hasMessageContaining("no block");
        assertThatThrownBy(() -> Memory.put8(start - 1, 0)).hasMessageContaining("no block");
      }
      assertThatThrownBy(() -> Memory.u8(start)).hasMessageContaining("no block");
    }
  }
}
