package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.SteeredWords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A leader's changes that their servers' reports do not include yet, summed by word into the views.
 * A report says how much of each log it includes, so the sums are exact however late it comes.
 */
final class InFlight {
  /** How many of the latest changes tell which words are in a burst. */
  private static final int RECENT = 32;

  /** A rare word turns up this often among them by chance. */
  private static final int BY_CHANCE = 2;

  record Entry(int group, Report.Progress at, View view, WordChange change) {}

  private final List<Entry> entries = new ArrayList<>();
  private final ArrayDeque<WordChange> recent = new ArrayDeque<>();
  private SteeredWords list = SteeredWords.NONE;
  private int[] recentUses = new int[1];

  /** By slot, the listings in flight that add the word to any server, and that take it from any. */
  int[] gains = new int[1];

  int[] losses = new int[1];

  /** The changes in flight that take any word away. */
  int losers;

  void add(Entry entry) {
    entries.add(entry);
    count(entry, 1);
  }

  /** Notes a change as one of the latest. */
  void note(WordChange change) {
    recent.add(change);
    countUses(change, 1);
    if (recent.size() > RECENT) {
      countUses(recent.remove(), -1);
    }
  }

  /** The share of the latest changes that had the word, beyond what chance explains. */
  float recentRate(int slot) {
    return (float) (recentUses[slot] - BY_CHANCE) / RECENT;
  }

  Set<Entry> of(int group) {
    return entries.stream().filter(entry -> entry.group() == group).collect(Collectors.toSet());
  }

  void removeIf(Predicate<Entry> landed) {
    entries.removeIf(
        entry -> {
          boolean removed = landed.test(entry);
          if (removed) {
            count(entry, -1);
          }
          return removed;
        });
  }

  /** Counts everything again by a new list, into views that have been emptied. */
  void relist(SteeredWords next) {
    list = next;
    gains = new int[next.size()];
    losses = new int[next.size()];
    recentUses = new int[next.size()];
    losers = 0;
    entries.forEach(entry -> count(entry, 1));
    recent.forEach(change -> countUses(change, 1));
  }

  private void count(Entry entry, int sign) {
    WordChange change = entry.change().resolve(list);
    View view = entry.view();
    for (int slot : change.gained) {
      view.gains[slot] += sign;
      gains[slot] += sign;
    }
    for (long word : change.unsteered) {
      if (view.unsteeredGains.addTo(word, sign) == 0) {
        view.unsteeredGains.remove(word);
      }
    }
    view.gainers += change.gainsAny() ? sign : 0;
    // A move lowers the mean too, while its source has counted it and its target has not.
    for (int slot : change.lost) {
      view.losses[slot] += sign;
      losses[slot] += sign;
    }
    losers += change.lost.length > 0 ? sign : 0;
  }

  private void countUses(WordChange change, int sign) {
    for (int slot : change.resolve(list).gained) {
      recentUses[slot] += sign;
    }
    for (int slot : change.lost) {
      recentUses[slot] += sign;
    }
  }
}
