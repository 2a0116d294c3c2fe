package io.evenkeel.placement.rule;

/**
 * Tells whether one server may gain or lose one more listing with a word.
 *
 * <p>A leader knows its own changes in flight, but not those of the other leaders. It takes each of
 * them to be doing as it is, and sets slack aside for them by how often the word comes up in its
 * own writes. So a burst shares the slack out among the leaders, while a rare word that came up by
 * chance may use nearly all of it.
 */
final class Slack {
  /**
   * A report frees this leader's part of the slack while other leaders' changes are still on their
   * way, so they may have this much more in flight than it has.
   */
  private static final float CAUTION = 1.5f;

  /** How far a rare word's mean may fall by chance, through the deletes of other leaders. */
  private static final float CHANCE_FALL = 0.4f;

  private final Loads loads;
  private final Levels levels;
  private final View view;

  Slack(Loads loads, View view) {
    this.loads = loads;
    this.view = view;
    levels = loads.levels();
  }

  /** With {@code aimed}, the word is taken to be in a burst, whatever earlier writes had. */
  boolean mayGain(int slot, boolean aimed) {
    int own = view.gains[slot];
    float worst = aimed ? inBurst(own) : byRate(slot, own);
    return view.counts[slot] + worst <= limit(slot, view.losses[slot], 0);
  }

  /** Nothing tells how often such a word comes up, so it too is taken to be in a burst. */
  boolean mayGainUnsteered(long word) {
    // Two listings often share some rare word, so the first counts for less.
    float own = Math.max(0, view.unsteeredGains.get(word) - 0.5f);
    return view.mostOf(word) + inBurst(own) <= Gate.limitAt(levels.floorOf(word));
  }

  /** A loss here lowers the mean, and with it the limit on every other server. */
  boolean mayLose(int slot) {
    if (levels.most[slot] + loads.inFlight.gains[slot] <= limit(slot, 0, 1)) {
      return true; // The usual case, which spares a look at each server.
    }
    for (View other : loads.watched()) {
      if (other != view
          && other.counts[slot] + other.gains[slot] > limit(slot, other.losses[slot], 1)) {
        return false;
      }
    }
    return true;
  }

  /**
   * What all leaders may have in flight with one more here, if all are adding the word. When the
   * slack is less than one listing a leader, only those that come first in the report may use it.
   */
  private float inBurst(float own) {
    return own + 1 + view.rank + (view.leaders - 1) * CAUTION * own;
  }

  /** The same if they add it only as often as this leader's writes have it, give or take chance. */
  private float byRate(int slot, int own) {
    int ahead = loads.isContended(slot) ? view.rank : Math.min(view.rank, 1);
    float others = (view.leaders - 1) * atEachOther(slot, own - 1, view.gainers);
    return own + 1 + ahead + others + (float) Math.sqrt(others);
  }

  /**
   * The most that a server may have, if the mean falls as far as the losses in flight allow.
   *
   * @param lostThere those of the losses that are that server's own, and so cannot harm it
   * @param more 1 to count a loss that is not in flight yet
   */
  private float limit(int slot, int lostThere, int more) {
    int losers = loads.inFlight.losers;
    float fall = 0;
    if (more + losers > 0) {
      int own = Math.max(0, loads.inFlight.losses[slot] - lostThere);
      // Slack goes by groups and not by leaders. Otherwise the groups of a leader that has many
      // would fall behind in a large delete, until a word was left in too few groups to level.
      float each =
          atEachOther(slot, own, losers) / loads.ledPart()
              + (loads.isContended(slot) ? 1 : CHANCE_FALL);
      fall = (own + more + (loads.servers() - 1) * each) / loads.servers();
    }
    return Gate.limitAt(Math.max(levels.sureMean[slot] - fall, levels.floor[slot]));
  }

  /**
   * How many listings with the word each other leader may have in flight.
   *
   * @param own how many this leader has
   * @param changes how many changes it has in flight, with the word or without
   */
  private float atEachOther(int slot, int own, int changes) {
    float expected = loads.rate(slot) * changes;
    // More than chance explains is the start of a burst, which the other leaders will have too.
    float surprise = own <= 0 ? 0 : own - 3 * (float) Math.sqrt(expected);
    return CAUTION * Math.max(expected, surprise);
  }
}
