package io.evenkeel.placement.limits;

/**
 * The room that one change needs on one server. The arrays must not be changed.
 *
 * @param gained the words whose counts it raises there
 * @param lost the words whose sums over the cluster it lowers, which a move never does
 */
public record Claim(long[] gained, long[] lost) {
  private static final long[] NO_WORDS = {};

  public static final Claim NOTHING = gaining(NO_WORDS);

  public static Claim gaining(long[] words) {
    return new Claim(words, NO_WORDS);
  }

  public static Claim losing(long[] words) {
    return new Claim(NO_WORDS, words);
  }

  public boolean isEmpty() {
    return gained.length + lost.length == 0;
  }
}
