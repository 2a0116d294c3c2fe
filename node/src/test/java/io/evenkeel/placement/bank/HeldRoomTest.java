package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares it with a plain count of each word. */
class HeldRoomTest {
  private final HeldRoom room = new HeldRoom();
  private final Map<Long, Integer> expected = new HashMap<>();
  private final List<long[]> held = new ArrayList<>();
  private SteeredWords list = SteeredWords.NONE;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void boundsAreNeverLowAndExactFiguresAreExact(long seed) {
    var random = new SplittableRandom(seed);
    // Ten at a time share a counter.
    long[] words =
        LongStream.range(0, 300)
            .map(i -> WordKeys.of((int) i % 3, (i << 40) | ((i / 10) << 8)))
            .toArray();

    for (int step = 0; step < 5_000; step++) {
      long word = words[random.nextInt(words.length)];
      int choice = random.nextInt(100);
      if (choice < 42 || held.isEmpty()) {
        hold(some(words, random));
      } else if (choice < 45) {
        hold(held.get(random.nextInt(held.size())));
      } else if (choice < 95) {
        release(held.remove(random.nextInt(held.size())));
      } else if (choice < 98) {
        assertThat(room.get(word, list.slotOf(word))).isEqualTo(expected.getOrDefault(word, 0));
      } else if (choice < 99) {
        list = SteeredWords.NONE.revised(some(words, random), new long[0]);
        room.relist(list);
      } else {
        assertUnlistedAreExact();
      }
      assertThat(room.atMost(word, list.slotOf(word)))
          .isGreaterThanOrEqualTo(expected.getOrDefault(word, 0));
    }
  }

  private static long[] some(long[] words, SplittableRandom random) {
    return Arrays.stream(words).filter(_ -> random.nextInt(5) == 0).toArray();
  }

  private void hold(long[] words) {
    room.hold(words);
    held.add(words);
    Arrays.stream(words).forEach(word -> expected.merge(word, 1, Integer::sum));
  }

  private void release(long[] words) {
    room.release(words);
    Arrays.stream(words).forEach(word -> expected.merge(word, -1, Integer::sum));
  }

  private void assertUnlistedAreExact() {
    Map<Long, Integer> unlisted = new HashMap<>(expected);
    unlisted.entrySet().removeIf(each -> each.getValue() == 0 || list.slotOf(each.getKey()) >= 0);
    Map<Long, Integer> found = new HashMap<>();
    room.forEachUnlisted(_ -> false, found::put);
    assertThat(found).isEqualTo(unlisted);
  }
}
