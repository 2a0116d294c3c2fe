package io.evenkeel.placement;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The baseline for live comparisons, which {@code -Devenkeel.placement.naive=true} gives a server:
 * two choices with no herding weight, no moves for balance, a fixed word list, and a leaving
 * server's shares handed over whole. The balance report still follows the data.
 */
final class Naive {
  static final boolean ENABLED = Boolean.getBoolean("evenkeel.placement.naive");
  static final Rule RULE = new Rule(0, false, false);

  private @Nullable SteeredWords firstFullList;

  /** Those of a listing's words that the list had when it was first full. */
  long[] fixedWords(SteeredWords current, long[] words) {
    if (firstFullList == null && current.size() > WordList.ADMITTED_RANKS) {
      firstFullList = current;
    }
    SteeredWords fixed = firstFullList;
    return fixed == null ? words : Arrays.stream(words).filter(w -> fixed.slotOf(w) >= 0).toArray();
  }

  /** Gives every listing to the leader, if it is a candidate. */
  static int wholeShare(int leader, int[] candidates) {
    return Arrays.binarySearch(candidates, leader) >= 0 ? leader : candidates[0];
  }
}
