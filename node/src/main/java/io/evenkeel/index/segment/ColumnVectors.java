package io.evenkeel.index.segment;

import static java.nio.ByteOrder.nativeOrder;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static jdk.incubator.vector.VectorOperators.ZERO_EXTEND_S2I;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;

/** As {@link Vectors}, for the loops over columns and counts. */
public final class ColumnVectors {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** The words of a bitmap that one vector holds. */
  public static final int WORDS_AT_ONCE = LONGS.length();

  /** Lengths of arrays of counts are multiples of this. */
  public static final int COUNTS_AT_ONCE = INTS.length();

  /** Whether the processor moves a vector's chosen lanes together in one step. */
  public static final boolean PACKS = INTS.vectorBitSize() >= 512;

  private static final VectorSpecies<Short> HALVES =
      VectorSpecies.of(short.class, VectorShape.forBitSize(Math.max(64, INTS.vectorBitSize() / 2)));
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final Class<? extends FloatVector> FLOAT_VECTOR =
      FloatVector.zero(FLOATS).getClass();
  private static final Class<? extends LongVector> LONG_VECTOR = LongVector.zero(LONGS).getClass();
  private static final Class<? extends IntVector> INT_VECTOR = IntVector.zero(INTS).getClass();
  private static final int QUARTER_TURN = 1 << 30;
  private static final float RADIANS = (float) Boxes.RADIANS;

  /**
   * The series of sin(x) / x in x squared, from its far end. It is a float's worth to 90 degrees.
   */
  private static final float[] SINE = {
    -1f / 39_916_800, 1f / 362_880, -1f / 5_040, 1f / 120, -1f / 6, 1
  };

  /** With four ints to a vector the processor may lack AVX, and Java then imitates masks. */
  static final boolean NARROW = INTS.length() == 4;

  /** Whether the processor multiplies and adds in one step. */
  private static final boolean FUSES = Constants.HAS_FAST_VECTOR_FMA;

  private static final int[] FOUR_BITS = {1, 2, 4, 8};

  private ColumnVectors() {}

  /**
   * A bit for each of 64 points whose angle from a place has a haversine below a limit. The bits
   * for a second limit go in {@code second[0]}.
   *
   * @param angles their latitudes and then their longitudes, in the units of {@link Boxes}
   * @param wanted the points to measure. The bits of others may be anything
   * @param cosine of the place's latitude
   */
  public static long nearer(
      int[] angles,
      long wanted,
      int north,
      int east,
      float cosine,
      float limit,
      float secondLimit,
      long[] second) {
    long found = 0;
    long secondFound = 0;
    for (long left = wanted; left != 0; ) {
      int i = Slots.lowest(left) & -FLOATS.length();
      left &= -2L << (i + FLOATS.length() - 1);
      var norths = IntVector.fromArray(INTS, angles, i);
      var easts = IntVector.fromArray(INTS, angles, Slots.WORDS + i);
      // Half of each difference, and the angle from the pole.
      var up = ((FloatVector) norths.sub(north).convert(I2F, 0)).mul(RADIANS / 2);
      var across = ((FloatVector) easts.sub(east).convert(I2F, 0)).mul(RADIANS / 2);
      var down = ((FloatVector) norths.abs().sub(QUARTER_TURN).convert(I2F, 0)).mul(-RADIANS);
      var upSine = FloatVector.broadcast(FLOATS, SINE[0]);
      var acrossSine = upSine;
      var downSine = upSine;
      for (int term = 1; term < 6; term++) {
        var next = FloatVector.broadcast(FLOATS, SINE[term]);
        upSine =
            FUSES
                ? FLOAT_VECTOR.cast(upSine).fma(up.mul(up), next)
                : FLOAT_VECTOR.cast(upSine).mul(up.mul(up)).add(next);
        acrossSine =
            FUSES
                ? FLOAT_VECTOR.cast(acrossSine).fma(across.mul(across), next)
                : FLOAT_VECTOR.cast(acrossSine).mul(across.mul(across)).add(next);
        downSine =
            FUSES
                ? FLOAT_VECTOR.cast(downSine).fma(down.mul(down), next)
                : FLOAT_VECTOR.cast(downSine).mul(down.mul(down)).add(next);
      }
      upSine = FLOAT_VECTOR.cast(upSine).mul(up);
      acrossSine = FLOAT_VECTOR.cast(acrossSine).mul(across);
      var haversine =
          FLOAT_VECTOR
              .cast(downSine)
              .mul(down)
              .mul(cosine)
              .mul(FLOAT_VECTOR.cast(acrossSine).mul(acrossSine))
              .add(FLOAT_VECTOR.cast(upSine).mul(upSine));
      if (NARROW) {
        var bits = IntVector.fromArray(INTS, FOUR_BITS, 0);
        found |=
            (long)
                    haversine
                        .sub(limit)
                        .reinterpretAsInts()
                        .lanewise(ASHR, 31)
                        .and(bits)
                        .reduceLanes(OR)
                << i;
        secondFound |=
            (long)
                    haversine
                        .sub(secondLimit)
                        .reinterpretAsInts()
                        .lanewise(ASHR, 31)
                        .and(bits)
                        .reduceLanes(OR)
                << i;
      } else {
        found |= haversine.lt(limit).toLong() << i;
        secondFound |= haversine.lt(secondLimit).toLong() << i;
      }
    }
    second[0] = secondFound;
    return found;
  }

