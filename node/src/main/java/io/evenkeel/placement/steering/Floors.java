package io.evenkeel.placement.steering;

import io.evenkeel.schema.WordKeys;
import org.apache.lucene.util.NumericUtils;

/**
 * The mean from which a word that is not pinned is tracked. Each index has its own commonest words,
 * so this goes by {@linkplain WordKeys word space}.
 *
 * @param bySpace may stop short of spaces that have no words. It must not be changed
 */
public record Floors(float[] bySpace) {
  public static final Floors NONE = new Floors(new float[0]);

  /** A word is steered once some server has this part of a tracked word's least mean. */
  private static final float STEERED_PART = 0.75f;

  /** Finds them from the words' means, by slot. */
  public static Floors of(SteeredWords words, float[] means) {
    long[] keys = words.hashes();
    float[] bySpace = new float[WordKeys.spaceOf(keys[keys.length - 1]) + 1];
    for (int from = 1, to; from < keys.length; from = to) {
      to = SteeredWords.endOfSpace(keys, from);
      if (to - from >= WordTally.TRACKED_WORDS) {
        long[] ranked = new long[to - from];
        for (int slot = from; slot < to; slot++) {
          ranked[slot - from] = NumericUtils.floatToSortableInt(means[slot]);
        }
        bySpace[WordKeys.spaceOf(keys[from])] =
            NumericUtils.sortableIntToFloat((int) WordTally.ofRarestTracked(ranked));
      }
    }
    return new Floors(bySpace);
  }

  public float trackedFrom(long word) {
    int space = WordKeys.spaceOf(word);
    return Math.max(Means.FLOOR, space < bySpace.length ? bySpace[space] : 0);
  }

  /** The count on one server from which the word must be steered. */
  public int steeredFrom(long word) {
    return (int) (STEERED_PART * trackedFrom(word));
  }
}
