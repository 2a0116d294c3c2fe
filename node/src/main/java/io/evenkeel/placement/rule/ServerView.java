package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a leader knows of one server: its last report, and the leader's own changes in flight. */
final class ServerView {
  final int server;

  /** False until the server has reported. Its counts are taken to be the means meanwhile. */
  boolean known;

  /** The reported counts, by slot. The array may be shared, and is never changed. */
  int[] counts = {};

  /** The listings in flight that add the word to the server, and that take it away. */
  int[] gains;

  int[] losses;

  /** How many leaders can change the server's counts. */
  int leaders = 1;

  /** This leader's place among them. */
  int seat;

  /** By stuck word, since when the server has been full of it. */
  Map<Long, Long> fullSinceNanos = Map.of();

  private final List<Charge> inFlight = new ArrayList<>();
  private SteeredWords list;

  ServerView(int server, Means means) {
    this.server = server;
    list = means.words();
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

  void take(Report report, int[] bySlot, int self) {
    known = true;
    counts = bySlot;
    seat = (int) report.leaders().stream().filter(other -> other < self).count();
    leaders = report.leaders().size() + (report.leaders().contains(self) ? 0 : 1);
    removeIf(
        charge -> {
          Report.Progress included = report.included().get(charge.group);
          return included != null && charge.at != null && included.covers(charge.at);
        });
  }

  /** Follows a change of list, given each new slot's old one or -1. */
  void relist(Means next, int[] oldSlots) {
    list = next.words();
    int[] before = counts;
    counts = new int[list.size()];
    for (int slot = 0; slot < counts.length; slot++) {
      counts[slot] = oldSlots[slot] >= 0 ? before[oldSlots[slot]] : Math.round(next.bySlot()[slot]);
    }
    gains = new int[counts.length];
    losses = new int[counts.length];
    inFlight.forEach(charge -> count(charge, 1));
  }

  void add(Charge charge) {
    inFlight.add(charge);
    count(charge, 1);
  }

  Stream<Charge> charges() {
    return inFlight.stream();
  }

  void removeIf(Predicate<Charge> which) {
    inFlight.removeIf(
        charge -> {
          boolean removed = which.test(charge);
          if (removed) {
            count(charge, -1);
          }
          return removed;
        });
  }

  private void count(Charge charge, int sign) {
    WordChange change = charge.change.resolve(list);
    for (int slot : change.gained) {
      gains[slot] += sign;
    }
    for (int slot : change.lost) {
      losses[slot] += sign;
    }
  }
}
