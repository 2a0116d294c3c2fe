package io.evenkeel.index.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SightingsTest {
  private static final int KEYS = 5_000;
  private static final int IN_SLOT = 400;

  /** Enough to spill twice, and to leave some in memory. */
  private static final int SLOTS = Sightings.MOST_BYTES / Integer.BYTES / IN_SLOT * 5 / 2;

  @Test
  void sightingsThatSpillComeBackByKeyAndInOrder(@TempDir Path folder) throws IOException {
    long[] expected = new long[KEYS];
    long[] found = new long[KEYS];
    var random = new SplittableRandom(1);
    Cancellation cancellation = new Cancellation();
    try (var sightings = new Sightings(KEYS, (long) SLOTS * IN_SLOT, folder.resolve("spill"))) {
      for (int slot = 0; slot < SLOTS; slot++) {
        for (int i = 0; i < IN_SLOT; i++) {
          int key = random.nextInt(1 + random.nextInt(KEYS));
          int hint = i % Detail.HINTS;
          sightings.add(key, slot, hint);
          expected[key] = digest(expected[key], slot, hint);
        }
        sightings.spillIfFull(cancellation);
      }
      int[] starts = new int[Sightings.KEYS_IN_PILE + 1];
      for (int pile = 0; pile < sightings.piles(); pile++) {
        long sorted = sightings.sort(pile, starts, cancellation);
        for (int place = 0; place < Sightings.KEYS_IN_PILE; place++) {
          int key = sightings.key(pile, place);
          for (int at = starts[place]; at < starts[place + 1]; at++) {
            int each = Memory.i32(sorted + 4L * at);
            found[key] = digest(found[key], Sightings.slot(each), Sightings.hint(each));
          }
        }
      }
    }
    assertThat(found).isEqualTo(expected);
    assertThat(folder).isEmptyDirectory();
  }

  private static long digest(long before, int slot, int hint) {
    return (31 * before + slot) * 37 + hint + 1;
  }
}
