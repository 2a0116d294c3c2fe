package io.evenkeel.placement.steering;

import java.util.Set;

/**
 * What a census found: the steered words, and their mean counts per server. The array must not be
 * changed.
 *
 * @param pinned the words that are tracked from a mean of {@link #FLOOR}, whatever their rank
 * @param unlevelable the words that no moves could keep within the promise, which hold up no write
 */
public record Means(
    SteeredWords words, float[] bySlot, Floors floors, Set<Long> pinned, Set<Long> unlevelable) {
  /** The smallest mean that can be held within the promise, and so the least of a tracked word. */
  public static final int FLOOR = 32;

  public static final Means NONE = of(SteeredWords.NONE, new float[1], Set.of());

  public Means {
    if (bySlot.length != words.size()) {
      throw new IllegalArgumentException(bySlot.length + " means for " + words.size() + " words");
    }
  }

  /** Works out from the means which words are tracked. */
  public static Means of(SteeredWords words, float[] bySlot, Set<Long> pinned) {
    return new Means(words, bySlot, Floors.of(words, bySlot), pinned, Set.of());
  }

  public Means withUnlevelable(Set<Long> stuck) {
    return new Means(words, bySlot, floors, pinned, stuck);
  }
}
