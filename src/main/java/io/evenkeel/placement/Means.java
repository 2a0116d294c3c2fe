package io.evenkeel.placement;

/** The steered words with their mean counts per server. Immutable. */
public final class Means {
  /** The smallest mean that can be held within 1.3x, and the least that a load is divided by. */
  public static final int FLOOR = 32;

  public static final Means NONE = new Means(SteeredWords.NONE, new float[1]);

  private final SteeredWords words;
  final float[] mean;

  /** How much one listing adds to a load. */
  final float[] step;

  public Means(SteeredWords words, float[] mean) {
    if (mean.length != words.size()) {
      throw new IllegalArgumentException(mean.length + " means for " + words.size() + " words");
    }
    this.words = words;
    this.mean = mean;
    this.step = new float[mean.length];
    for (int slot = 0; slot < mean.length; slot++) {
      step[slot] = 1 / Math.max(mean[slot], FLOOR);
    }
  }

  public SteeredWords words() {
    return words;
  }
}
