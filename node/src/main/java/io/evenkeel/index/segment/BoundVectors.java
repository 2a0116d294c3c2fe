package io.evenkeel.index.segment;

import static io.evenkeel.index.segment.Slots.WORDS;
import static java.nio.ByteOrder.nativeOrder;
import static jdk.incubator.vector.VectorOperators.GE;

import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The passes over block maxima, under the rules of {@link Vectors}. They work on <em>bounds</em>:
 * an int for each word of some runs, which no score in that word exceeds, on a scale of the
 * caller's. The bound of a word that is out of the running is negative.
 */
public final class BoundVectors {
  /** What is added to a bound must stay below this. */
  public static final int MOST = 1 << 30;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final Class<? extends IntVector> INT_VECTOR = IntVector.zero(INTS).getClass();
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int[] LANE_BITS = IntStream.range(0, LANES).map(i -> 1 << i).toArray();

  private static final boolean NARROW = ColumnVectors.NARROW;

  private BoundVectors() {}

  /** Gives the words of a set one bound, and rules out the other words of its runs. */
  public static void start(Slots set, int bound, int[] bounds) {
    var laneBits = IntVector.fromArray(INTS, LANE_BITS, 0);
    for (long left = set.runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long unused = ~set.summaries[run];
      for (int i = 0; i < WORDS; i += LANES) {
        laneBits
            .and((int) (unused >>> i))
            .neg()
            .and(-MOST)
            .add(bound)
            .intoArray(bounds, (run << 6) + i);
      }
    }
  }

  /** Adds the weight times the low byte of each word's int at an address. */
  public static void addMapped(long peaks, int weight, long runs, int[] bounds) {
    for (long left = runs; left != 0; left &= left - 1) {
      int first = Slots.lowest(left) << 6;
      for (int i = 0; i < WORDS; i += LANES) {
        IntVector.fromMemorySegment(
                INTS, MEMORY, Memory.checked(peaks + 4L * (first + i), 4 * LANES), nativeOrder())
            .and(0xFF)
            .mul(weight)
            .add(IntVector.fromArray(INTS, bounds, first + i))
            .intoArray(bounds, first + i);
      }
    }
  }

  /** Adds the weight times each word's peak. */
  public static void add(int[] peaks, int weight, long runs, int[] bounds) {
    for (long left = runs; left != 0; left &= left - 1) {
      int first = Slots.lowest(left) << 6;
      for (int i = 0; i < WORDS; i += LANES) {
        IntVector.fromArray(INTS, peaks, first + i)
            .mul(weight)
            .add(IntVector.fromArray(INTS, bounds, first + i))
            .intoArray(bounds, first + i);
      }
    }
  }

  public static void zero(int[] peaks, long runs) {
    for (long left = runs; left != 0; left &= left - 1) {
      int first = Slots.lowest(left) << 6;
      for (int i = 0; i < WORDS; i += LANES) {
        IntVector.zero(INTS).intoArray(peaks, first + i);
      }
    }
  }

  /**
   * A bound of at least {@code floor} that about so many words reach, or the floor if few more
   * reach that. It looks only at the highest bound at each of a run's 64 places, which it leaves in
   * {@code highest}.
   */
  public static int cut(
      int[] bounds, long runs, int wanted, int floor, int ceiling, int[] highest) {
    for (int i = 0; i < WORDS; i += LANES) {
      var most = IntVector.broadcast(INTS, -1);
      for (long left = runs; left != 0; left &= left - 1) {
        most =
            INT_VECTOR
                .cast(most)
                .max(IntVector.fromArray(INTS, bounds, (Slots.lowest(left) << 6) + i));
      }
      INT_VECTOR.cast(most).intoArray(highest, i);
    }
    int cut = floor;
    for (int halvings = 1; halvings <= 9; halvings++) {
      int step = Math.max(0, ceiling - floor) >> halvings;
      int reaching = 0;
      for (int i = 0; i < WORDS; i += NARROW ? 1 : LANES) {
        reaching +=
            NARROW
                ? ~(highest[i] - cut - step) >>> 31
                : IntVector.fromArray(INTS, highest, i).compare(GE, cut + step).trueCount();
      }
      cut += step & (wanted - 1 - reaching) >> 31;
    }
    return cut;
  }

  /**
   * Writes a summary, for each run, of the words whose bounds are from {@code least} up to {@code
   * limit}, and returns the runs that have any.
   */
  public static long between(int[] bounds, long runs, int least, int limit, long[] summaries) {
    long used = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      long summary = 0;
      for (int i = 0; NARROW && i < WORDS; i++) {
        int bound = bounds[(run << 6) + i];
        summary |= (long) (~((bound - least) | (~bound + limit)) >>> 31) << i;
      }
      for (int i = 0; !NARROW && i < WORDS; i += LANES) {
        var some = IntVector.fromArray(INTS, bounds, (run << 6) + i);
        summary |= some.sub(least).or(some.not().add(limit)).compare(GE, 0).toLong() << i;
      }
      summaries[run] = summary;
      used |= Slots.bit(summary, run);
    }
    return used;
  }
}