  /**
   * Counts the slots of a set that have each of the eight values from {@code first}.
   *
   * @param starts where each of the set's vectors that are in use starts
   * @param planes for each vector of slots, a vector for each of {@code bits} bits, three at least
   */
  static void countEight(
      long[] set, int[] starts, int vectors, long[] planes, int bits, int first, int[] out) {
    // Each sum is named for the low bits that its slots must have. Other low bits may be anything.
    var any = LongVector.zero(LONGS);
    var has1 = any;
    var has2 = any;
    var has3 = any;
    var has4 = any;
    var has5 = any;
    var has6 = any;
    var has7 = any;
    for (int i = 0; i < vectors; i++) {
      int at = starts[i] * bits;
      var slots = LongVector.fromArray(LONGS, set, starts[i]);
      for (int bit = 3; bit < bits; bit++) {
        slots =
            LongVector.fromArray(LONGS, planes, at + bit * WORDS_AT_ONCE)
                .lanewise(XOR, ((first >>> bit) & 1) - 1L)
                .and(LONG_VECTOR.cast(slots));
      }
      slots = LONG_VECTOR.cast(slots);
      var fours = LongVector.fromArray(LONGS, planes, at + 2 * WORDS_AT_ONCE);
      var ones = LongVector.fromArray(LONGS, planes, at).and(slots);
      var twos = LongVector.fromArray(LONGS, planes, at + WORDS_AT_ONCE).and(slots);
      var threes = ones.and(twos);
      any = LONG_VECTOR.cast(any).add(slots.lanewise(BIT_COUNT));
      has1 = LONG_VECTOR.cast(has1).add(ones.lanewise(BIT_COUNT));
      has2 = LONG_VECTOR.cast(has2).add(twos.lanewise(BIT_COUNT));
      has3 = LONG_VECTOR.cast(has3).add(threes.lanewise(BIT_COUNT));
      has4 = LONG_VECTOR.cast(has4).add(slots.and(fours).lanewise(BIT_COUNT));
      has5 = LONG_VECTOR.cast(has5).add(ones.and(fours).lanewise(BIT_COUNT));
      has6 = LONG_VECTOR.cast(has6).add(twos.and(fours).lanewise(BIT_COUNT));
      has7 = LONG_VECTOR.cast(has7).add(threes.and(fours).lanewise(BIT_COUNT));
    }
    // Two sums share a long. Taking away those that have a further bit leaves the exact counts.
    long last = LONG_VECTOR.cast(has7).lanewise(LSHL, 32).add(has6).reduceLanes(ADD);
    long third = LONG_VECTOR.cast(has5).lanewise(LSHL, 32).add(has4).reduceLanes(ADD) - last;
    long second = LONG_VECTOR.cast(has3).lanewise(LSHL, 32).add(has2).reduceLanes(ADD) - last;
    split(
        LONG_VECTOR.cast(has1).lanewise(LSHL, 32).add(any).reduceLanes(ADD) - second - third - last,
        out,
        first);
    split(second, out, first + 2);
    split(third, out, first + 4);
    split(last, out, first + 6);
  }

