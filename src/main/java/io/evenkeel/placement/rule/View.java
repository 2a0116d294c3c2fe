package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.Map;

/** What a leader knows of one server: its last report, and the leader's own changes in flight. */
final class View {
  final int server;

  /** False until the server has reported. Its counts are taken to be the means meanwhile. */
  boolean known;

  /** The reported counts, by slot. The array may be shared, and is never changed. */
  int[] counts = {};

  /** The listings in flight that add the word to the server, and that take it away. */
  int[] gains;

  int[] losses;

  final LongIntHashMap unsteeredGains = new LongIntHashMap();

  /** The writes and moves in flight that add any word to the server. */
  int gainers;

  /** How many leaders can change the server's counts, and how many come before this one. */
  int leaders = 1;

  int rank;

  /** This leader's place among them by id, which does not change from report to report. */
  int seat;

  float shed;

  private Map<Long, Integer> unsteered = Map.of();
  private Floors floors = Floors.NONE;

  View(int server, Means means) {
    this.server = server;
    assume(means);
    gains = new int[counts.length];
    losses = new int[counts.length];
  }

  /** Takes the server to have the mean of every word, until it reports. */
  void assume(Means means) {
    known = false;
    counts = new int[means.words().size()];
    for (int slot = 0; slot < counts.length; slot++) {
      counts[slot] = Math.round(means.bySlot()[slot]);
    }
  }

  void take(Report report, int self) {
    known = true;
    counts = report.counts();
    unsteered = report.unsteered();
    floors = report.floors();
    shed = report.shed();
    int at = report.leaders().indexOf(self);
    rank = at >= 0 ? at : report.leaders().size();
    seat = (int) report.leaders().stream().filter(other -> other < self).count();
    leaders = Math.max(rank + 1, report.leaders().size());
  }

  /** The most that the server can have had of a word that is not steered. */
  int mostOf(long word) {
    int below = floors.steeredFrom(word);
    return unsteered.isEmpty() ? below : unsteered.getOrDefault(word, below);
  }

  /**
   * Follows a change of list, given each new slot's old one or -1. It forgets what is in flight.
   */
  void relist(Means next, int[] oldSlots) {
    SteeredWords words = next.words();
    int[] before = counts;
    counts = new int[words.size()];
    for (int slot = 0; slot < counts.length; slot++) {
      counts[slot] =
          oldSlots[slot] >= 0
              ? before[oldSlots[slot]]
              : unsteered.getOrDefault(
                  words.hashes()[slot],
                  Math.min(
                      floors.steeredFrom(words.hashes()[slot]), Math.round(next.bySlot()[slot])));
    }
    gains = new int[counts.length];
    losses = new int[counts.length];
    unsteeredGains.clear();
    gainers = 0;
  }
}
