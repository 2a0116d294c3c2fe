package io.evenkeel.placement.limits;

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

  public boolean isEmpty() {
    return gained.length + lost.length == 0;
  }

  /** Those of its {@linkplain Needs needs} that pass the test. */
  public List<Long> needs(LongPredicate which) {
    var needs = new ArrayList<Long>();
    for (long word : gained) {
      if (which.test(word)) {
        needs.add(word);
      }
    }
    for (long word : lost) {
      if (which.test(Needs.toLose(word))) {
        needs.add(Needs.toLose(word));
      }
    }
    return needs;
  }
}