  /**
   * Writes the 16-bit values that a column at an address has for a set's slots in one run, and
   * counts them. It reads whole words' values, and writes up to a vector past its result. It is
   * quick only if {@link #PACKS}.
   */
  public static int pack(long column, Slots set, int run, int[] out) {
    int end = 0;
    for (long words = set.summaries[run]; words != 0; words &= words - 1) {
      int word = (run << 6) + Slots.lowest(words);
      long slots = set.words[word];
      for (int i = 0; i < Long.SIZE; i += INTS.length()) {
        long some = (slots >>> i) & ((1L << INTS.length()) - 1);
        var values =
            ShortVector.fromMemorySegment(
                HALVES,
                MEMORY,
                Memory.checked(column + 2L * ((word << 6) + i), HALVES.vectorByteSize()),
                nativeOrder());
        ((IntVector) values.convertShape(ZERO_EXTEND_S2I, INTS, 0))
            .compress(VectorMask.fromLong(INTS, some))
            .intoArray(out, end);
        end += Long.bitCount(some);
      }
    }
    return end;
  }

  private static void split(long oddAndBoth, int[] out, int even) {
    out[even + 1] = (int) (oddAndBoth >>> 32);
    out[even] = (int) oddAndBoth - out[even + 1];
  }

  /**
   * Adds a row of counts to the row at the array's start, zeroes it, and returns its sum. Its
   * length is a power of two.
   */
  public static int foldRow(int[] counts, int row, int length) {
    if (length < COUNTS_AT_ONCE) {
      int sum = 0;
      for (int i = 0; i < length; i++) {
        sum += counts[row + i];
        counts[i] += counts[row + i];
        counts[row + i] = 0;
      }
      return sum;
    }
    var sum = IntVector.zero(INTS);
    for (int i = 0; i < length; i += COUNTS_AT_ONCE) {
      var some = IntVector.fromArray(INTS, counts, row + i);
      some.add(IntVector.fromArray(INTS, counts, i)).intoArray(counts, i);
      IntVector.zero(INTS).intoArray(counts, row + i);
      sum = INT_VECTOR.cast(sum).add(some);
    }
    return INT_VECTOR.cast(sum).reduceLanes(ADD);
  }

  /** A bit for each of 64 counts that is above the floor. */
  public static long above(int[] counts, int at, int floor) {
    long found = 0;
    for (int i = 0; i < Long.SIZE; i += NARROW ? 1 : COUNTS_AT_ONCE) {
      found |=
          NARROW
              ? ((long) floor - counts[at + i]) >>> 63 << i
              : IntVector.fromArray(INTS, counts, at + i).compare(GT, floor).toLong() << i;
    }
    return found;
  }

  /** How many of the first counts are above the floor. None is negative. */
  public static int countAbove(int[] counts, int length, int floor) {
    var floors = IntVector.broadcast(INTS, floor);
    var found = IntVector.zero(INTS);
    for (int i = 0; i < length; i += COUNTS_AT_ONCE) {
      found =
          INT_VECTOR
              .cast(found)
              .add(floors.sub(IntVector.fromArray(INTS, counts, i)).lanewise(LSHR, 31));
    }
    return INT_VECTOR.cast(found).reduceLanes(ADD);
  }

  /**
   * Takes the first counts as rows as long as {@code out}, writes the largest in each column, and
   * returns the sum of all.
   */
  public static int largestByColumn(int[] counts, int length, int[] out) {
    var sum = IntVector.zero(INTS);
    for (int column = 0; column < out.length; column += COUNTS_AT_ONCE) {
      var largest = IntVector.zero(INTS);
      for (int at = column; at < length; at += out.length) {
        var some = IntVector.fromArray(INTS, counts, at);
        largest = INT_VECTOR.cast(largest).max(some);
        sum = INT_VECTOR.cast(sum).add(some);
      }
      INT_VECTOR.cast(largest).intoArray(out, column);
    }
    return INT_VECTOR.cast(sum).reduceLanes(ADD);
  }
}
