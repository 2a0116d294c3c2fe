package io.evenkeel.placement.steering;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The steered words, and their mean counts per server. The array must not be changed.
 *
 * @param pinned the words that are tracked from a mean of {@link #FLOOR}, whatever their rank
 * @param aims those of the words that hold up writes or are over their limits
 * @param rising words that are not tracked yet, and that moves level as if they were
 */
public record Means(
    SteeredWords words,
    float[] bySlot,
    Floors floors,
    Set<Long> pinned,
    Map<Long, Aim> aims,
    List<Long> rising,
    Waivers waivers) {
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
    return new Means(
        words, bySlot, Floors.of(words, bySlot), pinned, Map.of(), List.of(), Waivers.NONE);
  }

  public Means withAims(Map<Long, Aim> next) {
    return new Means(words, bySlot, floors, pinned, next, rising, waivers);
  }

  public Means withRising(List<Long> next) {
    return new Means(words, bySlot, floors, pinned, aims, next, waivers);
  }

  public Means withWaivers(Waivers next) {
    return new Means(words, bySlot, floors, pinned, aims, rising, next);
  }

  /** Whether a word that is stuck in both has another cap, which only writes can bring about. */
  public boolean stuckCapsDifferFrom(Means earlier) {
    return aims.entrySet().stream()
        .anyMatch(
            now ->
                earlier.aims.getOrDefault(now.getKey(), now.getValue()).cap()
                    != now.getValue().cap());
  }

  public boolean forcesMoves() {
    return aims.values().stream().anyMatch(Aim::forcesMoves);
  }

  /** The word's aim, if it has one. */
  public @Nullable Aim aimAt(int slot) {
    return aims.isEmpty() ? null : aims.get(words.hashes()[slot]);
  }
}
