package io.evenkeel.placement.steering;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The steered words, and their mean counts per server. The array must not be changed.
 *
 * @param pinned the words that are tracked from a mean of {@link #FLOOR}, whatever their rank
 * @param aims those of the words that hold up writes or are over their limits
 */
public record Means(
    SteeredWords words, float[] bySlot, Floors floors, Set<Long> pinned, Map<Long, Aim> aims) {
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
    return new Means(words, bySlot, Floors.of(words, bySlot), pinned, Map.of());
  }

  public Means withAims(Map<Long, Aim> next) {
    return new Means(words, bySlot, floors, pinned, next);
  }

  /** The word's aim, if it has one. */
  public @Nullable Aim aimAt(int slot) {
    return aims.isEmpty() ? null : aims.get(words.hashes()[slot]);
  }
}
