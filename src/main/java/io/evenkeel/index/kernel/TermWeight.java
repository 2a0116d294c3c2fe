package io.evenkeel.index.kernel;

import io.evenkeel.query.plan.Bm25;

/** How one search scores one term. */
record TermWeight(float weight, float averageLength, byte[] norms, float[] factorByNorm) {
  /** For a term that is only matched. */
  static final TermWeight NONE = new TermWeight(0, 1, new byte[0], new float[0]);

  static TermWeight of(float weight, float averageLength, Lengths lengths) {
    return new TermWeight(
        weight, averageLength, lengths.norms(), lengths.factors(averageLength).byNorm());
  }

  float lengthFactor(int slot) {
    return factorByNorm[norms[slot] & 0xFF];
  }

  /** Turns frequencies times length factors into scores, in place. */
  void saturate(float[] products, int size) {
    for (int i = 0; i < size; i++) {
      products[i] = Bm25.score(weight, products[i], 1);
    }
  }
}
