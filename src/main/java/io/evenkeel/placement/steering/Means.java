package io.evenkeel.placement.steering;

import java.util.Arrays;
import java.util.Set;

/**
 * What a census found: the steered words, and their mean counts per server. The array must not be
 * changed.
 *
 * @param trackedFrom the mean from which a word that is not pinned is tracked
 * @param pinned the words that are tracked from a mean of {@link #FLOOR}, whatever their rank
 * @param unlevelable the words that no moves could keep within the promise, which hold up no write
 */
public record Means(
    SteeredWords words,
    float[] bySlot,
    float trackedFrom,
    Set<Long> pinned,
    Set<Long> unlevelable) {
  /** The most that a server may have of a tracked word, as a multiple of the word's mean. */
  public static final double PROMISE = 1.3;

  /** The smallest mean that can be held within the promise, and so the least of a tracked word. */
  public static final int FLOOR = 32;

  public static final Means NONE = of(SteeredWords.NONE, new float[1], Set.of());

  /** A word is steered once some server has this part of a tracked word's least mean. */
  private static final float STEERED_PART = 0.75f;

  public Means {
    if (bySlot.length != words.size()) {
      throw new IllegalArgumentException(bySlot.length + " means for " + words.size() + " words");
    }
  }

  /** Works out from the means which words are tracked. */
  public static Means of(SteeredWords words, float[] bySlot, Set<Long> pinned) {
    float rarest = 0;
    if (bySlot.length > Tally.TRACKED_WORDS) {
      float[] sorted = Arrays.copyOfRange(bySlot, 1, bySlot.length);
      Arrays.sort(sorted);
      rarest = sorted[sorted.length - Tally.TRACKED_WORDS];
    }
    return new Means(words, bySlot, Math.max(FLOOR, rarest), pinned, Set.of());
  }

  public Means withUnlevelable(Set<Long> stuck) {
    return new Means(words, bySlot, trackedFrom, pinned, stuck);
  }

  /** The count on one server from which a word must be steered. */
  public int steeredFrom() {
    return (int) (STEERED_PART * trackedFrom);
  }
}
