package io.evenkeel.placement;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/** The steered words with their mean counts per server. Immutable. */
public final class Means {
  /** The smallest mean that can be held within 1.3x, and the least that a load is divided by. */
  public static final int FLOOR = 32;

  /**
   * A word that is not tracked is allowed this part of its distance from being so. It is then level
   * by the time it carries a promise, and until then leaves the rule's attention to the words that
   * do.
   */
  private static final float SLACK = 0.25f;

  /** Placement leaves the rarest tracked words up to about this many listings over their means. */
  private static final float USUAL_EXCESS = 10;

  private static final float LEAST_HOT = 0.15f;
  static final float MOST_HOT = 0.27f;

  /** With few words past the floor the rule does better, and moves can start further from 1.3x. */
  private static final float MOST_HOT_WITH_NO_WORDS = 0.21f;

  private static final float MANY_WORDS = 1_500;

  public static final Means NONE = new Means(SteeredWords.NONE, new float[1], Set.of());

  private final SteeredWords words;
  final float[] mean;
  final int[] rounded;

  /** The count at which a word's load is zero: its mean, with slack while it is not tracked. */
  final float[] level;

  /** How much one listing adds to a load. */
  final float[] step;

  /**
   * The load from which a word is moved. The rule steers only a listing's worst word, so all words
   * drift up to the load of the rarest, and moves below that only trade one excess for another.
   */
  final float hot;

  /** Worst loads this close are a tie: one listing of the rarest tracked word. */
  final float tie;

  /** The highest count that is not hot. */
  final int[] coolUpTo;

  public Means(SteeredWords words, float[] mean, Set<Long> pinned) {
    if (mean.length != words.size()) {
      throw new IllegalArgumentException(mean.length + " means for " + words.size() + " words");
    }
    this.words = words;
    this.mean = mean;
    rounded = IntStream.range(0, mean.length).map(slot -> Math.round(mean[slot])).toArray();
    int rarest = rarestTracked(rounded);
    hot = Math.clamp(USUAL_EXCESS / rarest, LEAST_HOT, mostHot(rounded));
    tie = 1f / rarest;
    level = new float[mean.length];
    step = new float[mean.length];
    coolUpTo = new int[mean.length];
    for (int slot = 0; slot < mean.length; slot++) {
      float scale = Math.max(mean[slot], FLOOR);
      int trackedFrom = !pinned.isEmpty() && pinned.contains(words.hashes()[slot]) ? FLOOR : rarest;
      level[slot] = mean[slot] + SLACK * Math.clamp(trackedFrom - mean[slot], 0, scale);
      step[slot] = 1 / scale;
      coolUpTo[slot] = (int) (level[slot] + hot * scale);
    }
  }

  private static float mostHot(int[] means) {
    float many =
        Math.min(1, Arrays.stream(means).filter(each -> each >= FLOOR).count() / MANY_WORDS);
    return MOST_HOT - (1 - many) * (MOST_HOT - MOST_HOT_WITH_NO_WORDS);
  }

  private static int rarestTracked(int[] means) {
    int[] sorted = means.clone();
    Arrays.sort(sorted);
    int last = sorted.length - 1 - Tally.TRACKED_WORDS;
    return last < 0 ? FLOOR : Math.max(FLOOR, sorted[last]);
  }

  public SteeredWords words() {
    return words;
  }
}
