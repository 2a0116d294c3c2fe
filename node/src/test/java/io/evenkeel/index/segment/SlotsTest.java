package io.evenkeel.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Seeds;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SlotsTest {
  private static final int RUNS = 9;
  private static final int SLOTS = RUNS * Slots.RUN;

  /** Empty, sparse and crowded runs meet in every way, and the result may be either operand. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void setsAgreeWithPlainBitSets(long seed) {
    var random = new Random(seed);
    for (int round = 0; round < 300; round++) {
      BitSet first = some(random);
      BitSet second = some(random);
      Slots a = slots(first, random);
      Slots b = slots(second, random);
      Slots out = random.nextBoolean() ? a : random.nextBoolean() ? b : slots(some(random), random);
      BiConsumer<BitSet, BitSet> plain;
      switch (random.nextInt(3)) {
        case 0 -> {
          out.setAnd(a, b);
          plain = BitSet::and;
        }
        case 1 -> {
          out.setAndNot(a, b);
          plain = BitSet::andNot;
        }
        default -> {
          out.setOr(a, b);
          plain = BitSet::or;
        }
      }
      plain.accept(first, second);
      assertSame(out, first);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource(Seeds.SOURCE)
  void bitmapsInMemoryAgreeWithPlainBitSets(long seed) {
    var random = new Random(seed);
    for (int round = 0; round < 300; round++) {
      try (Arena arena = Arena.ofConfined()) {
        BitSet expected = some(random);
        BitSet first = some(random);
        BitSet second = some(random);
        Slots in = slots(expected, random);
        Slots out = random.nextBoolean() ? in : slots(some(random), random);
        switch (random.nextInt(3)) {
          case 0 -> {
            out.setAnd(in, bitmap(first, arena), 0);
            expected.and(first);
          }
          case 1 -> {
            out.setAnd(in, bitmap(first, arena), -1);
            expected.andNot(first);
          }
          default -> {
            out.setAndBoth(in, bitmap(first, arena), bitmap(second, arena));
            expected.and(first);
            expected.and(second);
          }
        }
        assertSame(out, expected);
      }
    }
  }

  private static BitSet some(Random random) {
    var set = new BitSet();
    for (int run = 0; run < RUNS; run++) {
      for (int left = (int) Math.pow(4 * Slots.RUN, random.nextDouble()) - 1; left > 0; left--) {
        set.set(run * Slots.RUN + random.nextInt(Slots.RUN));
      }
    }
    return set;
  }

  /** Its unused runs hold rubbish, as those of a reused set do. */
  private static Slots slots(BitSet plain, Random random) {
    var set = new Slots(SLOTS);
    Arrays.setAll(set.words, _ -> random.nextLong());
    Arrays.setAll(set.summaries, _ -> random.nextLong());
    plain.stream().forEach(slot -> set.add(slot >>> 6, 1L << slot));
    return set;
  }

  private static long bitmap(BitSet plain, Arena arena) {
    MemorySegment words =
        arena.allocateFrom(JAVA_LONG, Arrays.copyOf(plain.toLongArray(), RUNS * Slots.WORDS));
    return Extents.add(words, arena).address();
  }

  private static void assertSame(Slots set, BitSet expected) {
    long[] words = Arrays.copyOf(expected.toLongArray(), RUNS * Slots.WORDS);
    assertThat(set.count()).isEqualTo(expected.cardinality());
    for (int run = 0; run < RUNS; run++) {
      long summary = Vectors.summary(words, run << 6);
      assertThat(set.summary(run)).isEqualTo(summary);
      assertThat(set.runs & 1L << run).isEqualTo(Slots.bit(summary, run));
      if (summary != 0) {
        assertThat(Arrays.copyOfRange(set.words, run << 6, (run + 1) << 6))
            .isEqualTo(Arrays.copyOfRange(words, run << 6, (run + 1) << 6));
      }
    }
  }
}
