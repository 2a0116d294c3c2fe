package io.evenkeel.schema.value;

/** How two vectors give a score, by the formulas of OpenSearch's k-NN plugin. */
public enum VectorSpace {
  L2,
  COSINESIMIL,
  INNERPRODUCT;

  /** The score at a distance: that is its square, one less the cosine, or minus the product. */
  public double score(double distance) {
    return switch (this) {
      case L2 -> 1 / (1 + Math.max(0, distance));
      case COSINESIMIL -> Math.clamp(1 - distance / 2, 0, 1);
      case INNERPRODUCT -> distance >= 0 ? 1 / (1 + distance) : 1 - distance;
    };
  }

  /** The distance between two vectors of those lengths. It falls as their dot product rises. */
  public double distance(double product, double length, double otherLength) {
    return switch (this) {
      case L2 -> length * length + otherLength * otherLength - 2 * product;
      case COSINESIMIL -> 1 - product / (length * otherLength);
      case INNERPRODUCT -> -product;
    };
  }

  /**
   * A score that only puts distances in order. It tells small ones apart as well as large ones,
   * where {@link #score} rounds all small ones to the same float.
   */
  public float rank(double distance) {
    // The bits of positive floats have the same order as the floats.
    int most = Float.floatToIntBits(Float.MAX_VALUE);
    int size = Math.min(most, Float.floatToIntBits((float) Math.abs(distance)));
    int signed = distance < 0 ? -size : size;
    return Float.intBitsToFloat(
        this == INNERPRODUCT ? most / 2 - signed / 2 : most - Math.max(0, signed));
  }
}
