package io.evenkeel.query.plan;

import org.apache.lucene.util.SmallFloat;

/** BM25 with OpenSearch's default parameters, in the same float arithmetic as Lucene's. */
public final class Bm25 {
  public static final float K1 = 1.2f;
  public static final float B = 0.75f;

  private Bm25() {}

  /** The idf of a term found in {@code docFreq} of {@code docCount} listings. */
  public static float idf(long docFreq, long docCount) {
    return (float) Math.log(1 + (docCount - docFreq + 0.5d) / (docFreq + 0.5d));
  }

  /** The part of a score that depends only on a field's length, given as Lucene's norm. */
  public static float lengthFactor(byte norm, float averageLength) {
    return 1f / (K1 * ((1 - B) + B * SmallFloat.byte4ToInt(norm) / averageLength));
  }

  /** The score of a term that occurs {@code frequency} times. */
  public static float score(float weight, float frequency, float lengthFactor) {
    return weight - weight / (1f + frequency * lengthFactor);
  }
}
