package io.evenkeel.index.segment;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.OR;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The pass over {@link Boxes}, under the rules of {@link Vectors}. */
public final class BoxVectors {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int[] FOUR_BITS = {1, 2, 4, 8};

  /**
   * A bound on the haversine of a box's angle from a place, which takes no sines. For differences
   * in the units of boxes, it is {@code up * Δnorth² + (across - narrowing * Δnorth) * Δeast²}.
   *
   * @param side -1 for its least value in the box, and 1 for its greatest
   */
  public record Bound(
      int north, int east, int side, float up, float across, float narrowing, float limit) {}

  private BoxVectors() {}

  /** Those of the wanted boxes, of the block at an index, for which a bound is below its limit. */
  public static long below(Bound bound, int[] boxes, int at, long wanted) {
    float side = bound.side;
    long found = 0;
    for (long left = wanted; left != 0; ) {
      int i = Slots.lowest(left) & -INTS.length();
      left &= -2L << (i + INTS.length() - 1);
      var norths = IntVector.fromArray(INTS, boxes, at + i);
      var easts = IntVector.fromArray(INTS, boxes, at + Slots.WORDS + i);
      var height =
          norths
              .and(Boxes.REACH_MASK)
              .lanewise(LSHL, Boxes.REACH_SHIFT)
              .add(Boxes.LEAST_REACH)
              .reinterpretAsFloats()
              .mul(side);
      var width =
          easts
              .and(Boxes.REACH_MASK)
              .lanewise(LSHL, Boxes.REACH_SHIFT)
              .add(Boxes.LEAST_REACH)
              .reinterpretAsFloats()
              .mul(side);
      var rise = (FloatVector) norths.sub(bound.north).convert(I2F, 0);
      var weight =
          height.mul(Math.abs(bound.narrowing)).sub(rise.mul(bound.narrowing)).add(bound.across);
      var up = rise.abs().add(height);
      var across = ((FloatVector) easts.sub(bound.east).convert(I2F, 0)).abs().add(width);
      // Their bits are quicker to clamp.
      weight = weight.reinterpretAsInts().max(0).reinterpretAsFloats();
      up = up.reinterpretAsInts().max(0).reinterpretAsFloats();
      across = across.reinterpretAsInts().max(0).reinterpretAsFloats();
      var value = up.mul(up).mul(bound.up).add(across.mul(across).mul(weight));
      long below =
          ColumnVectors.NARROW
              ? value
                  .sub(bound.limit)
                  .reinterpretAsInts()
                  .lanewise(ASHR, 31)
                  .and(IntVector.fromArray(INTS, FOUR_BITS, 0))
                  .reduceLanes(OR)
              : value.lt(bound.limit).toLong();
      found |= below << i;
    }
    return found & wanted;
  }
}
