package io.evenkeel.map;

/**
 * How far a cluster's groups are to {@linkplain Ranges split}.
 *
 * @param founded how many groups were laid out
 * @param wanted how many there are to be. It never falls
 */
public record Growth(int founded, int wanted) {
  /** That of a cluster which has never wanted more groups than it began with. */
  public static final Growth NONE = new Growth(0, 0);
}
