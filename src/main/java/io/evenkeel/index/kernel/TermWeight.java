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

  /** Turns the frequencies of a batch into scores, in place. */
  void score(Batch batch, float[] frequencies) {
    for (int i = 0; i < batch.size; i++) {
      frequencies[i] *= lengthFactor(batch.slots[i]);
    }
    saturate(frequencies, batch.size);
  }

  /** The score of a frequency times a length factor. */
  float saturate(float product) {
    return Bm25.score(weight, product, 1);
  }

  void saturate(float[] products, int size) {
    for (int i = 0; i < size; i++) {
      products[i] = saturate(products[i]);
    }
  }
}
