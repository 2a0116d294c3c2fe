package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.SteeredWords;
import java.util.ArrayDeque;

/** How often each word has come up in a leader's latest changes, which tells of a burst. */
final class RecentWords {
  private static final int RECENT = 32;

  /** A rare word turns up this often among them by chance. */
  private static final int BY_CHANCE = 2;

  /** A listing can have megabytes of words, and these changes stay however long ago they came. */
  private static final int MOST_WORDS = 8192;

  private final ArrayDeque<WordChange> recent = new ArrayDeque<>();
  private SteeredWords list = SteeredWords.NONE;
  private int[] uses = new int[1];

  void note(WordChange whole) {
    WordChange change = whole.cutTo(MOST_WORDS);
    recent.add(change);
    count(change, 1);
    if (recent.size() > RECENT) {
      count(recent.remove(), -1);
    }
  }

  /** The share of the latest changes that had the word, beyond what chance explains. */
  float rate(int slot) {
    return (float) (uses[slot] - BY_CHANCE) / RECENT;
  }

  /** Whether all the latest changes brought whole listings. */
  boolean onlyAdd() {
    return recent.size() == RECENT && recent.stream().allMatch(WordChange::addsListing);
  }

  void relist(SteeredWords next) {
    list = next;
    uses = new int[next.size()];
    recent.forEach(change -> count(change, 1));
  }

  private void count(WordChange change, int sign) {
    for (int slot : change.resolve(list).gained) {
      uses[slot] += sign;
    }
    for (int slot : change.lost) {
      uses[slot] += sign;
    }
  }
}
