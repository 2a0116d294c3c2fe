package io.evenkeel.placement.bank;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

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

  /** The change that undoes this one. */
  public Claim reversed() {
    return new Claim(/* gained= */ lost, /* lost= */ gained);
  }

  public boolean isEmpty() {
    return gained.length + lost.length == 0;
  }

  /** Those of its {@linkplain Needs needs} that pass the test. */
  public List<Long> needs(LongPredicate which) {
    return needs(which, Integer.MAX_VALUE);
  }

  /** The first so many of them. */
  public List<Long> needs(LongPredicate which, int most) {
    var needs = new ArrayList<Long>();
    for (int i = 0; i < gained.length + lost.length; i++) {
      long need = i < gained.length ? gained[i] : Needs.toLose(lost[i - gained.length]);
      if (which.test(need)) {
        needs.add(need);
        if (needs.size() == most) {
          break;
        }
      }
    }
    return needs;
  }
}
