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

  private static final float MANY_WORDS = 1_500;

  /** A common word does not drift as far as the rare ones, and is hot once chance is ruled out. */
  private static final float HOT_DEVIATIONS = 3.5f;

  /**
   * Limits stay short of 0.3, for what a forecast misses. A common word's is the lowest, because
   * many of its moves can be counted and not yet be in the indexes.
   */
  private static final float LEAST_LIMIT = 0.21f;

  private static final float USUAL_LIMIT = 0.25f;
  private static final float LIMIT_ABOVE_HOT = 0.02f;
  private static final float LIMIT_DEVIATIONS = 5;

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
  final float[] hot;

  /** The least mean of a tracked word, and the mean from which each word would be tracked. */
  final int rarest;

  final int[] trackedFrom;

  /** The load that the {@link Gate} lets no write pass. */
  private final float[] mostLoad;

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
    rarest = rarestTracked(rounded);
    // With few words past the floor the rule does better, and all can stay further from 1.3x.
    float many =
        Math.min(1, Arrays.stream(rounded).filter(each -> each >= FLOOR).count() / MANY_WORDS);
    float mostHot = LEAST_HOT + many * (MOST_HOT - LEAST_HOT);
    float rarestHot = Math.clamp(USUAL_EXCESS / rarest, LEAST_HOT, mostHot);
    float rarestMost =
        Math.max(LEAST_LIMIT + many * (USUAL_LIMIT - LEAST_LIMIT), rarestHot + LIMIT_ABOVE_HOT);
    hot = new float[mean.length];
    mostLoad = new float[mean.length];
    trackedFrom = new int[mean.length];
    tie = 1f / rarest;
    level = new float[mean.length];
    step = new float[mean.length];
    coolUpTo = new int[mean.length];
    for (int slot = 0; slot < mean.length; slot++) {
      float scale = Math.max(mean[slot], FLOOR);
      trackedFrom[slot] =
          !pinned.isEmpty() && pinned.contains(words.hashes()[slot]) ? FLOOR : rarest;
      float chance = 1 / (float) Math.sqrt(scale);
      hot[slot] = Math.clamp(HOT_DEVIATIONS * chance, LEAST_HOT, rarestHot);
      mostLoad[slot] = Math.clamp(LIMIT_DEVIATIONS * chance, LEAST_LIMIT, rarestMost);
      level[slot] = mean[slot] + SLACK * Math.clamp(trackedFrom[slot] - mean[slot], 0, scale);
      step[slot] = 1 / scale;
      coolUpTo[slot] = (int) (level[slot] + hot[slot] * scale);
    }
  }

  /** The highest count that writes may bring about. It is hot, so moves make room. */
  float limit(int slot, float meanNow, float floor) {
    float scale = Math.max(meanNow, Math.max(floor, trackedFrom[slot]));
    return Math.max(scale * (1 + mostLoad[slot]), (int) (scale * (1 + hot[slot])) + 1);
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
